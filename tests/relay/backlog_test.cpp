// Which late datagrams are a shard's own load.

#include <gtest/gtest.h>

#include "relay/rig.hpp"

namespace refract::relay {
namespace {

// For two seconds, the last datagram of each of these taps in every tick has taken 10 ms longer.
void delay(Rig& rig, std::initializer_list<uint16_t> taps) {
  for (const Instant end = rig.now + 2s; rig.now < end; rig.wait(backplane::kPingInterval)) {
    rig.queued_for = 10ms;
    for (const uint16_t tap : taps) {
      rig.send(tap, backplane::Reply{}, backplane::Kind::kReleaseReply);
    }
    rig.queued_for = 0s;
  }
}

TEST(Backlog, TheJitterOfSomeTapsLinksIsNoLoad) {
  Rig rig;
  delay(rig, {2, 3});
  EXPECT_LT(rig.stats().load, 0.1);
  EXPECT_TRUE(rig.last_ping[1].accepting);
}

TEST(Backlog, NorIsThatOfTheOnlyTaps) {
  config::Fleet fleet = small_fleet();
  fleet.taps.resize(1);
  Rig rig(fleet);
  delay(rig, {1});
  EXPECT_LT(rig.stats().load, 0.1);
}

TEST(Backlog, AWaitThatAllOfTheOnlyTapsDatagramsShowCounts) {
  Backlog backlog;
  Instant now{1s};
  Duration wait{};
  for (const Duration lag : {0ms, 10ms}) {
    for (const Instant end = now + 200ms; now < end; now += backplane::kPingInterval) {
      backlog.note(1, lag, now);
      wait = backlog.take(now);
    }
    EXPECT_EQ(wait, lag);
  }
}

TEST(Backlog, AWaitThatEveryTapsDatagramsShowIsLoad) {
  Rig rig;
  delay(rig, {1, 2, 3});
  EXPECT_EQ(rig.stats().load, 1);
  EXPECT_FALSE(rig.last_ping[1].accepting);
}

TEST(Backlog, ADeadTapHidesNoWait) {
  Rig rig;
  rig.silent = {3};
  delay(rig, {1, 2});
  EXPECT_EQ(rig.stats().load, 1);
}

}  // namespace
}  // namespace refract::relay
