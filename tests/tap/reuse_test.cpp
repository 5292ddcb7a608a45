// An ordinary connection takes the ports of a refracted flow that has ended, with numbers that fit
// that flow. Its handshake crosses taps 1 and 2, and its route then moves to tap 3.

#include "known_bug.hpp"
#include "tap/fleet_fixture.hpp"

namespace refract::tap::test {
namespace {

class Reuse : public Fleet {
 protected:
  Reuse() {
    flow.has_timestamps = false;
    hand_off();
    tell(kFirstRelay, {1, 2, 3},
         Own{.flow = flow.id, .gate = 2, .next_seq = Connection::kDecoyIsn + 1});
  }

  void end_flow(Duration ago) {
    tell(kFirstRelay, {1, 2, 3}, Release{flow.id, 1});
    now += ago;
    run(kRollCall);
  }

  void shake_hands() {
    flow.id.client_isn += 1000;
    pass(1, Side::kClient, flow.syn());
    ASSERT_TRUE(pass(2, Side::kDecoy, flow.syn_ack()));
    run(1ms);
  }

  void push_out_entries() {
    for (FlowId crowd = flow.id; crowd.key.client.port < flow.id.key.client.port + 1000;) {
      ++crowd.key.client.port;
      tell(kFirstRelay, {1, 2, 3}, Watch{crowd});
    }
  }

  // The client's number fits, and the decoy's lies so far from the flow's.
  void expect_unharmed(int64_t decoy_ahead = 300'000'000) {
    pass(3, Side::kClient, flow.up(600, Bytes(10)));
    EXPECT_EQ(received(Kind::kStraggler).size(), 0);
    EXPECT_TRUE(pass(3, Side::kDecoy, flow.packet(Side::kDecoy, tcp::kRst, 100, 0)));
    EXPECT_TRUE(pass(3, Side::kDecoy, flow.down(decoy_ahead, 100)));
  }
};

TEST_F(Reuse, ItIsUnharmedWhileTheEntryLives) {
  end_flow(0s);
  shake_hands();
  expect_unharmed();
}

TEST_F(Reuse, AndWhenBothNumbersHaveWrapped) {
  end_flow(kSequenceWrap);
  shake_hands();
  expect_unharmed(0);
}

TEST_F(Reuse, AndWhereOnlyRemnantsAreLeft) {
  end_flow(kSequenceWrap);
  push_out_entries();
  ASSERT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
  shake_hands();
  expect_unharmed(0);
}

TEST_F(Reuse, ATapThatWasAwayIsToldWhenItIsBack) {
  end_flow(0s);
  silent = {3};
  run(1s);
  shake_hands();
  silent = {};
  run(kRollCall);
  expect_unharmed();
}

TEST_F(Reuse, SoIsOneThatStartsEmpty) {
  end_flow(0s);
  shake_hands();
  wipe(3);
  run(2 * kRollCall);
  expect_unharmed();
}

TEST_F(Reuse, AForgedSynAckEndsNoLiveFlowAtAnyTap) {
  const Connection live = flow;
  shake_hands();
  for (const uint16_t tap : {1, 2, 3}) {
    received(Kind::kDiverted);
    pass(tap, Side::kClient, live.up(600, Bytes(10)));
    EXPECT_EQ(received(Kind::kDiverted).size(), 1);
    EXPECT_FALSE(pass(tap, Side::kDecoy, live.packet(Side::kDecoy, tcp::kRst, 100, 0)));
    EXPECT_FALSE(pass(tap, Side::kDecoy, live.down(0, 100)));
  }
}

TEST_F(Reuse, NorDoesACopyOfTheFlowsOwnSynAckCount) {
  end_flow(0s);
  pass(2, Side::kDecoy, flow.syn_ack());
  run(1ms);
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.packet(Side::kDecoy, tcp::kRst, 100, 0)));
}

TEST_F(Reuse, ItIsUnharmedThoughItsHandshakeCrossedNoTap) {
  end_flow(0s);
  flow.id.client_isn += 1000;
  KNOWN_BUG(1382, { expect_unharmed(); });
}

}  // namespace
}  // namespace refract::tap::test
