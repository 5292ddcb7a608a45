#include "cover/profile.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "cover/draw.hpp"
#include "cover/samples.hpp"
#include "io/system/files.hpp"
#include "wire/error.hpp"

namespace refract::cover {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

void expect_refusal(const Bytes& stored, const std::string& words) {
  EXPECT_THAT([&] { Profile::parse(stored); }, ThrowsMessage<Error>(HasSubstr(words)));
}

TEST(Profile, SurvivesStorageWithItsId) {
  const Profile profile =
      sample_profile({.protocol = Protocol::kHttp2, .upload = 900, .pushes = 2});
  EXPECT_TRUE(Profile::parse(profile.store()) == profile);
  EXPECT_NE(profile.id, sample_profile().id);
}

// A relay finds a client's profile by its id, and derives the starter in the client's bundle.
TEST(Profile, OneThatWasStoredEarlierKeepsItsIds) {
  const std::string stored = io::read_file(REFRACT_SOURCE_DIR "/tests/cover/version4.profile");
  const Profile profile = Profile::parse(as_bytes(stored));
  EXPECT_EQ(profile.id, 0x98efaf5eU);
  EXPECT_EQ(Profile::parse(profile.store()).id, profile.id);
  EXPECT_EQ(Profile::parse(starter_profile(profile)).id, 0x1d31b2a9U);
  const Visit visit = draw(profile, {0x123456789a0});
  EXPECT_EQ(visit.offset(Side::kClient), 1136);
  EXPECT_EQ(visit.offset(Side::kServer), 320108);
  EXPECT_EQ(visit.duration(), 1053239us);
}

TEST(Profile, OfVersion4TakesLimitsAsVersion5AndDrawsAsBefore) {
  const Profile old =
      Profile::parse(as_bytes(io::read_file(REFRACT_SOURCE_DIR "/tests/cover/version4.profile")));
  Profile probed = old;
  probed.version = 5;
  probed.limits.idle = {5000,
                        {.records = {39, 24}, .linger_ms = 7, .resets = true, .pauses_ms = {1000}}};
  const Profile read = Profile::parse(probed.store());
  EXPECT_EQ(read.limits, probed.limits);
  EXPECT_EQ(Profile::parse(starter_profile(read)).limits, probed.limits);
  EXPECT_EQ(draw(read, {0x123456789a0}), draw(old, {0x123456789a0}));
}

TEST(Profile, SaysWhatIsWrongWithAFile) {
  const Bytes good = sample_profile().store();
  expect_refusal({}, "not a profile");
  expect_refusal({good.begin(), good.end() - 1}, "cut off");
  Bytes newer = good;
  newer[16] = 200;
  expect_refusal(newer, "version 200");
  newer[16] = 3;
  expect_refusal(newer, "version 3");
}

TEST(Profile, RefusesVisitsThatCouldNotBePlayed) {
  const std::pair<std::string, void (*)(Recording&)> damages[] = {
      {"before its cause", [](Recording& r) { r.scenes.client[0].beats[0].after_peer = 9; }},
      {"impossible size", [](Recording& r) { r.scenes.client[0].beats[0].size = 3; }},
      {"has no gap", [](Recording& r) { r.ending.beats[0].gap = 99; }},
      {"does not close", [](Recording& r) { r.ending.beats.pop_back(); }},
      {"points nowhere", [](Recording& r) { r.scenes.client[0].parts[0].text = 99; }},
      {"preamble", [](Recording& r) { r.preamble = 999; }},
      {"no request", [](Recording& r) { r.scenes.client.clear(); }}};
  for (const auto& [words, damage] : damages) {
    Profile profile = sample_profile();
    damage(profile.recordings.back());
    expect_refusal(profile.store(), words);
  }
}

RC_GTEST_PROP(Profile, NoticesAnyAlteredByte, (uint16_t place, uint8_t bit)) {
  static const Profile profile = sample_profile();
  Bytes stored = profile.store();
  stored[place % stored.size()] ^= 1 << bit % 8;
  try {
    // Deflate leaves a few bits unused.
    RC_ASSERT(Profile::parse(stored).id == profile.id);
  } catch (const Error&) {
    RC_SUCCEED();
  }
}

TEST(Profile, AStarterIsSmallAndAlwaysTheSame) {
  const Profile full = sample_profile({.protocol = Protocol::kHttp2, .upload = 900});
  const Bytes starter = starter_profile(full);
  EXPECT_EQ(starter, starter_profile(Profile::parse(full.store())));
  EXPECT_LT(starter.size(), full.store().size() * 2 / 3);
  EXPECT_EQ(Profile::parse(starter).host, full.host);
}

}  // namespace
}  // namespace refract::cover
