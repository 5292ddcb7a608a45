// A tap is ready only when it knows every live flow that could cross it (rule E).

#include "known_bug.hpp"
#include "tap/fleet_fixture.hpp"

namespace refract::tap::test {
namespace {

class Readiness : public Fleet {
 protected:
  void reload_relays() {
    for (auto& [id, relay] : relays) {
      relay->list(fleet.taps, fleet);
    }
  }

  void reload_taps() {
    for (auto& [id, tap] : taps) {
      tap->set_fleet(fleet);
    }
  }

  void reload() {
    reload_taps();
    reload_relays();
    run(2 * kRollCall);
  }

  void keep_taps(size_t count) {
    fleet.taps.resize(count);
    std::erase_if(taps, [&](const auto& tap) { return tap.first > count; });
    reload();
  }

  void restart_relay(uint16_t id) {
    relays[id] = std::make_unique<MockRelay>(id, fleet.taps, random.u64() | 1);
    relays[id]->list(fleet.taps, fleet);
  }

  // Tap 3 is listed, and has never run.
  void add_absent_tap(const std::vector<Prefix>& clients) {
    fleet.taps[0].clients = fleet.taps[1].clients = {Prefix::parse("192.0.2.0/24").value()};
    config::Tap added = fleet.taps[2];
    keep_taps(2);
    added.id = 4;
    added.clients = clients;
    fleet.taps.push_back(added);
    reload();
  }

  Status watch(uint16_t tap) {
    ++flow.id.key.client.port;
    tell(kFirstRelay, {tap}, Watch{flow.id});
    return received(Kind::kWatchReply).at(0).as<WatchReply>().status;
  }

  const std::vector<Prefix> others_{Prefix::parse("203.0.113.0/24").value()};
};

TEST_F(Readiness, ATapThatIsGivenMoreClientsLearnsTheirFlowsAndForwardsMeanwhile) {
  fleet.taps[2].clients = others_;
  reload();
  tell(kFirstRelay, {1, 2}, Own{.flow = flow.id, .gate = 9});
  fleet.taps[2].clients = {};
  taps[3]->set_fleet(fleet);
  run(2 * kRollCall);
  EXPECT_FALSE(taps[3]->ready()) << "the others still leave it out";
  ++flow.id.key.client.port;
  EXPECT_TRUE(pass(3, Side::kDecoy, flow.down(0, 100)));
  --flow.id.key.client.port;
  reload();
  EXPECT_TRUE(taps[3]->ready());
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
}

// Tap 3 missed a flow's release while it had other clients. It gets its own back while a later
// flow on the same ports is watched.
class ReturningTap : public Readiness {
 protected:
  ReturningTap() {
    hand_off();
    fleet.taps[2].clients = others_;
    reload();
    tell(kFirstRelay, {1, 2}, Release{.flow = flow.id, .epoch = 1});
    flow.id.client_isn += 50'000'000;
    pass(2, Side::kDecoy, flow.syn_ack());
    tell(kFirstRelay, {1, 2}, Watch{flow.id});
    fleet.taps[2].clients = {};
    reload();
  }

  const Connection earlier_ = flow;
};

TEST_F(ReturningTap, IsReadyOnlyOnceItSilencesTheLaterFlow) {
  EXPECT_FALSE(taps[3]->ready());
  EXPECT_FALSE(pass(3, Side::kDecoy, earlier_.down(0, 100))) << "no watch ends an owned flow";
  tell(kFirstRelay, {1, 2}, Own{.flow = flow.id, .gate = 2});
  run(1s);
  EXPECT_TRUE(taps[3]->ready());
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(ReturningTap, IsReadyOnceTheLaterFlowStaysPlain) {
  tell(kFirstRelay, {1, 2}, Release{.flow = flow.id, .epoch = 0});
  run(1s);
  EXPECT_TRUE(taps[3]->ready());
  EXPECT_TRUE(pass(3, Side::kDecoy, flow.down(0, 100)));
  EXPECT_FALSE(pass(3, Side::kDecoy, earlier_.down(0, 100)));
}

TEST_F(Readiness, ATapOfOtherClientsIsNoWitnessAndIsNotWaitedFor) {
  fleet.taps[0].clients = fleet.taps[1].clients = others_;
  fleet.taps[2].clients = {Prefix::parse("192.0.2.0/24").value()};
  reload();
  silent = {2, kFirstRelay};
  wipe(3);
  run(10s);
  EXPECT_FALSE(taps[3]->ready());
  silent = {2};
  run(kRollCall);
  EXPECT_TRUE(taps[3]->ready());
}

TEST_F(Readiness, ARelayThatHasMissedANewTapIsRefusedOnceThatRuns) {
  keep_taps(2);
  fleet = small_fleet();
  reload_taps();
  run(1s);
  EXPECT_EQ(watch(1), Status::kOk) << "a tap that has never run holds nobody up";
  wipe(3);
  run(2 * kRollCall);
  EXPECT_TRUE(taps[3]->ready());
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100))) << "it has been given that watch";
  EXPECT_EQ(watch(1), Status::kOutdated);
  reload_relays();
  run(kRollCall);
  EXPECT_EQ(watch(1), Status::kOk);
}

TEST_F(Readiness, SoIsOneThatHasMissedAChangeWhichSixteenBitsWouldNotShow) {
  config::Tap& tap = fleet.taps[2];
  const auto before = static_cast<uint16_t>(roster_part(tap));
  tap.clients = {*Prefix::parse("198.18.1.0/24"), *Prefix::parse("10.0.0.0/32")};
  for (uint32_t host = 0; static_cast<uint16_t>(roster_part(tap)) != before; ++host) {
    raw::store_be32(&tap.clients[1].address.bytes[12], 10 << 24 | host);
  }
  reload_taps();
  run(kRollCall);
  EXPECT_EQ(watch(1), Status::kOutdated);
}

// Nodes of other releases work the roster out too.
TEST_F(Readiness, TheRosterKeepsItsValueAndAllOfItMustAgree) {
  constexpr uint32_t kRosterOfTheSmallFleet = 0x9a33ace7;
  Shared& shared = *taps[1]->tables().shared;
  EXPECT_EQ(shared.roster, kRosterOfTheSmallFleet);
  shared.peer(shared.find_peer({kFirstRelay})).roster = kRosterOfTheSmallFleet & UINT16_MAX;
  EXPECT_EQ(watch(1), Status::kOutdated);
}

TEST_F(Readiness, NoFlowIsTakenOverWithoutATapWhoseIdChangedWhileItHadNoDaemon) {
  daemonless = 3;
  run(1s);
  fleet.taps[2].id = 77;
  taps[1]->set_fleet(fleet);
  taps[2]->set_fleet(fleet);
  reload_relays();
  run(1s);
  EXPECT_EQ(watch(1), Status::kOutdated);
  daemonless = 0;
  wipe(3);
  run(2 * kRollCall);
  EXPECT_EQ(watch(1), Status::kOk);
}

TEST_F(Readiness, ATapThatIsGivenANewIdHoldsBackUntilItHasCaughtUpAgain) {
  fleet.taps[2].id = 77;
  reload();
  tell(kFirstRelay, {1, 2}, Own{.flow = flow.id, .gate = 9});
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
  run(kLongLinger + 1s);
  EXPECT_FALSE(taps[3]->ready());
  fleet.taps[2].id = 3;
  reload();
  EXPECT_TRUE(taps[3]->ready());
}

TEST_F(Readiness, AnAbsentTapOfOtherClientsStopsNoNodeThatRestarts) {
  add_absent_tap(others_);
  restart_relay(kFirstRelay);
  run(kRollCall);
  EXPECT_EQ(watch(1), Status::kOk);
  wipe(2);
  run(2 * kRollCall);
  EXPECT_TRUE(taps[2]->ready());
  EXPECT_EQ(watch(2), Status::kOk);
}

TEST_F(Readiness, AnAbsentTapOfTheSameClientsStopsNoNodeThatRestarts) {
  add_absent_tap({});
  ASSERT_EQ(watch(1), Status::kOk);
  restart_relay(kFirstRelay);
  run(kRollCall);
  KNOWN_BUG(159, { EXPECT_EQ(watch(1), Status::kOk); });
}

TEST_F(Readiness, ANewTapsStartStopsNoTapWhoseDaemonIsAway) {
  add_absent_tap({});
  ASSERT_EQ(watch(2), Status::kOk);
  daemonless = 2;
  wipe(3);
  run(2 * kRollCall);
  ASSERT_EQ(watch(1), Status::kOk);
  EXPECT_EQ(watch(2), Status::kOk);
}

TEST_F(Readiness, ATapThatJoinsTwoGroupsIsInTheRosterOfBoth) {
  fleet.taps[0].clients = others_;
  fleet.taps[1].clients = {Prefix::parse("192.0.2.0/24").value()};
  keep_taps(2);
  fleet.taps.push_back(small_fleet().taps[2]);
  reload_taps();
  wipe(3);
  run(2 * kRollCall);
  EXPECT_EQ(watch(1), Status::kOutdated);
  EXPECT_EQ(watch(2), Status::kOutdated);
  reload();
  EXPECT_EQ(watch(1), Status::kOk);
  EXPECT_EQ(watch(2), Status::kOk);
}

TEST_F(Readiness, AStationsOnlyTapWaitsForASilentRelay) {
  keep_taps(1);
  silent = {kFirstRelay};
  wipe(1);
  run(1min);
  EXPECT_FALSE(taps[1]->ready());
  EXPECT_EQ(taps[1]->housekeeping_counts().awaited, kFirstRelay);
  silent = {};
  run(kRollCall);
  EXPECT_TRUE(taps[1]->ready());
}

TEST_F(Readiness, WithNoWitnessTheFlowsOfADeadOrRestartedRelayAreWaitedOut) {
  keep_taps(1);
  for (const bool restarts : {true, false}) {
    if (restarts) {
      restart_relay(kFirstRelay);
    } else {
      silent = {kFirstRelay};
    }
    wipe(1);
    run(1s);
    EXPECT_EQ(taps[1]->housekeeping_counts().ends_darkness, restarts);
    run(kLongestDarkness);
    EXPECT_TRUE(taps[1]->housekeeping_counts().ends_darkness);
    run(kLongLinger - kLongestDarkness - 2s);
    EXPECT_FALSE(taps[1]->ready());
    run(2s);
    EXPECT_TRUE(taps[1]->ready());
  }
}

TEST_F(Readiness, ATapThatStartsFromAnOldDiskWaitsForARelayThatItDoesNotList) {
  keep_taps(1);
  tell(kFirstRelay + 2, {1}, Own{.flow = flow.id, .gate = 9});
  const config::Fleet current = fleet;
  fleet.relays.pop_back();
  taps.clear();
  wipe(1);
  run(2s);
  EXPECT_FALSE(taps[1]->ready());
  EXPECT_FALSE(pass(1, Side::kDecoy, flow.down(0, 100)));
  taps[1]->set_fleet(current);
  run(1s);
  EXPECT_TRUE(taps[1]->ready());
}

TEST_F(Readiness, AWitnessTellsAnEmptyTapTheFlowsOfARelayThatItDoesNotList) {
  tell(kFirstRelay + 2, {1, 2, 3}, Own{.flow = flow.id, .gate = 9});
  fleet.relays.pop_back();
  taps.erase(3);
  wipe(3);
  for (const Instant end = now + 1s; now < end; run(1ms)) {
    ASSERT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
  }
  EXPECT_TRUE(taps[3]->ready());
}

TEST_F(Readiness, AFirstStartOutlastsAStallJustAsOneTapIsReady) {
  taps.clear();
  for (uint16_t i = 0; i < 3; ++i) {
    wipe(1 + i);
    relays[kFirstRelay + i] = std::make_unique<MockRelay>(kFirstRelay + i, fleet.taps);
  }
  run(500ms);
  arrives = [&](uint16_t from, const Endpoint& to, const Bytes&) {
    return !taps[1]->ready() && (from < kFirstRelay || to.address.bytes[15] == 1);
  };
  run(1s);
  ASSERT_TRUE(taps[1]->ready());
  arrives = [](auto&&...) { return false; };
  run(2s);
  arrives = [](auto&&...) { return true; };
  run(2s);
  EXPECT_TRUE(taps[1]->ready() && taps[2]->ready() && taps[3]->ready());
}

TEST_F(Readiness, AFlowOutlivesTheWipeOfEveryNodeAtOnce) {
  keep_taps(1);
  tell(kFirstRelay, {1}, Own{.flow = flow.id, .gate = 9});
  for (uint16_t i = 0; i < 3; ++i) {
    restart_relay(kFirstRelay + i);
  }
  wipe(1);
  run(2 * kRollCall);
  EXPECT_FALSE(pass(1, Side::kDecoy, flow.down(0, 100)));
  run(kLongLinger);
  EXPECT_TRUE(taps[1]->ready());
}

TEST_F(Readiness, AFlowOutlivesTheWipeOfEveryNodeAndDisk) {
  keep_taps(1);
  tell(kFirstRelay, {1}, Own{.flow = flow.id, .gate = 9});
  for (uint16_t i = 0; i < 3; ++i) {
    restart_relay(kFirstRelay + i);
  }
  taps.clear();
  wipe(1);
  run(2 * kRollCall);
  KNOWN_BUG(3, { EXPECT_FALSE(pass(1, Side::kDecoy, flow.down(0, 100))); });
}

TEST_F(Readiness, OneTapsRecordStandsForThoseThatHaveLostTheirs) {
  for (uint16_t i = 0; i < 3; ++i) {
    restart_relay(kFirstRelay + i);
  }
  std::erase_if(taps, [](const auto& tap) { return tap.first != 2; });
  for (const uint16_t id : {1, 2, 3}) {
    wipe(id);
  }
  run(2s);
  EXPECT_FALSE(taps[1]->ready() || taps[2]->ready() || taps[3]->ready());
}

TEST_F(Readiness, ARelayThatRestartsWhileATapWaitsHasNotSeenAFirstStart) {
  keep_taps(1);
  silent = {kFirstRelay + 1};
  wipe(1);
  run(kLongLinger - 5s);
  restart_relay(kFirstRelay);
  run(6s);
  ASSERT_TRUE(taps[1]->ready());
  silent = {};
  wipe(1);
  run(2s);
  EXPECT_FALSE(taps[1]->ready());
}

TEST_F(Readiness, ARelayThatHasMissedATapsNewAddressIsRefused) {
  fleet.taps[2].address = IpAddress::parse("198.19.1.3").value();
  reload_taps();
  run(kRollCall);
  EXPECT_EQ(watch(1), Status::kOutdated);
  reload();
  EXPECT_EQ(watch(1), Status::kOk);
}

TEST_F(Readiness, ATapThatHasMissedADecoyLetsNoFlowOfItBeTakenOver) {
  flow.id.key.decoy = endpoint("198.18.9.10:443");
  EXPECT_EQ(watch(1), Status::kOutdated);
  fleet.decoys[0].addresses.push_back(flow.id.key.decoy.address);
  reload();
  EXPECT_EQ(watch(1), Status::kOk);
}

TEST_F(Readiness, AWipedTapWaitsForTheShardsThatARelayKeepsUntilItRestarts) {
  keep_taps(1);
  taps.clear();
  relays[kFirstRelay] = std::make_unique<MockRelay>(kFirstRelay, fleet.taps, 5, 2);
  restart_relay(kFirstRelay + 1);
  restart_relay(kFirstRelay + 2);
  reload_relays();
  wipe(1);
  run(2s);
  EXPECT_FALSE(taps[1]->ready());
  EXPECT_EQ(taps[1]->housekeeping_counts().awaited, kFirstRelay);
  EXPECT_NE(taps[1]->tables().shared->find_peer({kFirstRelay, 1}), Shared::kNoPeer);
}

TEST_F(Readiness, AWipedTapDoesNotWaitForShardsThatARelayHasYetToStart) {
  fleet.relays[0].shards = 2;
  keep_taps(1);
  wipe(1);
  run(2 * kRollCall);
  EXPECT_TRUE(taps[1]->ready());
}

TEST_F(Readiness, ATapThatHasNotCaughtUpIsNoWitness) {
  tell(kFirstRelay, {2}, Own{.flow = flow.id, .gate = 9});
  silent = {2, kFirstRelay};
  wipe(1);
  wipe(3);
  run(1min);
  EXPECT_FALSE(taps[1]->ready() || taps[3]->ready());
  silent = {kFirstRelay};
  run(1s);
  EXPECT_TRUE(taps[3]->ready());
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(Readiness, AWitnessPassesOnAWatchThatWasStillOnItsWay) {
  tell(kFirstRelay, {3}, Watch{flow.id});
  silent = {kFirstRelay};
  wipe(3);
  // The longest that can pass for kWatchSpread, if each tap's clock is misjudged by half a round
  // trip.
  run(kWatchSpread + kSilence - 1ms);
  tell(kFirstRelay, {1, 2}, Watch{flow.id});
  run(kRollCall);
  EXPECT_TRUE(taps[3]->ready());
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(Readiness, TimeProvesNothingWhileATapAndARelayMayNotKnowOfThisOne) {
  silent = {2, kFirstRelay};
  wipe(1);
  wipe(3);
  run(kLongLinger + 1min);
  EXPECT_FALSE(taps[3]->ready());
}

TEST_F(Readiness, ATapThatIsFarAwayStillTellsAWipedOne) {
  std::multimap<Instant, std::pair<uint16_t, Bytes>> on_the_way;
  arrives = [&](uint16_t from, const Endpoint& to, const Bytes& datagram) {
    const uint16_t id = to.address.bytes[15];
    const bool is_far = from + id == 1 + 3 && from != id;
    if (is_far) {
      on_the_way.emplace(now + 100ms, std::pair(id, datagram));
    }
    return !is_far;
  };
  wipe(3);
  for (const Instant end = now + 2s; now < end; run(1ms)) {
    while (!on_the_way.empty() && on_the_way.begin()->first <= now) {
      const auto [id, datagram] = on_the_way.extract(on_the_way.begin()).mapped();
      taps[id]->handle_datagram(datagram, now);
    }
    // The witness has to be the far one.
    silent = {2};
  }
  EXPECT_TRUE(taps[3]->ready());
}

TEST_F(Readiness, AWipedTapIsSentOnlyTheFlowsThatItCanCarry) {
  fleet.taps[2].clients = others_;
  reload();
  tell(kFirstRelay, {1, 2}, Own{.flow = flow.id, .gate = 9});
  wipe(3);
  run(2s);
  EXPECT_TRUE(taps[3]->ready());
  EXPECT_EQ(taps[3]->housekeeping_counts().owned, 0);
  EXPECT_EQ(taps[2]->housekeeping_counts().owned, 1);
}

TEST_F(Readiness, ATapThatRestartsAmongFullTablesTakesEveryFlow) {
  for (config::Tap& tap : fleet.taps) {
    tap.max_flows = 100;
    wipe(tap.id);
  }
  run(2 * kRollCall);
  std::vector<FlowId> owned;
  for (int i = 0; i < 2000; ++i) {
    if (watch(1) == Status::kOk) {
      tell(kFirstRelay, {1}, Own{.flow = flow.id, .gate = 9});
      owned.push_back(flow.id);
    }
  }
  ASSERT_EQ(owned.size(), 8 * Bucket::kWays);
  wipe(3);
  run(2 * kRollCall);
  EXPECT_TRUE(taps[3]->ready());
  ++flow.id.key.client.port;
  EXPECT_TRUE(pass(3, Side::kDecoy, flow.down(0, 100)));
  for (const FlowId& id : owned) {
    flow.id = id;
    ASSERT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
  }
}

}  // namespace
}  // namespace refract::tap::test
