#include "cover/vetting.hpp"

#include <gmock/gmock.h>

#include "cover/staged_capture.hpp"

namespace refract::cover {
namespace {

using testing::HasSubstr;
using testing::Optional;

// Its server's IP IDs are not Linux's.
Profile staged() {
  StagedCapture capture;
  capture.connect();
  capture.send(Side::kClient, "GET / HTTP/1.1\r\nHost: decoy.example\r\n\r\n");
  capture.wait(StagedCapture::kOneWay).send(Side::kServer, "HTTP/1.1 204 No Content\r\n\r\n");
  capture.wait(StagedCapture::kOneWay).close();
  return Profile::parse(capture.learn().profile);
}

Profile with(const Vetting& vetting) {
  Profile profile = staged();
  profile.vetting = vetting;
  return Profile::parse(profile.store());
}

TEST(Vetting, AProfileKeepsTheLearnersObjection) {
  EXPECT_THAT(staged().vetting.lack("file"), Optional(HasSubstr("cannot pass for")));
}

TEST(Vetting, OnlyAProfileWithAllTheEvidencePasses) {
  const auto lack = [](const Vetting& vetting) { return with(vetting).vetting.lack("file"); };
  EXPECT_EQ(lack({"", true}), std::nullopt);
  EXPECT_THAT(lack({"", false}), Optional(HasSubstr("profile probe file")));
  EXPECT_THAT(lack({"its windows", true}), Optional(HasSubstr("its windows")));
  EXPECT_THAT(lack({std::nullopt, true}), Optional(HasSubstr("learn it again")));
}

TEST(Notes, CarryAKernelAndACardIntoTheStarter) {
  Profile profile = with({"", true});
  profile.habits.kernel = tcp::Kernel::kLinux6_12;
  profile.habits.card = {1280, 128, true, 50, true};
  const Profile read = Profile::parse(profile.store());
  EXPECT_EQ(read.habits, profile.habits);
  EXPECT_EQ(read.vetting, profile.vetting);
  EXPECT_EQ(read.texts, profile.texts);
  EXPECT_EQ(Profile::parse(starter_profile(read)).habits, profile.habits);
}

TEST(Vetting, LeavesTheStarterAsItIs) {
  EXPECT_EQ(starter_profile(with({"", true})), starter_profile(with({})));
}

}  // namespace
}  // namespace refract::cover
