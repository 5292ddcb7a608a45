// A tap that is cut off behind its watch hears neither a release nor an owner's notice. So a flow
// that must go on (P4) is the same to it as one that must be silenced (P1).

#include "known_bug.hpp"
#include "tap/fleet_fixture.hpp"

namespace refract::tap::test {
namespace {

// The client's packets cross tap 1, and tap 2 is the gate.
class HeldWatch : public Fleet {
 protected:
  HeldWatch() {
    pass(2, Side::kDecoy, flow.syn_ack());
    tell(kFirstRelay, {1, 2, 3}, Watch{flow.id});
    run(20ms);
  }

  // The client acknowledges a download, and then the way back moves onto its tap.
  bool decoy_is_heard_after_a_reroute() {
    constexpr int64_t kDownloaded = 600'000;
    for (int64_t acked = 0; acked <= kDownloaded; acked += kDownloaded / 100) {
      pass(1, Side::kClient, flow.packet(Side::kClient, tcp::kAck, 600, acked));
      run(50ms);
    }
    run(25s);
    return pass(1, Side::kDecoy, flow.down(kDownloaded, 100));
  }
};

TEST_F(HeldWatch, APlainFlowOutlivesAMoveOntoATapThatMissedItsRelease) {
  deaf = 1;
  tell(kFirstRelay, {1, 2, 3}, Release{.flow = flow.id});
  const bool is_heard = decoy_is_heard_after_a_reroute();
  KNOWN_BUG(407, { EXPECT_TRUE(is_heard); });
}

TEST_F(HeldWatch, ItDoesIfThatTapWasCutOffBehindTheRelease) {
  tell(kFirstRelay, {1, 2, 3}, Release{.flow = flow.id});
  deaf = 1;
  EXPECT_TRUE(decoy_is_heard_after_a_reroute());
}

TEST_F(HeldWatch, ItGoesOnOnceThatTapIsBack) {
  deaf = 1;
  tell(kFirstRelay, {1, 2, 3}, Release{.flow = flow.id});
  run(30s);
  deaf = 0;
  run(1s);
  EXPECT_TRUE(pass(1, Side::kDecoy, flow.down(0, 100)));
}

// The old socket answers the new SYN with an ACK, and the client must hear that to reset it.
TEST_F(HeldWatch, ANewConnectionOnItsPortsHearsTheOldSocketThoughTheTapIsCutOff) {
  deaf = mute = 1;
  tell(kFirstRelay, {1, 2, 3}, Release{.flow = flow.id});
  run(2s);
  Connection later = flow;
  later.id.client_isn += 1 << 25;
  ASSERT_TRUE(pass(2, Side::kDecoy, flow.down(0, 0)));
  pass(1, Side::kClient, later.syn());
  const bool is_heard = pass(1, Side::kDecoy, flow.down(0, 0));
  KNOWN_BUG(336, { EXPECT_TRUE(is_heard); });
}

// The relay cannot tell a lost claim from a lost grant, so it releases nothing.
TEST_F(HeldWatch, APlainFlowOutlivesAMoveOffAGateThatMissedItsClaim) {
  deaf = mute = 2;
  tell(kFirstRelay, {2}, Claim{flow.id});
  const bool is_heard = decoy_is_heard_after_a_reroute();
  KNOWN_BUG(14, { EXPECT_TRUE(is_heard); });
}

// The tap that holds the packet still reaches the gate. A client waits for 30 s.
TEST_F(HeldWatch, ItSoonGoesOnIfOnlyItsRelayIsPartedFromThatGate) {
  arrives = [](uint16_t from, const Endpoint& to, const Bytes&) {
    return from != kFirstRelay || to.address.bytes[15] != 2;
  };
  tell(kFirstRelay, {2}, Claim{flow.id});
  ASSERT_FALSE(pass(1, Side::kDecoy, flow.down(0, 100)));
  run(15s);
  EXPECT_TRUE(pass(1, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(HeldWatch, ButNotIfOnlyTheGrantWasLost) {
  tell(kFirstRelay, {2}, Claim{flow.id});
  ASSERT_EQ(received(Kind::kClaimReply).at(0).as<ClaimReply>().status, Status::kOk);
  for (int second = 0; second < 40; ++second) {
    ASSERT_FALSE(pass(1, Side::kDecoy, flow.down(0, 100))) << second;
    run(1s);
  }
}

// The relay still gets copies of the acknowledgements, and they also drive on a decoy that has
// missed its resets.
TEST_F(HeldWatch, NoDecoyIsHeardAtATapThatMissedTheOwnersNotice) {
  deaf = 1;
  tell(kFirstRelay, {2}, Claim{flow.id});
  ASSERT_EQ(received(Kind::kClaimReply).at(0).as<ClaimReply>().status, Status::kOk);
  tell(kFirstRelay, {1, 2, 3}, Own{.flow = flow.id, .gate = 2});
  EXPECT_FALSE(decoy_is_heard_after_a_reroute());
}

}  // namespace
}  // namespace refract::tap::test
