#include "config/invitation.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <set>

#include "config/bundle_text.hpp"
#include "config/refusal.hpp"
#include "cover/sample.hpp"
#include "io/system/files.hpp"

namespace refract::config {
namespace {

constexpr crypto::Key kSigningKey{9};

Bundle sample() {
  return {.publisher = crypto::verifying_key(kSigningKey),
          .serial = 4,
          .issued = WallTime(1'800'000'000s),
          .expires = WallTime(1'810'000'000s),
          .tag_public = {1},
          .relay_public = {2},
          .persona = "chromium",
          .decoys = {{"news.example", {*IpAddress::parse("192.0.2.1")}, 443, {1, 2, 3}}},
          .is_invitation = true};
}

std::optional<Flaw> flaw_of(const std::string& text) try {
  open_bundle(text);
  return std::nullopt;
} catch (const BundleError& error) {
  return error.flaw;
}

// A relay finds a link's visits by their ids, among those that it cuts from its own profiles.
TEST(Invitation, OfAReleaseHasVisitsThatRelaysStillCut) {
  const io::Path station = REFRACT_SOURCE_DIR "/tests/operator/released/0.6.0/station";
  std::set<uint32_t> known;
  for (const auto& file : std::filesystem::directory_iterator(station / "profiles")) {
    const auto profile = cover::Profile::parse(as_bytes(io::read_file(file.path())));
    for (const Bytes& stored : cover::samples_of(profile)) {
      known.insert(cover::Profile::parse(stored).id);
    }
  }
  const Bundle link = open_bundle(io::read_file(station / "invitation.txt"));
  ASSERT_EQ(link.decoys.size(), 3);
  // The last site was counted, so the link has its starter.
  for (const Bundle::Decoy& decoy : std::span(link.decoys).first(2)) {
    EXPECT_TRUE(known.contains(cover::Profile::parse(decoy.profile).id)) << decoy.name;
  }
}

TEST(Invitation, IsFoundInACopiedMessage) {
  const std::string link = sign_invitation(sample(), kSigningKey);
  EXPECT_EQ(open_bundle(link), sample());
  for (const std::string& message :
       {link + "/", absl::AsciiStrToUpper(link), "سلام! " + link + " see you", "<" + link + ">.",
        fmt::format("[{0}]({0})", link),
        "> " + absl::StrJoin(absl::StrSplit(link, absl::ByLength(60)), "\r\n> ") + "\n-- \nAna"}) {
    EXPECT_EQ(bundle_within(message), link + "\n") << message;
  }
  EXPECT_THAT([&] { bundle_within(link + " " + sign_bundle(sample(), kSigningKey)); },
              refuses("more than one"));
}

TEST(Invitation, SaysWhetherItIsCutOffOrAltered) {
  const std::string link = sign_invitation(sample(), kSigningKey);
  for (size_t i = kLinkScheme.size(); i < link.size(); ++i) {
    EXPECT_EQ(flaw_of(link.substr(0, i)), Flaw::kCutOff) << i;
    std::string altered = link;
    altered[i] = link[i] < 'q' && link[i] >= 'a' ? 'z' : 'a';
    EXPECT_THAT([&] { open_bundle(altered); }, refuses("altered")) << i;
  }
  EXPECT_EQ(flaw_of(link + " enjoy"), Flaw::kAltered);
  EXPECT_EQ(flaw_of(link + std::string(kMaxInvitationText, 'a')), Flaw::kTooLong);
}

TEST(Invitation, OneThatSwellsIsRefused) {
  Bundle swelling = sample();
  swelling.roots = std::string(1 << 20, 'a');
  EXPECT_THAT([&] { open_bundle(sign_invitation(swelling, kSigningKey)); },
              refuses("does not unpack"));
}

}  // namespace
}  // namespace refract::config
