// How flows outlast taps that are wiped or cut off, and no longer (rules B to D).

#include "known_bug.hpp"
#include "tap/fleet_fixture.hpp"
#include "tap/path/forward.hpp"

namespace refract::tap::test {
namespace {

TEST_F(Fleet, AWipedTapGetsItsFlowsFromItsPeers) {
  hand_off();
  for (const uint16_t id : {3, 2}) {
    wipe(id);
    EXPECT_FALSE(pass(id, Side::kDecoy, flow.down(0, 100)));
    run(kRollCall + 2 * kPingInterval);
    EXPECT_TRUE(taps[id]->ready());
    EXPECT_FALSE(pass(id, Side::kDecoy, flow.down(0, 100)));
  }
  MockRelay& owner = *relays[kFirstRelay];
  owner.port.send(*owner.port.find(2), Kind::kEmit, emit_number(flow.id, 1), flow.down(0, 100),
                  now);
  deliver();
  EXPECT_EQ(to_client, 0) << "a flow dies with its gate's memory";
}

TEST_F(Fleet, ATapThatMissedADeadOwnerHearsOfItFromItsPeersWhenItIsBack) {
  silent = {3};
  run(1s);
  tell(kFirstRelay, {1}, Own{.flow = flow.id, .gate = 2});
  silent = {3, kFirstRelay};
  run(2s);
  EXPECT_TRUE(pass(3, Side::kDecoy, flow.down(0, 100)));
  silent = {kFirstRelay};
  run(3 * kPingInterval);
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(Fleet, AWipedGateOffersNoFlowAndGrantsNoClaim) {
  hand_off();
  silent = {kFirstRelay};
  wipe(2);
  run(2s);
  EXPECT_THAT(received(Kind::kOrphan), IsEmpty());
  offer_flows(taps[2]->tables());
  tell(kFirstRelay + 1, {2}, Claim{.flow = flow.id, .epoch = 2});
  EXPECT_EQ(received(Kind::kClaimReply).at(0).as<ClaimReply>().status, Status::kUnknown);
  EXPECT_FALSE(pass(2, Side::kDecoy, flow.down(0, 100)));
  pass(1, Side::kClient, flow.up(600, Bytes(10)));
  EXPECT_EQ(received(Kind::kStraggler).size(), 1) << "the other taps have heard that it is dead";
}

TEST_F(Fleet, AStaleCopyOnlySilences) {
  copy(1, 2,
       Restore{.flow = flow.id, .lease = 100s, .owner = {kFirstRelay}, .epoch = 1, .gate = 2});
  run(1s);
  EXPECT_THAT(received(Kind::kOrphan), IsEmpty());
  EXPECT_EQ(taps[2]->housekeeping_counts().lingering, 1);
  EXPECT_FALSE(pass(2, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(Fleet, ATapThatHearsNoRelayClosesNoFlow) {
  hand_off();
  silent = {1};
  for (int tries = 0; tries < 4; ++tries) {
    pass(1, Side::kClient, flow.up(600, Bytes(10)));
    run(2s);
  }
  EXPECT_THAT(received(Kind::kStraggler), IsEmpty());
}

TEST_F(Fleet, AFlowThatHasHadNoOwnerForSecondsIsOfferedOnlyToBeReleased) {
  hand_off();
  run(100ms);
  silent = {kFirstRelay};
  run(1s);
  EXPECT_EQ(received(Kind::kOrphan).back().as<backplane::Orphan>().closed, 0);
  silent = {kFirstRelay, 12, 13};
  run(backplane::kLastSuccession);
  silent = {kFirstRelay};
  run(3s);
  EXPECT_EQ(received(Kind::kOrphan).back().as<backplane::Orphan>().closed, 1);
}

// A gate counts in steps from the flow's start, so the owner dies at every part of a step.
TEST_F(Fleet, NoFlowIsOfferedOnlyToBeReleasedBeforeItsTime) {
  int early = 0;
  for (Duration lived = 300ms; lived < 570ms; lived += 30ms) {
    ++flow.id.key.client.port;
    silent = {};
    run(kSilence);
    hand_off();
    run(lived);
    silent = {kFirstRelay};
    run(1s);
    daemonless = 2;
    run(kLastSuccession - 1s - 2ms);
    received(Kind::kOrphan);
    daemonless = 0;
    run(1ms);
    int offers = 0;
    for (const auto& offer : received(Kind::kOrphan)) {
      if (offer.as<Orphan>().flow == flow.id) {
        ++offers;
        early += offer.as<Orphan>().closed;
      }
    }
    ASSERT_EQ(offers, 1);
  }
  EXPECT_EQ(early, 0);
}

TEST_F(Fleet, AWatchWhoseRelayDiedEndsAsItsGateSays) {
  for (const bool won : {false, true}) {
    ++flow.id.key.client.port;
    silent = {};
    run(kSilence);
    pass(2, Side::kDecoy, flow.syn_ack());
    tell(kFirstRelay, {1, 2, 3}, Watch{flow.id});
    if (won) {
      tell(kFirstRelay, {2}, Claim{flow.id});
      tell(kFirstRelay, {2}, Own{flow.id, 1, 2});
    }
    silent = {kFirstRelay};
    run(500ms);
    silent.insert(2);
    EXPECT_EQ(pass(3, Side::kDecoy, flow.down(0, 100)), !won);
    EXPECT_THAT(received(Kind::kStray), IsEmpty());
    silent = {};
    tell(kFirstRelay, {2}, Claim{flow.id});
    EXPECT_EQ(received(Kind::kClaimReply).back().as<ClaimReply>().status == Status::kOk, won);
  }
}

TEST_F(Fleet, AGrantThatOutlivedItsGateAndItsRelaySilencesTheDecoyOnlyIfItWasUsed) {
  for (const bool used : {false, true}) {
    ++flow.id.key.client.port;
    silent = {};
    run(kSilence);
    pass(2, Side::kDecoy, flow.syn_ack());
    tell(kFirstRelay, {1, 2, 3}, Watch{flow.id});
    tell(kFirstRelay, {2}, Claim{flow.id});
    if (used) {
      tell(kFirstRelay, {1}, Own{.flow = flow.id, .gate = 2});
    }
    if (!used) {
      tell(kFirstRelay, {1, 3}, Disowned{flow.id});
    }
    silent = {kFirstRelay};
    // Each passes on what it knows, before it is wiped in turn.
    for (const uint16_t tap : {2, 1, 3}) {
      wipe(tap);
      run(2 * kRollCall);
    }
    run(kWatchLease);
    for (const uint16_t tap : {1, 2, 3}) {
      EXPECT_EQ(pass(tap, Side::kDecoy, flow.down(0, 100)), !used);
    }
  }
}

TEST_F(Fleet, AWatchIsHeldIfItsRelayMayHaveSpokenThroughAGateThatWasWiped) {
  for (const bool restarts : {false, true}) {
    ++flow.id.key.client.port;
    silent = {};
    run(kSilence);
    pass(2, Side::kDecoy, flow.syn_ack());
    tell(kFirstRelay, {1, 2, 3}, Watch{flow.id});
    run(20ms);
    tell(kFirstRelay, {2}, Claim{flow.id});
    tell(kFirstRelay, {2}, Own{.flow = flow.id, .gate = 2});
    wipe(2);
    if (restarts) {
      relays[kFirstRelay] = std::make_unique<MockRelay>(kFirstRelay, fleet.taps, 79);
      run(kSilence);
      tell(kFirstRelay, {1, 2, 3}, Disowned{flow.id});
    } else {
      silent = {kFirstRelay};
    }
    run(2 * kWatchLease);
    EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
  }
}

TEST_F(Fleet, AWatchWithNoGateEndsWithoutItsRelay) {
  tell(kFirstRelay, {1, 2, 3}, Watch{flow.id});
  silent = {kFirstRelay};
  run(kOldestSyn + 1s);
  EXPECT_TRUE(pass(3, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(Fleet, AWatchThatItsRelayHasDisownedIsSettledAtOnce) {
  pass(2, Side::kDecoy, flow.syn_ack());
  tell(kFirstRelay, {1, 2, 3}, Watch{.flow = flow.id, .gate = 2});
  wipe(2);
  tell(kFirstRelay, {1, 3}, Disowned{flow.id});
  run(1s);
  EXPECT_TRUE(pass(3, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(Fleet, AWipedTapThatHearsNobodyWaits) {
  hand_off();
  silent = {3};
  wipe(3);
  run(10s);
  EXPECT_FALSE(taps[3]->ready());
  silent = {};
  run(kRollCall + 1s);
  EXPECT_TRUE(taps[3]->ready());
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(Fleet, OneReadyTapStandsForAllTheNodesThatAreMissing) {
  hand_off();
  silent = {2, kFirstRelay};
  wipe(3);
  run(2 * kRollCall);
  EXPECT_TRUE(taps[3]->ready());
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(Fleet, WipedTapsDoNotTakeEachOthersWordWhileAnotherIsSilent) {
  hand_off();
  silent = {2};
  taps[2]->kill_daemon();
  wipe(1);
  wipe(3);
  run(10s);
  EXPECT_FALSE(taps[3]->ready());
  silent = {};
  taps[2]->start_daemon(now);
  run(1s);
  EXPECT_TRUE(taps[3]->ready());
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
}

}  // namespace
}  // namespace refract::tap::test
