// A tap that starts empty also learns the flows that have ended, since their decoys may be trying.

#include "tap/entries.hpp"
#include "tap/fleet_fixture.hpp"

namespace refract::tap::test {
namespace {

class ExpiredCopies : public Fleet {
 protected:
  // With a decoy that has missed its reset. Only the gate has heard it.
  void take_and_close() {
    hand_off();
    tell(kFirstRelay, {1}, Own{.flow = flow.id, .gate = 2, .next_seq = Connection::kDecoyIsn + 1});
    ASSERT_FALSE(is_heard_at(2));
    tell(kFirstRelay, {1, 2, 3}, Release{flow.id, 1});
  }

  void close_crowd(int flows) {
    FlowId crowd{{endpoint("198.18.1.2:1000"), flow.id.key.decoy}, 1};
    for (crowd.key.client.port += crowded; flows > 0; --flows, ++crowded) {
      ++crowd.key.client.port;
      tell(kFirstRelay, {1, 2, 3}, Release{crowd, 1});
    }
  }

  // Nothing happens meanwhile but pings.
  void wait(Duration time) {
    now += time;
    run(kRollCall);
  }

  void reboot(uint16_t tap) {
    wipe(tap);
    run(2 * kRollCall);
    ASSERT_TRUE(taps[tap]->ready());
  }

  bool is_heard_at(uint16_t tap) { return pass(tap, Side::kDecoy, flow.down(0, 100)); }

  uint16_t crowded = 0;
};

TEST_F(ExpiredCopies, AGateThatRebootsGoesOnSilencingADecoyThatOnlyItHeard) {
  take_and_close();
  for (int tries = 0; tries < 3; ++tries) {
    wait(kLinger / 2);
    ASSERT_FALSE(is_heard_at(2));
  }
  reboot(2);
  EXPECT_FALSE(is_heard_at(2));
}

TEST_F(ExpiredCopies, TheyOutlastTheRebootOfEveryTapInTurn) {
  take_and_close();
  wait(kLongLinger - 10s);
  for (const uint16_t tap : {1, 2, 3}) {
    reboot(tap);
  }
  for (const uint16_t tap : {1, 2, 3}) {
    EXPECT_FALSE(is_heard_at(tap));
  }
}

TEST_F(ExpiredCopies, TheyDoNothingToALaterConnection) {
  take_and_close();
  wait(2 * kLinger);
  reboot(2);
  pass(2, Side::kClient, flow.up(600, Bytes(10)));
  EXPECT_THAT(received(Kind::kStraggler), IsEmpty());
  EXPECT_TRUE(pass(2, Side::kDecoy, flow.packet(Side::kDecoy, tcp::kAck, 300'000'000, 600)));
}

TEST_F(ExpiredCopies, AFlowThatStayedPlainLeavesNone) {
  tell(kFirstRelay, {1, 2, 3}, Watch{flow.id});
  tell(kFirstRelay, {1, 2, 3}, Release{flow.id});
  wait(2 * kLinger);
  reboot(2);
  EXPECT_TRUE(is_heard_at(2));
}

TEST_F(ExpiredCopies, ATapWhoseTableIsFullKeepsARemnantAndIsReady) {
  take_and_close();
  wait(2 * kLinger);
  fleet.taps[1].max_flows = 1;
  wipe(2);
  run(3 * kPingInterval);
  for (FlowId crowd = flow.id; crowd.key.client.port < flow.id.key.client.port + 1000;) {
    ++crowd.key.client.port;
    tell(kFirstRelay, {2}, Own{.flow = crowd, .gate = 1});
  }
  ASSERT_EQ(received(Kind::kOwnReply).back().as<OwnReply>().status, Status::kFull);
  run(2 * kRollCall);
  EXPECT_TRUE(taps[2]->ready());
  EXPECT_FALSE(is_heard_at(2));
}

TEST_F(ExpiredCopies, TheyTakeNoRoomFromNewFlows) {
  close_crowd(static_cast<int>(fleet.taps[1].max_flows));
  wait(2 * kLinger);
  fleet.taps[1].max_flows /= 8;
  reboot(2);
  received(Kind::kWatchReply);
  tell(kFirstRelay, {2}, Watch{flow.id});
  EXPECT_EQ(received(Kind::kWatchReply).at(0).as<WatchReply>().status, Status::kOk);
}

TEST_F(ExpiredCopies, NorIsADecoyHeardThatHasTriedForLonger) {
  flow.has_timestamps = false;
  take_and_close();
  for (Duration age = 0s; age < kLastRetry - kLinger; age += kLinger / 2) {
    now += kLinger / 2;
    ASSERT_FALSE(is_heard_at(2));
  }
  run(kRollCall);
  reboot(2);
  EXPECT_FALSE(is_heard_at(2));
}

}  // namespace
}  // namespace refract::tap::test
