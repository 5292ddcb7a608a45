// What a tap that starts empty waits for when the fleet file changes around its start, or when the
// whole station is new.

#include "known_bug.hpp"
#include "tap/fleet_fixture.hpp"

namespace refract::tap::test {
namespace {

class LoneTap : public Fleet {
 protected:
  LoneTap() {
    fleet.taps.resize(1);
    std::erase_if(taps, [](const auto& tap) { return tap.first > 1; });
    reload();
    tell(kFirstRelay, {1}, Own{.flow = flow.id, .gate = 9});
  }

  void reload() {
    taps[1]->set_fleet(fleet);
    for (auto& [id, relay] : relays) {
      relay->list(fleet.taps, fleet);
    }
    run(2 * kRollCall);
  }

  void unlist_first_relay() {
    fleet.relays.erase(fleet.relays.begin());
    reload();
  }

  bool decoy_is_heard() { return pass(1, Side::kDecoy, flow.down(0, 100)); }
};

TEST_F(LoneTap, TheFlowsOfARelayThatIsUnlistedWhileAwaitedAreWaitedOut) {
  silent = {kFirstRelay};
  wipe(1);
  run(3s);
  unlist_first_relay();
  EXPECT_FALSE(decoy_is_heard());
  EXPECT_TRUE(taps[1]->housekeeping_counts().ends_darkness);
  run(kLongLinger - 5s);
  EXPECT_FALSE(decoy_is_heard());
  run(5s);
  EXPECT_TRUE(taps[1]->ready());
}

TEST_F(LoneTap, SoAreThoseOfOneThatHasRestartedAndIsThenUnlisted) {
  relays[kFirstRelay] = std::make_unique<MockRelay>(kFirstRelay, fleet.taps, random.u64() | 1);
  wipe(1);
  run(3s);
  ASSERT_FALSE(taps[1]->ready());
  unlist_first_relay();
  EXPECT_FALSE(decoy_is_heard());
}

TEST_F(LoneTap, AndThoseOfOneThatIsUnlistedAsTheTapGetsMoreClients) {
  fleet.taps[0].clients = {Prefix::parse("192.0.2.0/24").value()};
  reload();
  ASSERT_TRUE(taps[1]->ready());
  silent = {kFirstRelay};
  fleet.taps[0].clients = {};
  reload();
  unlist_first_relay();
  EXPECT_FALSE(taps[1]->ready());
  run(kLongLinger);
  EXPECT_TRUE(taps[1]->ready());
}

TEST_F(LoneTap, ARelayThatHasToldItsFlowsMayBeUnlisted) {
  silent = {kFirstRelay + 1};
  wipe(1);
  run(1s);
  silent = {kFirstRelay};
  unlist_first_relay();
  EXPECT_TRUE(taps[1]->ready());
}

TEST_F(LoneTap, TheFlowsOfARelayThatWasUnlistedJustBeforeAreWaitedOut) {
  silent = {kFirstRelay};
  unlist_first_relay();
  wipe(1);
  run(1s);
  KNOWN_BUG(175, { EXPECT_FALSE(decoy_is_heard()); });
}

TEST_F(LoneTap, ADecoyThatWasUnlistedJustBeforeIsHeldBack) {
  fleet.decoys.clear();
  reload();
  ASSERT_FALSE(decoy_is_heard());
  wipe(1);
  KNOWN_BUG(175, { EXPECT_FALSE(decoy_is_heard()); });
}

TEST_F(Fleet, AtAStationsFirstStartTheSlowerRouteGroupIsReadyToo) {
  fleet.taps[0].clients = fleet.taps[1].clients = {Prefix::parse("203.0.113.0/24").value()};
  fleet.taps[2].clients = {Prefix::parse("192.0.2.0/24").value()};
  for (auto& [id, relay] : relays) {
    relay = std::make_unique<MockRelay>(id, fleet.taps, random.u64() | 1);
    relay->list(fleet.taps, fleet);
  }
  taps.clear();
  wipe(1);
  wipe(2);
  run(3s);
  ASSERT_TRUE(taps[1]->ready());
  wipe(3);
  run(3s);
  KNOWN_BUG(176, { EXPECT_TRUE(taps[3]->ready()); });
}

}  // namespace
}  // namespace refract::tap::test
