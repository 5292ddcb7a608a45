#include "relay/taps/tap_clock.hpp"

#include <gtest/gtest.h>

#include "known_bug.hpp"

namespace refract::relay {
namespace {

struct TapClockTest : testing::Test {
  // By how much the reading is off after so long. Each way takes 200 us beside its queue.
  Duration error_after(Duration span, Duration queue_there, Duration queue_back) {
    TapClock::Reading reading;
    for (const Instant end = now + span; now < end; now += 100ms, ahead += drift) {
      reading = clock.add({200us + queue_there + ahead, 200us + queue_back - ahead}, now);
    }
    return abs(reading.ahead - ahead);
  }

  TapClock clock;
  Instant now{1h};
  Duration ahead = 7h;
  // From one ping to the next.
  Duration drift{};
};

TEST_F(TapClockTest, IsNotMovedByAQueueInEitherDirection) {
  ASSERT_EQ(error_after(1s, 0ms, 0ms), 0ns);
  EXPECT_EQ(error_after(2min, 8ms, 0ms), 0ns);
  EXPECT_EQ(error_after(2min, 0ms, 8ms), 0ns);
}

TEST_F(TapClockTest, RecoversFromAQueueAtItsStart) {
  ASSERT_EQ(error_after(2s, 8ms, 0ms), 4ms);
  EXPECT_EQ(error_after(100ms, 0ms, 0ms), 0ns);
}

TEST_F(TapClockTest, IsRightThoughItHasNeverSeenACalmBackplane) {
  KNOWN_BUG(710, { EXPECT_LT(error_after(2s, 0ms, 24ms), 1ms); });
}

TEST_F(TapClockTest, FollowsAClockThatDrifts) {
  for (const Duration each : {5us, -5us}) {
    drift = each;
    EXPECT_LT(error_after(20min, 0ms, 0ms), 50us);
  }
}

TEST_F(TapClockTest, IsRightAtTheFirstPongAfterASilence) {
  ASSERT_EQ(error_after(2s, 0ms, 0ms), 0ns);
  for (const Duration drifted : {3ms, -3ms}) {
    now += 7s;
    ahead += drifted;
    EXPECT_EQ(error_after(100ms, 0ms, 0ms), 0ns);
  }
}

TEST_F(TapClockTest, FollowsAClockThatDriftsBehindAQueue) {
  drift = 40us;
  ASSERT_LT(error_after(1min, 0ms, 0ms), 500us);
  EXPECT_LT(error_after(7s, 0ms, 250ms), 1ms);
}

TEST_F(TapClockTest, FollowsAClockThatJumps) {
  for (const Duration jump : {0h, 3h, -5h}) {
    ahead += jump;
    EXPECT_EQ(error_after(100ms, 0ms, 0ms), 0ns);
    EXPECT_EQ(error_after(2s, 0ms, 0ms), 0ns);
  }
}

}  // namespace
}  // namespace refract::relay
