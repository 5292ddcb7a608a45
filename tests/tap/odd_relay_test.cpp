// What a tap makes of a relay that does not hear it, and of the few that outlive a large one.

#include "tap/fleet_fixture.hpp"
#include "tap/relay_choice.hpp"
#include "wire/absence.hpp"

namespace refract::tap::test {
namespace {

class OddRelay : public Fleet {
 protected:
  // These two are dead whenever they are silent, or are behind a firewall that says so.
  OddRelay() { refusing = {kFirstRelay, 12}; }

  Shared& shared(uint16_t tap) { return *taps[tap]->tables().shared; }

  // The relay that gets a tagged flow, or 0.
  uint16_t taker(crypto::Home home = {}) {
    say_hello(tag(home));
    run(1ms);
    const Received tagged = received(Kind::kTagged);
    return tagged.empty() ? 0 : tagged[0].header.to.node;
  }
};

TEST_F(OddRelay, ADeafOneGetsNoNewTunnelThoughItIsTheIdlest) {
  loads[12] = loads[13] = 200;
  deaf = kFirstRelay;
  run(kSilence + 2 * kPingInterval);
  for (int i = 0; i < 20; ++i) {
    EXPECT_NE(choose_relay(shared(1), random.u64(), now)->id.node, deaf);
  }
}

TEST_F(OddRelay, ADeafOneLosesItsFlowsAndKeepsItsTunnels) {
  refusing = {};
  hand_off();
  deaf = kFirstRelay;
  run(2 * kSilence + kOwnerSilence);
  EXPECT_THAT(received(Kind::kOrphan), testing::Not(IsEmpty()));
  run(3 * kRelayGone);
  EXPECT_EQ(taker({kFirstRelay}), 0);
}

TEST_F(OddRelay, AGoneOnesProbesGoToAFullOneIfNoneHasRoom) {
  silent = {kFirstRelay};
  full = {12};
  run(kRelayGone + 2 * kSilence);
  for (int i = 0; i < 10; ++i) {
    EXPECT_EQ(taker({kFirstRelay}), 13);
  }
  full = {12, 13};
  run(2 * kPingInterval);
  EXPECT_THAT(taker({kFirstRelay}), testing::AnyOf(12, 13));
  EXPECT_EQ(taker(), 0);
}

TEST_F(OddRelay, OneThatHearsAgainSaysSoBeforeItsTurn) {
  enlarge_fleet();
  deaf = kFirstRelay;
  run(2 * relays[deaf]->port.turn());
  deaf = 0;
  while (!relays[kFirstRelay]->port.find(1)->is_live(now)) {
    run(1ms);
  }
  run(kPingInterval);
  EXPECT_EQ(taker({kFirstRelay}), kFirstRelay);
}

TEST_F(OddRelay, ShortStallsOfTheOthersHideNoDeath) {
  for (int stall = 0; stall < 3; ++stall) {
    silent = {kFirstRelay};
    run(1s);
    EXPECT_EQ(taker({kFirstRelay}), 0);
    silent = {11, 12, 13};
    run(70ms);
  }
  silent = {kFirstRelay};
  run(400ms);
  EXPECT_THAT(taker({kFirstRelay}), testing::AnyOf(12, 13));
}

TEST_F(OddRelay, OneThatCameBackWhileTheTapHeardNobodyHasTimeToSaySo) {
  silent = {kFirstRelay};
  run(kLongestAbsence);
  silent = {11, 12, 13};
  run(1s);
  silent = {kFirstRelay};
  run(900ms);
  EXPECT_EQ(taker({kFirstRelay}), 0);
}

TEST_F(OddRelay, OneIsNotGoneWhileATapWithNoDaemonHearsIt) {
  taps.erase(3);
  daemonless = 2;
  arrives = [](uint16_t from, const Endpoint& to, const Bytes&) {
    return from != 12 || to.address.bytes[15] != 1;
  };
  run(kRelayGone + 1s);
  EXPECT_EQ(taker({12}), 0);
}

// The first tap does not hear relay 12, and its daemon pauses or restarts.
class AbsentDaemon : public OddRelay, public testing::WithParamInterface<bool> {
 protected:
  AbsentDaemon() {
    arrives = [](uint16_t from, const Endpoint& to, const Bytes&) {
      return from != 12 || to.address.bytes[15] != 1;
    };
  }

  void stay_away(Duration span) {
    daemonless = 1;
    run(span);
    daemonless = 0;
    if (GetParam()) {
      taps[1]->kill_daemon();
      taps[1]->start_daemon(now);
    }
  }

  bool gives_up_within(Duration span) {
    for (const Instant end = now + span; now < end; run(5ms)) {
      if (taker({12}) != 0) {
        return true;
      }
    }
    return false;
  }
};

TEST_P(AbsentDaemon, AsksTheOtherTapsBeforeItGivesARelayUp) {
  stay_away(kRelayGone + 1s);
  EXPECT_FALSE(gives_up_within(1s));
}

TEST_P(AbsentDaemon, LearnsThatARelayCameBackMeanwhile) {
  for (const Duration away : {300ms, 400ms, 1500ms}) {
    silent = {12};
    run(kLongestAbsence);
    silent = {};
    stay_away(away);
    EXPECT_FALSE(gives_up_within(1s)) << away / 1ms;
  }
}

TEST_P(AbsentDaemon, AsksSoonAfterAShortAbsence) {
  for (Duration before = 0ms; before < 250ms; before += 25ms) {
    silent = {12};
    run(kLongestAbsence);
    silent = {};
    run(before);
    stay_away(120ms);
    EXPECT_FALSE(gives_up_within(500ms)) << before / 1ms;
  }
}

TEST_P(AbsentDaemon, StillGivesADeadRelayUpSoon) {
  silent = {12};
  stay_away(kRelayGone + 1s);
  EXPECT_TRUE(gives_up_within(700ms));
}

INSTANTIATE_TEST_SUITE_P(Restarts, AbsentDaemon, testing::Bool());

TEST_F(OddRelay, TheLastOneSucceedsMostOfTheFleetsShardsAtOnce) {
  for (const uint16_t id : {14, 15}) {
    config::Relay& listed = fleet.relays.emplace_back(fleet.relays.front());
    listed.id = listed.address.bytes[15] = id;
    relays[id] = std::make_unique<MockRelay>(id, fleet.taps);
  }
  taps[2]->set_fleet(fleet);
  run(kSilence);
  hand_off();
  // A gate misses an owner sooner than the others. Here it misses them all at once.
  silent = {12, 13, 14};
  run(2 * kPingInterval);
  silent.insert(kFirstRelay);
  run(kOwnerSilence + 2 * kPingInterval);
  EXPECT_THAT(received(Kind::kOrphan), testing::Not(IsEmpty()));
}

TEST_F(OddRelay, AFewThatTakeTurnsForManyLeaveNoGap) {
  fleet.relays.front().shards = 64;
  for (auto& [id, tap] : taps) {
    tap->set_fleet(fleet);
  }
  enlarge_fleet();
  run(2 * relays[kFirstRelay]->port.turn());
  hand_off();
  silent = {11, 12};
  run(kOwnerSilence + 2 * kPingInterval);
  EXPECT_THAT(received(Kind::kOrphan), testing::Not(IsEmpty()));
  run(kRelayGone);
  EXPECT_EQ(taker({kFirstRelay}), 13);
}

}  // namespace
}  // namespace refract::tap::test
