#include "cover/pace.hpp"

#include <gtest/gtest.h>

#include "cover/draw.hpp"
#include "cover/samples.hpp"

namespace refract::cover {
namespace {

TEST(Pace, StretchesTheClientsWorkButNotItsPausesNorTheServer) {
  Profile profile = sample_profile({.calls = 9});
  profile.yardstick_ns = 30'000;
  profile = Profile::parse(starter_profile(Profile::parse(profile.store())));
  const Visit drawn = draw(profile, {1 << 9});
  Visit slow = drawn;
  crypto::Random random(1);
  Pace(profile, {60us}).apply(slow, random);
  EXPECT_EQ(slow.steps.server, drawn.steps.server);
  ASSERT_GT(drawn.ending.client, 1);
  EXPECT_EQ(slow.steps.client[0].gap, 2 * drawn.steps.client[0].gap);
  EXPECT_EQ(slow.steps.client[1].gap, drawn.steps.client[1].gap);
}

TEST(Pace, ChangesNothingIfTheRecordingMachineIsUnknown) {
  const Profile profile = sample_profile();
  EXPECT_EQ(Pace(profile, {60us}).of(3ms), 3ms);
}

// The slowest recorded hello had waited for 2 ms.
TEST(Pace, AddsOnlyWhatThisMachinesWaitsHaveOverTheRecordedOnes) {
  Profile profile = sample_profile();
  profile.flight_gaps[static_cast<size_t>(Flight::kHello)] = {{400, 500, 2500}};
  const Visit drawn{.steps = {.client = {{.gap = 1s}, {.after_own = 1, .gap = 20us}}}};
  crypto::Random random(1);
  const auto longest_added = [&](const Quantiles& waits) {
    Duration longest{};
    for (int i = 0; i < 300; ++i) {
      Visit visit = drawn;
      Pace(profile, {.waits = waits}).apply(visit, random);
      longest = std::max(longest, visit.steps.client[0].gap - drawn.steps.client[0].gap);
      EXPECT_EQ(visit.steps.client.back(), drawn.steps.client.back()) << "it follows at once";
    }
    return longest;
  };
  EXPECT_EQ(longest_added({{0, 0, 1900}}), 0ms);
  EXPECT_NEAR(longest_added({{0, 0, 5000}}) / 1.0ms, 2.9, 0.1);
}

TEST(Pace, ALongerReactionWaitsMoreOften) {
  const Profile profile = sample_profile();
  Visit visit{
      .steps = {.client = {{.after_peer = 1, .gap = 100us}, {.after_peer = 2, .gap = 1ms}}}};
  crypto::Random random(1);
  Pace(profile, {.waits = {{2000}}}).apply(visit, random);
  EXPECT_EQ(visit.steps.client[0].gap, 100us + 2ms);
  EXPECT_EQ(visit.steps.client[1].gap, 1ms + 3 * 2ms);
}

TEST(OwnTimes, GiveASlowFlightAHighRankAndAllRanksEvenly) {
  crypto::Random random(1);
  OwnTimes times;
  std::array<int, 4> quarters{};
  for (int i = 0; i < 4000; ++i) {
    const Duration taken = 100us * random.below(8);
    const int quarter = times.rank_of(Flight::kFinished, taken, random) >> 14;
    ++quarters.at(quarter);
    EXPECT_TRUE(i < 32 || taken < 700us || quarter >= 2);
  }
  for (const int count : quarters) {
    EXPECT_NEAR(count, 1000, 100);
  }
}

TEST(OwnTimes, KnowHowLongAnOfferUsuallyTakesWhateverStallsComeBetween) {
  OwnTimes times;
  for (int i = 0; i < 60; ++i) {
    times.add_offer(i % 4 == 0 ? 30ms : 80us);
  }
  EXPECT_NEAR(times.offer() / 1.0us, 80, 10);
}

}  // namespace
}  // namespace refract::cover
