#include "relay/distances.hpp"

#include <gtest/gtest.h>

#include "crypto/random.hpp"

namespace refract::relay {
namespace {

struct DistancesTest : testing::Test {
  void feed(int count, Duration least, Duration jitter) {
    for (int i = 0; i < count; ++i) {
      distances.add(route,
                    least + duration_cast<Duration>(jitter * (random.unit() + random.unit())));
    }
  }
  [[nodiscard]] tcp::Distance distance() const { return distances.of(route, 300us).value(); }

  crypto::Random random{1};
  const Route route{.up_tap = 1, .gate = 2};
  Distances distances;
};

TEST_F(DistancesTest, KnowsNothingOfARouteWithoutASample) {
  feed(1, 10ms, 0ms);
  EXPECT_EQ(distance().delay, 9700us);
  EXPECT_FALSE(distances.of({.up_tap = 2, .gate = 1}, 0ms));
}

TEST_F(DistancesTest, OneSlowSampleAmongFewMakesNoAnswerEarly) {
  for (const Duration round_trip : {10ms, 30ms, 10ms}) {
    feed(1, round_trip, 0ms);
  }
  EXPECT_GE(distance().delay, 9500us);
}

TEST_F(DistancesTest, SlowFirstSamplesMakeNoLaterAnswerEarly) {
  feed(6, 16ms, 4ms);
  for (int i = 0; i < 100; ++i) {
    feed(1, 10ms, 300us);
    ASSERT_GE(distance().delay, 9500us) << i;
  }
}

TEST_F(DistancesTest, StallsOnOneRouteMakeNoAnswerEarlyOnALongerOne) {
  feed(100, 6ms, 4ms);
  const Route longer{.up_tap = 4, .gate = 2};
  for (int i = 0; i < 20; ++i) {
    distances.add(longer, 13ms);
    ASSERT_GE(distances.of(longer, 0us)->delay, 12'400us) << i;
  }
}

TEST_F(DistancesTest, FrequentStallsDoNotWidenTheJitter) {
  for (int i = 0; i < 200; ++i) {
    feed(9, 10ms, 300us);
    feed(1, 11ms, 1ms);
  }
  EXPECT_NEAR(distance().jitter / 1.0us, 300, 30);
}

TEST_F(DistancesTest, RecoversDelayAndJitterDespiteStragglers) {
  for (int i = 0; i < 10; ++i) {
    feed(49, 10ms, 300us);
    feed(1, 50ms, 0ms);
  }
  EXPECT_NEAR((distance().delay + distance().jitter) / 1.0us, 10'000, 25);
  EXPECT_NEAR(distance().jitter / 1.0us, 300, 50);
}

TEST_F(DistancesTest, DrawsOnlyTheJitterThatOurOwnWayToTheGateDoesNotSupply) {
  feed(255, 10ms, 500us);
  // The median step of even draws up to 300 us. With draws up to 400 us they vary as 500 us do.
  const tcp::Distance back = distances.of(route, 300us, 88us).value();
  EXPECT_NEAR(back.supplied / 1.0us, 100, 30);
  for (int i = 0; i < 100; ++i) {
    EXPECT_LE(abs(back.draw_jitter_back(random) - back.jitter / 2),
              (back.jitter - back.supplied) / 2);
  }
}

TEST_F(DistancesTest, ANewRouteBorrowsTheOthersMedianOnlyIfItFits) {
  feed(255, 10ms, 300us);
  const Route alike{.up_tap = 3, .gate = 2};
  const Route longer{.up_tap = 4, .gate = 2};
  distances.add(alike, 10'500us);
  distances.add(longer, 12ms);
  EXPECT_EQ(distances.of(alike, 300us)->delay, distance().delay);
  EXPECT_EQ(distances.of(longer, 0us)->delay + distance().jitter, 12ms);
}

TEST_F(DistancesTest, FollowsAChangeOfPathWithinAFewHandshakes) {
  feed(500, 10ms, 300us);
  feed(12, 25ms, 300us);
  EXPECT_NEAR((distance().delay + distance().jitter) / 1.0us, 25'000, 200);
}

}  // namespace
}  // namespace refract::relay
