// When a relay claims a flow without the watch of a tap that is slow.

#include "relay/handoff_fixture.hpp"

namespace refract::relay {
namespace {

struct LeavingOut : HandoffTest {
  LeavingOut() {
    fleet.taps[2].not_in_series = true;
    fleet.taps[2].lease = config::Lease::kLeavingOut;
    rig.reload(fleet);
    rig.pong_delays[3] = 250ms;
    rig.words = {{1, {3}}, {2, {3}}};
    rig.wait(1s);
  }

  bool claims(Duration before_finished = {}, Duration before_flight = {}) {
    watch_from({1, 2});
    rig.wait(before_flight);
    talk.flight();
    rig.wait(30ms + before_finished);
    talk.finished();
    talk.from_client(talk.request());
    const bool has_claimed = !rig.take<Claim>().empty();
    EXPECT_EQ(rig.stats()[Outcome::kTapSilent],
              has_claimed || !fleet.taps[2].not_in_series ? 0 : 1);
    return has_claimed;
  }

  config::Fleet fleet = small_fleet();
};

TEST_F(LeavingOut, OneSlowTapStopsNoHandoff) { EXPECT_TRUE(claims(300ms)); }

TEST_F(LeavingOut, TakesTheOperatorsStatement) {
  fleet.taps[2].not_in_series = false;
  rig.reload(fleet);
  rig.wait(1s);
  EXPECT_FALSE(claims());
}

TEST_F(LeavingOut, TakesAMajoritysWordUntilTheClaim) {
  rig.words[1] = {};
  rig.wait(backplane::kLapseWord - 300ms);
  EXPECT_FALSE(claims(300ms));
}

TEST_F(LeavingOut, TakesAWordFromBeforeTheFlowBegan) {
  rig.words[1] = {};
  rig.wait(1s);
  rig.words[1] = {3};
  EXPECT_FALSE(claims());
}

TEST_F(LeavingOut, TakesNoWordThatRanOutWhileTheRelaysClockStood) {
  rig.words = {};
  rig.ahead = 1s;
  rig.wait(100ms);
  EXPECT_FALSE(rig.shard().can_do_without(3, rig.now));
}

TEST_F(LeavingOut, NorIfNoPongHasComeSince) {
  rig.silent = {1, 2, 3};
  rig.ahead = 1s;
  ASSERT_TRUE(rig.shard().can_do_without(3, rig.now));
  watch_from({1});
  EXPECT_FALSE(rig.shard().can_do_without(3, rig.now));
}

TEST_F(LeavingOut, IsNotForADecoyThatTheTapMayNotList) {
  talk.all_fence_decoy = false;
  EXPECT_FALSE(claims());
}

TEST_F(LeavingOut, IsNotForAClientThatRepeatedItsSyn) {
  talk.offer.syn_repeated = true;
  EXPECT_FALSE(claims());
}

TEST_F(LeavingOut, IsNotForADecoyThatHadTimeToRepeatItsSynAck) { EXPECT_FALSE(claims(0s, 1s)); }

}  // namespace
}  // namespace refract::relay
