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

TEST_F(OpenClaim, SoItDoesThoughAnotherTapsDaemonHasRestarted) {
  taps[1]->kill_daemon();
  taps[1]->start_daemon(now);
  wipe(2);
  tell(kFirstRelay, {1, 3}, Disowned{flow.id});
  run(6s);
  EXPECT_TRUE(pass(3, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(OpenClaim, ItsRelaysWordIsNotEnoughIfASecondTapWasWipedThatASuccessorHadTold) {
  offer_flows(taps[2]->tables());
  tell(kFirstRelay + 1, {2}, Claim{flow.id, 0, 2});
  tell(kFirstRelay + 1, {1, 2}, Own{.flow = flow.id, .epoch = 2, .gate = 2});
  wipe(1);
  wipe(2);
  tell(kFirstRelay, {3}, Disowned{flow.id});
  run(6s);
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(OpenClaim, ASuccessorsNoticeThatReachesOnlyTheGateResetsNoDecoy) {
  offer_flows(taps[2]->tables());
  tell(kFirstRelay + 1, {2}, Claim{flow.id, 0, 2});
  tell(kFirstRelay + 1, {2}, Own{.flow = flow.id, .epoch = 2, .gate = 2});
  EXPECT_FALSE(pass(2, Side::kDecoy, flow.down(0, 100)));
  EXPECT_EQ(taps[2]->counters()[Count::kResets], 0);
}

TEST_F(OpenClaim, AnOrphanSaysWhetherItsGrantWasUsed) {
  silent = {kFirstRelay};
  run(2 * kSilence);
  EXPECT_TRUE(received(Kind::kOrphan).at(0).as<Orphan>().is_unused);
  tell(kFirstRelay + 1, {2}, Claim{flow.id, 0, 2});
  tell(kFirstRelay + 1, {2}, Own{.flow = flow.id, .epoch = 2, .gate = 2});
  received(Kind::kOrphan);
  silent = {kFirstRelay, kFirstRelay + 1};
  run(2 * kSilence);
  EXPECT_TRUE(received(Kind::kOrphan).at(0).as<Orphan>().is_unused) << "a successor only asks";

  silent = {};
  run(2 * kSilence);
  ++flow.id.key.client.port;
  hand_off();
  received(Kind::kOrphan);
  silent = {kFirstRelay};
  run(2 * kSilence);
  EXPECT_FALSE(received(Kind::kOrphan).at(0).as<Orphan>().is_unused);
}

// The relay is only paused, and no successor comes.
TEST_F(OpenClaim, AGateHasNoClientResetWhoseGrantTheOthersMayFindUnused) {
  silent = {kFirstRelay};
  for (int tries = 0; tries < 4; ++tries) {
    run(kOrphanLife / 2);
    pass(2, Side::kClient, flow.up(600, Bytes(10)));
  }
  EXPECT_THAT(received(Kind::kStraggler), IsEmpty());
  EXPECT_FALSE(pass(2, Side::kDecoy, flow.down(0, 100)));
  EXPECT_EQ(taps[2]->counters()[Count::kResets], 0);
}

TEST_F(OpenClaim, AClientHearsFromSomeoneThoughItsRelayIsLostBehindTheGrant) {
  silent = {kFirstRelay};
  for (int tries = 0; tries < 10; ++tries) {
    run(3s);
    pass(2, Side::kClient, flow.up(600, Bytes(10)));
  }
  const bool is_reset = !received(Kind::kStraggler).empty();
  KNOWN_BUG(315, { EXPECT_TRUE(is_reset || pass(2, Side::kDecoy, flow.down(0, 100))); });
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

// A tap that lacks the notice passes an upload, and a decoy that lived on would acknowledge it with
// numbers that no tap knows as that flow's.
TEST_F(OpenClaim, AGateResetsTheDecoyOnceTheOwnerHasSpokenThoughNoTapHasItsNotice) {
  Port& port = relays[kFirstRelay]->port;
  port.send(*port.find(2), Kind::kEmit, emit_number(flow.id, 1), flow.down(0, 100), now);
  deliver();
  EXPECT_FALSE(pass(2, Side::kDecoy, flow.down(0, 100)));
  EXPECT_NE(taps[2]->counters()[Count::kResets], 0);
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
