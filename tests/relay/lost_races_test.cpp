#include "relay/handoff/lost_races.hpp"

#include <gtest/gtest.h>

#include "crypto/random.hpp"

namespace refract::relay {
namespace {

struct LostRacesTest : testing::Test {
  // A handoff every 10 ms. Returns the mean pressure.
  double run(Duration span, double lost, Duration watch_of_lost, double load = 1) {
    double sum = 0;
    for (const Instant end = now + span; now < end; now += 10ms) {
      const bool is_lost = random.unit() < lost;
      races.add(is_lost, is_lost ? watch_of_lost : 1ms, now);
      races.review(bytes += static_cast<uint64_t>(1e6 * load), are_seats_exhausted, now);
      sum += races.pressure();
    }
    return sum * 10ms / span;
  }

  LostRaces races;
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

// As with a decoy that is too near, or a client that wants to make a shard ration.
TEST_F(LostRacesTest, NotIfTheStationWasPrompt) { EXPECT_EQ(run(10s, 0.9, 2ms), 0); }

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
