// A gate that is cut off or wiped around its grant leaves the others to guess. These flows had no
// relay speak on them, and should go on as plain ones (P4).

#include "known_bug.hpp"
#include "tap/fleet_fixture.hpp"

namespace refract::tap::test {
namespace {

class OpenClaim : public Fleet {
 protected:
  OpenClaim() {
    pass(2, Side::kDecoy, flow.syn_ack());
    tell(kFirstRelay, {1, 2, 3}, Watch{flow.id});
    run(20ms);
    tell(kFirstRelay, {2}, Claim{flow.id});
    EXPECT_EQ(received(Kind::kClaimReply).at(0).as<ClaimReply>().status, Status::kOk);
  }
};

TEST_F(OpenClaim, TheDecoyIsHeardAgainIfTheGateIsCutOffBehindItsGrant) {
  silent = {2};
  mute = 2;
  run(30s);
  KNOWN_BUG(14, { EXPECT_TRUE(pass(2, Side::kDecoy, flow.down(0, 100))); });
}

TEST_F(OpenClaim, ALateOwnerNoticeLeavesAFlowPlainThatItsWipedGateLetGoOn) {
  wipe(2);
  run(2 * kRollCall);
  tell(kFirstRelay, {1, 2, 3}, Own{.flow = flow.id, .gate = 2, .age = {500}});
  KNOWN_BUG(13, { EXPECT_TRUE(pass(2, Side::kDecoy, flow.down(0, 100))); });
}

TEST_F(OpenClaim, AWatchEndsThoughItsGateAndItsRelayAreBothLost) {
  silent = {kFirstRelay};
  wipe(2);
  run(30s);
  KNOWN_BUG(13, { EXPECT_TRUE(pass(3, Side::kDecoy, flow.down(0, 100))); });
}

TEST_F(OpenClaim, ItsRelaysWordEndsAWatchWhoseGateWasWiped) {
  wipe(2);
  tell(kFirstRelay, {1, 3}, Disowned{flow.id});
  run(6s);
  EXPECT_TRUE(pass(3, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(OpenClaim, ItsRelaysWordIsNotEnoughIfASecondTapWasWipedThatASuccessorHadTold) {
  tell(kFirstRelay + 1, {2}, Claim{flow.id, 0, 2});
  tell(kFirstRelay + 1, {1, 2}, Own{.flow = flow.id, .epoch = 2, .gate = 2});
  wipe(1);
  wipe(2);
  tell(kFirstRelay, {3}, Disowned{flow.id});
  run(6s);
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(OpenClaim, ASuccessorsNoticeThatReachesOnlyTheGateResetsNoDecoy) {
  tell(kFirstRelay + 1, {2}, Claim{flow.id, 0, 2});
  tell(kFirstRelay + 1, {2}, Own{.flow = flow.id, .epoch = 2, .gate = 2});
  EXPECT_FALSE(pass(2, Side::kDecoy, flow.down(0, 100)));
  EXPECT_EQ(taps[2]->counters()[Count::kResets], 0);
}

// A successor that hears no other tap stops asking, and releases the flow.
TEST_F(OpenClaim, NoDecoyIsHeardAfterASuccessorsReleaseThatReachedOnlyTheGate) {
  tell(kFirstRelay + 1, {2}, Claim{flow.id, 0, 2});
  tell(kFirstRelay + 1, {2}, Release{.flow = flow.id, .epoch = 2});
  ASSERT_FALSE(pass(2, Side::kDecoy, flow.down(0, 100)));
  ASSERT_EQ(taps[2]->counters()[Count::kResets], 1);
  wipe(2);
  tell(kFirstRelay, {1, 3}, Disowned{flow.id});
  run(6s);
  KNOWN_BUG(13, { EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100))); });
}

TEST_F(Fleet, AWatchEndsThoughItsGateIsWipedSoonAfterItsRelayHasDied) {
  pass(2, Side::kDecoy, flow.syn_ack());
  tell(kFirstRelay, {1, 2, 3}, Watch{flow.id});
  silent = {kFirstRelay};
  run(2 * kSilence);
  wipe(2);
  run(6s);
  EXPECT_TRUE(pass(3, Side::kDecoy, flow.down(0, 100)));
}

// Tap 2 is the only one that carries the flow's client.
class LoneGate : public OpenClaim {
 protected:
  LoneGate() {
    std::erase_if(fleet.taps, [](const config::Tap& tap) { return tap.id != 2; });
    taps[2]->set_fleet(fleet);
  }

  void cut_off_for(Duration span) {
    deaf = 2;
    run(span);
    deaf = 0;
    run(kRollCall);
  }
};

TEST_F(LoneGate, ItTakesAnUnusedGrantBackForGoodWhenItIsCutOff) {
  cut_off_for(2 * kTakenBackAfter);
  EXPECT_TRUE(pass(2, Side::kDecoy, flow.down(0, 100)));
  tell(kFirstRelay, {2}, Claim{flow.id});
  EXPECT_EQ(received(Kind::kClaimReply).at(0).as<ClaimReply>().status, Status::kUnknown);
  tell(kFirstRelay, {2}, Own{.flow = flow.id, .gate = 2});
  EXPECT_EQ(received(Kind::kOwnReply).at(0).as<OwnReply>().status, Status::kUnknown);
  tell(kFirstRelay, {2}, Release{.flow = flow.id, .epoch = 1});
  EXPECT_TRUE(pass(2, Side::kDecoy, flow.down(100, 100)));
}

TEST_F(LoneGate, ItKeepsAGrantThatWasUsed) {
  tell(kFirstRelay, {2}, Own{.flow = flow.id, .gate = 2});
  cut_off_for(2 * kTakenBackAfter);
  EXPECT_FALSE(pass(2, Side::kDecoy, flow.down(0, 100)));
}

}  // namespace
}  // namespace refract::tap::test
