// A tap that keeps its memory knows every flow that was taken over, since none is without its
// watch. So whatever befalls its peers, it passes every other connection and lets no decoy be
// heard.

#include "tap/fleet_fixture.hpp"

namespace refract::tap::test {
namespace {

class SilentTap : public Fleet {
 protected:
  SilentTap() { hand_off(); }

  void reload(uint16_t but_for = 0) {
    for (auto& [id, tap] : taps) {
      if (id != but_for) {
        tap->set_fleet(fleet);
      }
    }
    for (auto& [id, relay] : relays) {
      relay->list(fleet.taps, fleet);
    }
  }

  void list_more_taps(uint16_t count) {
    for (uint16_t id = 4; id < 4 + count; ++id) {
      config::Tap& added = fleet.taps.emplace_back(config::Tap(fleet.taps[0]));
      added.name = "added" + std::to_string(id);
      added.id = added.address.bytes[15] = id;
    }
  }

  // All that time, routes move onto each tap: the owned flow's, and those of ordinary connections.
  void run_checked(Duration time) {
    for (const Instant end = now + time; now < end; run(10ms)) {
      for (const auto& [id, tap] : taps) {
        ++ordinary_.id.key.client.port;
        ASSERT_TRUE(pass(id, Side::kDecoy, ordinary_.down(5000, 100))) << "tap " << id;
        ASSERT_FALSE(pass(id, Side::kDecoy, flow.down(0, 100))) << "tap " << id;
      }
    }
  }

  void cut_off(uint16_t tap, Duration time) {
    mute = deaf = tap;
    run_checked(time);
  }

  Connection ordinary_ = flow;
};

TEST_F(SilentTap, ReturnsToAFleetWithARelayThatItHasMissed) {
  cut_off(3, 3s);
  fleet.relays.emplace_back(config::Relay(fleet.relays[0])).id = kFirstRelay + 3;
  reload(3);
  cut_off(3, 1s);
  cut_off(0, 3s);
  EXPECT_TRUE(taps[3]->ready());
}

TEST_F(SilentTap, AGroupThatWasOnceLargerOutlivesAnOutageOfTheBackplaneAndAWipe) {
  list_more_taps(6);
  reload();
  run_checked(1s);
  fleet.taps.resize(3);
  reload();
  relays[kFirstRelay + 1] = std::make_unique<MockRelay>(kFirstRelay + 1, fleet.taps, 5);
  const auto before = std::exchange(arrives, [](auto&&...) { return false; });
  run_checked(3s);
  arrives = before;
  run_checked(2s);
  wipe(3);
  run(1s);
  run_checked(1s);
}

TEST_F(SilentTap, MoreTapsAreListedThanRunWhileARelayIsDown) {
  silent = {kFirstRelay + 1};
  list_more_taps(4);
  reload();
  run_checked(3s);
}

TEST_F(SilentTap, NoDaemonRuns) {
  now += 4s;
  run_checked(1ms);
}

TEST_F(SilentTap, ASoundTapIsRemovedBesideIt) {
  cut_off(1, 3s);
  fleet.taps.pop_back();
  taps.erase(3);
  reload(1);
  cut_off(1, 3s);
}

TEST_F(SilentTap, PassesADecoysRefusal) {
  cut_off(3, 3s);
  ++flow.id.key.client.port;
  pass(3, Side::kClient, flow.syn());
  EXPECT_TRUE(pass(3, Side::kDecoy, flow.refusal()));
}

TEST_F(SilentTap, LetsNoDecoyBeHeardAfterItsClockStoodStill) {
  daemonless = 3;
  cut_off(3, 3s);
  ahead[3] = -3s;
  cut_off(3, 1s);
}

TEST_F(SilentTap, LetsNoDecoyBeHeardOnAFlowWithAnEarlierConnectionsNumbers) {
  --flow.id.key.client.port;
  wipe(3);
  ASSERT_TRUE(pass(3, Side::kDecoy, flow.syn_ack()));
  run(kSequenceWrap);
  hand_off();
  cut_off(3, 3s);
}

TEST_F(SilentTap, ARelayWhoseClockStoodStillDisplacesNoLaterFlow) {
  const FlowId earlier{flow.id.key, flow.id.client_isn - 50'000'000};
  run(1s);
  tell(kFirstRelay + 1, {1, 2, 3}, Release{earlier, 1});
  EXPECT_FALSE(pass(1, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(SilentTap, NoStrayOfASlowTapComesLateThoughNoRelayCarriesIt) {
  ++flow.id.key.client.port;
  pass(2, Side::kDecoy, flow.syn_ack());
  tell(kFirstRelay, {1, 2, 3}, Watch{flow.id});
  const Tables& tables = taps[3]->tables();
  const auto is_heard_after = [&](Duration delay) {
    to_client = 0;
    Courier(tables, *this)
        .send(tables.shared->peer(tables.shared->find_peer({2})),
              Header{.kind = Kind::kStray, .time = now - delay}, flow.down(0, 100));
    deliver();
    return to_client > 0;
  };
  ASSERT_TRUE(is_heard_after(0ms));
  EXPECT_FALSE(is_heard_after(250ms));
}

}  // namespace
}  // namespace refract::tap::test
