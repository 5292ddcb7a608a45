#include <gtest/gtest.h>

#include "tcp/replica.hpp"

namespace refract::tcp {
namespace {

TEST(ClockPhase, GivesASuccessorTheOwnersTimestampsAndTimerTicks) {
  const Endpoint client = *Endpoint::parse("198.18.1.1:40000");
  const Endpoint decoy = *Endpoint::parse("198.18.9.9:443");
  const Habits habits{.late_timers = 0};
  const Distance distance{.delay = 20ms, .jitter = 300us};
  crypto::Random random(1);
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const Instant start = Instant(10h) + Duration(random.below(1'000'000));
    const Timestamps stamps{.value = static_cast<uint32_t>(random.u64())};
    Follower follower({{.flags = kSyn, .timestamps = Timestamps{}}, client, decoy}, start,
                      {{.ack = {1}, .flags = kSyn | kAck, .timestamps = stamps}, decoy, client},
                      start + 20ms);
    const Instant turn = follower.settle_clock(distance, seed, start + 100ms);
    EXPECT_LE(abs(turn - start - 100ms), 2ms);
    Replica owner(follower.trace(), habits, distance, random);

    const Instant sent = start + 3s + Duration(random.below(1'000'000'000));
    const LastHeaders last{.timestamps = {owner.clock.stamp_at(sent)},
                           .at = sent + distance.delay + distance.draw_jitter(random),
                           .phase = {{turn, seed}}};
    Replica successor(Legacy::of(follower), last, true, habits, distance, random);
    for (Instant at = sent + 1s; at < sent + 1002ms; at += 100us) {
      owner.clock.advance(at);
      successor.clock.advance(at);
      ASSERT_EQ(successor.clock.stamp(), owner.clock.stamp());
      ASSERT_EQ(successor.clock.timer(100), owner.clock.timer(100));
    }
  }
}

}  // namespace
}  // namespace refract::tcp
