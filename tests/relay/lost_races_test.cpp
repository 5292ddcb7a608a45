#include "relay/handoff/lost_races.hpp"

#include <gtest/gtest.h>

#include <map>

#include "crypto/random.hpp"
#include "relay/taps/standing_queue.hpp"

namespace refract::relay {
namespace {

struct LostRacesTest : testing::Test {
  LostRacesTest() { races.add(false, 1ms, false, now); }

  // A handoff every 10 ms. Returns the mean pressure.
  double run(Duration span, double lost, Duration watch, double load = 1) {
    double sum = 0;
    for (const Instant end = now + span; now < end; now += 10ms) {
      queue.add(watch - 1ms, now);
      races.add(random.unit() < lost, watch, queue.stood_at() == now, now);
      sum += review(load);
    }
    return sum * 10ms / span;
  }

  double review(double load = 1) {
    races.review(bytes += static_cast<uint64_t>(1e6 * load), are_seats_exhausted, now);
    return races.pressure();
  }

  LostRaces races;
  StandingQueue queue;
  crypto::Random random{1};
  Instant now{100s};
  uint64_t bytes = 0;
  bool are_seats_exhausted = false;
};

TEST_F(LostRacesTest, AreAPressureThatEndsWithThem) {
  EXPECT_EQ(run(10s, 0, 20ms), 0);
  EXPECT_LT(run(10s, 0.03, 20ms), 0.5);
  EXPECT_GT(run(10s, 0.3, 20ms), 1.2);
  run(3s, 0, 20ms);
  EXPECT_LT(races.pressure(), 0.2);
}

// Visits come in bursts. Each race is reported when it ends, up to 150 ms after its watch.
TEST_F(LostRacesTest, AQueueThatStandsOnlyPartOfTheTimeCounts) {
  std::multimap<Instant, std::pair<Duration, Instant>> ends;
  for (const Instant end = now + 10s; now < end; now += 10ms) {
    const Duration watch = now.time_since_epoch() % 1s < 400ms ? 30ms : 1ms;
    queue.add(watch - 1ms, now);
    ends.insert({now + watch + 150ms * random.below(100) / 100, {watch, now + watch}});
    for (; !ends.empty() && ends.begin()->first <= now; ends.erase(ends.begin())) {
      const auto [its_watch, stored] = ends.begin()->second;
      races.add(its_watch > 1ms, its_watch, queue.stood_at() >= stored - its_watch, stored);
    }
    review();
  }
  EXPECT_GT(races.pressure(), 1.2);
}

// The other groups' watches are prompt.
TEST_F(LostRacesTest, AQueueOfOneRouteGroupCounts) {
  for (const Instant end = now + 10s; now < end; now += 10ms) {
    const bool is_of_group = random.unit() < 0.3;
    queue.add(19ms, now);
    races.add(is_of_group, is_of_group ? 20ms : 1ms, is_of_group && queue.stood_at() == now, now);
    review();
  }
  EXPECT_GT(races.pressure(), 1.2);
}

// As with a decoy that is too near, or a client that wants to make a shard ration.
TEST_F(LostRacesTest, NotIfTheStationWasPrompt) { EXPECT_EQ(run(10s, 0.9, 2ms), 0); }

// Bug 3801. The host stops for a third of its time, and nearly all hellos that wait for it are
// lost.
TEST_F(LostRacesTest, NorIfStallsLostThem) {
  for (const Duration stall : {40ms, 100ms, 400ms}) {
    double most = 0;
    for (const Instant end = now + 12s; now < end; now += 10ms) {
      const Duration wait = std::max(stall - now.time_since_epoch() % (3 * stall), 0ns);
      queue.add(wait, now + wait);
      races.add(wait > 5ms, wait + 1ms, queue.stood_at() >= now, now + wait);
      most = std::max(most, review());
    }
    EXPECT_LT(most, 0.2) << stall / 1ms << " ms";
  }
}

// Bug 3801. A tap's daemon waits for its core, which loses the races with the nearest decoys.
TEST_F(LostRacesTest, NorIfEveryWatchIsALittleLate) { EXPECT_EQ(run(10s, 0.3, 7ms), 0); }

TEST_F(LostRacesTest, NorOnceALighterLoadHasLostAsMany) {
  ASSERT_GT(run(10s, 0.3, 20ms), 1.2);
  run(10s, 0.3, 20ms, 0.25);
  EXPECT_LT(run(1min, 0.3, 20ms), 0.3);
  EXPECT_GT(run(10s, 0.6, 20ms), 1.2) << "but more than that are";
}

TEST_F(LostRacesTest, NorOnceTheSeatsCanShrinkNoFurther) {
  ASSERT_GT(run(10s, 0.3, 20ms), 1.2);
  are_seats_exhausted = true;
  run(10s, 0.3, 20ms);
  EXPECT_LT(run(1min, 0.3, 20ms), 0.3);
}

}  // namespace
}  // namespace refract::relay
