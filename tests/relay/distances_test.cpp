#include "relay/timing/distances.hpp"

#include <gtest/gtest.h>

#include "crypto/random.hpp"
#include "known_bug.hpp"

namespace refract::relay {
namespace {

struct DistancesTest : testing::Test {
  void feed(int count, Duration least, Duration jitter) {
    for (int i = 0; i < count; ++i) {
      distances.add(route, last = trip(least, jitter));
    }
  }
  Duration trip(Duration least, Duration jitter) {
    return least + duration_cast<Duration>(jitter * (random.unit() + random.unit()));
  }
  // What a flow with these trips is played at.
  std::optional<tcp::Distance> play(Duration syn, Duration hello) {
    const FirstTrips trips{.syn = syn, .hello = hello, .is_pair = true};
    distances.add(route, trips);
    return trips.fit(distances.of(route, trips.quicker(), 0us).value());
  }
  [[nodiscard]] tcp::Distance distance() const { return distances.of(route, last, 300us).value(); }

  crypto::Random random{1};
  const Route route{.up_tap = 1, .gate = 2};
  Distances distances;
  Duration last{};
};

TEST_F(DistancesTest, KnowsNothingOfARouteWithoutASample) {
  feed(1, 10ms, 0ms);
  EXPECT_EQ(distance().delay, 9700us);
  EXPECT_FALSE(distances.of({.up_tap = 2, .gate = 1}, 10ms, 0ms));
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
    ASSERT_GE(distances.of(longer, 13ms, 0us)->delay, 12'400us) << i;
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
  last = trip(10ms, 300us);
  EXPECT_NEAR((distance().delay + distance().jitter) / 1.0us, 10'000, 25);
  EXPECT_NEAR(distance().jitter / 1.0us, 300, 50);
}

TEST_F(DistancesTest, DrawsOnlyTheJitterThatOurOwnWayToTheGateDoesNotSupply) {
  feed(255, 10ms, 500us);
  // The median step of even draws up to 300 us. With draws up to 400 us they vary as 500 us do.
  const tcp::Distance back = distances.of(route, last, 300us, 88us).value();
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
  EXPECT_EQ(distances.of(alike, 10'500us, 300us)->delay, distance().delay);
  EXPECT_EQ(distances.of(longer, 12ms, 0us)->delay + distance().jitter, 12ms);
}

TEST_F(DistancesTest, FollowsAChangeOfPathWithinAFewHandshakes) {
  feed(500, 10ms, 300us);
  feed(12, 25ms, 300us);
  EXPECT_NEAR((distance().delay + distance().jitter) / 1.0us, 25'000, 200);
}

TEST_F(DistancesTest, EachOfTwoPathsIsPlayedAtItsOwnLength) {
  for (const Duration gap : {2ms, 5ms, 20ms}) {
    for (const double share_of_longer : {0.2, 0.5, 0.67, 0.9}) {
      distances = {};
      int plain = 0;
      for (int i = 0; i < 400; ++i) {
        const Duration least = 10ms + (random.unit() < share_of_longer ? gap : 0ms);
        const Duration syn = trip(least, 300us);
        const auto played = play(syn, trip(least, 300us));
        plain += played ? 0 : 1;
        if (played && i >= 100) {
          ASSERT_NEAR(played->delay / 1.0us, least / 1.0us, 200) << share_of_longer << " " << i;
        }
      }
      EXPECT_LE(plain, 10);
    }
  }
}

TEST_F(DistancesTest, AFlowToANearerServerKeepsItsOwnRoundTripOrStaysPlain) {
  for (const Duration near : {33ms, 38ms}) {
    distances = {};
    feed(255, 40ms, 300us);
    int plain = 0;
    for (int i = 0; i < 20; ++i) {
      const auto played = play(trip(near, 300us), trip(near, 300us));
      plain += played ? 0 : 1;
      if (played) {
        ASSERT_NEAR(played->delay / 1.0us, near / 1.0us, 1000) << i;
      }
      feed(3, 40ms, 300us);
    }
    EXPECT_LE(plain, 5);
  }
}

TEST_F(DistancesTest, AJitterOfUnderAMillisecondIsPlayedInFullWhateverAFlowsOwnTrips) {
  for (int i = 0; i < 600; ++i) {
    const Duration syn = trip(10ms, 750us);
    const auto played = play(syn, trip(10ms, 750us));
    if (i >= 300) {
      ASSERT_NEAR(played.value().delay / 1.0us, 10'000, 175) << i;
      ASSERT_NEAR(played.value().jitter / 1.0us, 750, 175) << i;
    }
  }
}

TEST_F(DistancesTest, AWayThatHasGrownByLessThanItsJitterIsNotPlayedAtItsOldLength) {
  for (int i = 0; i < 255; ++i) {
    const Duration syn = trip(10ms, 750us);
    play(syn, trip(10ms, 750us));
  }
  // As likely on the old way as on one whose least round trip is 10.25 ms.
  const Duration played = play(10875us, 10875us).value().delay;
  KNOWN_BUG(141, { EXPECT_GT(played, 10200us); });
}

TEST_F(DistancesTest, AFlowOnABundlesLongerMemberIsNotPlayedBelowThatMembersTrip) {
  Duration shortest = Duration::max();
  for (int i = 0; i < 400; ++i) {
    const Duration least = 10ms + i % 4 * 300us;
    const Duration syn = trip(least, 100us);
    const auto played = play(syn, trip(least, 100us));
    if (i >= 100 && i % 4 == 3) {
      shortest = std::min(shortest, played.value().delay);
    }
  }
  EXPECT_GE(shortest, 10'800us);
}

TEST_F(DistancesTest, NorIsOneOfTheFirstFlowsOnMembersThatLieAMillisecondApart) {
  int early = 0;
  for (int route_number = 0; route_number < 100; ++route_number) {
    distances = {};
    for (int i = 0; i < 40; ++i) {
      const Duration least = 10ms + 1ms * static_cast<int>(random.below(4));
      const Duration syn = trip(least, 300us);
      early += play(syn, trip(least, 300us)).value().delay < least - 300us ? 1 : 0;
    }
  }
  EXPECT_LE(early, 4);
}

TEST_F(DistancesTest, TripsThatVaryByMoreAreAQueueWhichHidesNoLongerWay) {
  for (int i = 0; i < 255; ++i) {
    const Duration syn = trip(10ms, 3ms);
    play(syn, trip(10ms, 3ms));
  }
  const tcp::Distance played = play(13500us, 13500us).value();
  EXPECT_EQ(played.delay, 13500us);
  EXPECT_LT(played.jitter, 500us) << "or bursts would be torn apart";
}

TEST_F(DistancesTest, SynsThatMetAQueueMakeNoPath) {
  for (int i = 0; i < 100; ++i) {
    play(i % 10 == 9 ? 13ms : 10ms, 10ms);
  }
  EXPECT_EQ(distances.of(route, 13ms, 0us).value().delay, 10ms - FirstTrips::kColdStart);
}

TEST_F(DistancesTest, AFlowWhoseTripsAgreeMayBeOnALongerPathAndKeepsItsOwnDistance) {
  feed(100, 10ms, 300us);
  const tcp::Distance played = play(17ms, 17200us).value();
  EXPECT_EQ(played.delay, 17ms);
}

TEST(FirstTrips, NoneIsPlayedThatIsShorterThanOurOwnWayToTheGate) {
  const FirstTrips trips{.syn = 2ms, .hello = 2ms, .is_pair = true};
  EXPECT_FALSE(trips.fit({.delay = 7ms, .to_gate = 3ms}));
}

TEST_F(DistancesTest, AQueueOnTheLongerOfTwoPathsNeverDrainsIntoTheShorter) {
  for (int i = 0; i < 100; ++i) {
    const Duration least = i % 3 == 2 ? 30ms : 10ms;
    const Duration syn = trip(least, 300us);
    play(syn, trip(least, 300us));
  }
  EXPECT_EQ(play(38ms, 34ms).value().delay, 34ms);
  EXPECT_EQ(play(58ms, 34ms).value().delay, 34ms);
  EXPECT_EQ(play(18ms, 14ms).value().delay, 14ms);
}

TEST_F(DistancesTest, NorDoesOneOnALongerPathThatFewFlowsHaveTaken) {
  feed(100, 10ms, 300us);
  feed(3, 30ms, 300us);
  EXPECT_EQ(play(38ms, 34ms).value().delay, 34ms);
  EXPECT_EQ(play(58ms, 34ms).value().delay, 34ms);
}

TEST_F(DistancesTest, OneShortTripMayBeACopysAndShortensNoWay) {
  feed(100, 10ms, 300us);
  EXPECT_GT(play(10300us, 8ms).value().delay, 9800us);
  EXPECT_GT(play(8ms, 10300us).value().delay, 9800us);
}

TEST_F(DistancesTest, TripsThatWaitedForATimerAreNotPlayed) {
  feed(100, 10ms, 300us);
  EXPECT_FALSE(play(500ms, 500ms));
}

TEST_F(DistancesTest, UnequalPathsNeedNoLearningAndNoneIsPlayedAsTheShortest) {
  for (int i = 0; i < 400; ++i) {
    const Duration least = 10ms + 3ms * static_cast<int>(random.below(8));
    const Duration syn = trip(least, 300us);
    const tcp::Distance played = play(syn, trip(least, 300us)).value();
    ASSERT_GT(played.delay + played.jitter, least - 1ms) << i;
  }
}

}  // namespace
}  // namespace refract::relay
