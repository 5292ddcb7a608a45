// A whole fleet with a warden. Each story ends well, and badly once a safeguard is left out.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "known_bug.hpp"
#include "sim/world/faults.hpp"
#include "sim/world/network.hpp"
#include "sim/world/relay_node.hpp"
#include "sim/world/router.hpp"
#include "sim/world/tap_node.hpp"
#include "sim/world/warden_node.hpp"

namespace refract::sim {
namespace {

using enum Fault;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using Routing = warden::LinkStatus::Routing;

// The first tap is the one that is lost.
struct Stage {
  explicit Stage(Scenario planned) : scenario(std::move(planned)) { wait(2s); }

  static Scenario with(Plant plant = Plant::kNone, unsigned taps = 3) {
    return {.taps = taps,
            .users = 3,
            .wardens = true,
            .busy = 30s,
            .faults = {kReroute},
            .fault_gap = 1h,
            .loss = 0,
            .plant = plant};
  }

  void wait(Duration span) {
    for (const Instant end = world.now() + span; world.now() < end;) {
      world.step(end);
    }
  }
  template <typename Condition>
  bool within(Duration span, Condition holds) {
    for (const Instant end = world.now() + span; world.now() < end && !holds();) {
      wait(10ms);
    }
    return holds();
  }
  bool is_soon(Routing routing, Duration span = 3s, unsigned tap = 0) {
    return within(span, [&] { return warden().hook().routing(tap) == routing; });
  }
  // Of a flow that begins from now on, and whose relay has yet to let go of it.
  bool has_handoff_within(Duration span) {
    return within(span, [this, since = world.now()] {
      return std::ranges::any_of(world.judge.connections(), [&](const Connection& each) {
        return each.started > since && each.grant_used && !each.released;
      });
    });
  }

  void strike(Fault fault, Duration lasting = 1h, unsigned node = 0) {
    world.faults->strike({fault, node, node, lasting, Ways::kBoth}, world.judge.connections()[0]);
  }
  void heal(unsigned tap = 0) { world.taps[tap]->mute_until = world.taps[tap]->deaf_until = {}; }
  // Until the tap has missed a flow.
  void lose_tap() {
    strike(kCutTap);
    EXPECT_TRUE(is_soon(Routing::kClosed));
    wait(200ms);
    EXPECT_TRUE(has_handoff_within(10s));
  }
  void kill_relays() {
    for (const auto& relay : world.relays) {
      relay->kill(100ms);
    }
  }

  WardenNode& warden() { return *world.wardens[0]; }
  uint64_t count(const std::string& name) { return world.report.counts[name]; }

  Scenario scenario;
  World world{scenario};
};

TEST(Warden, HandoffsResumeBesideATapThatIsDeadCutOffOrSlow) {
  for (const Fault fault : {kTapPowerLoss, kLongCutTap, kSlowTap}) {
    Report report = simulate({.wardens = true, .busy = kOutageStart + 5s, .outage = fault});
    EXPECT_THAT(report.violations, IsEmpty());
    EXPECT_LT(report.counts["milliseconds from the outage to a handoff"], 3000);
    EXPECT_GT(report.counts["warden: watches answered"], 0);
  }
}

TEST(Warden, HoldsADeadTapsLinkButDrainsNoTapWithOneWayToTheBackplane) {
  Stage stage(Stage::with());
  stage.world.station.fleet.taps[0].second_way = false;
  stage.warden().reload();
  stage.strike(kCutTap);
  EXPECT_FALSE(stage.is_soon(Routing::kClosed));
  stage.strike(kTapPowerLoss);
  EXPECT_TRUE(stage.is_soon(Routing::kClosed));
}

TEST(Warden, DrainsNoSecondLink) {
  Stage stage(Stage::with());
  stage.lose_tap();
  stage.strike(kCutTap, 1h, 1);
  EXPECT_FALSE(stage.is_soon(Routing::kClosed, 3s, 1));
  EXPECT_FALSE(stage.has_handoff_within(1s));
}

TEST(Warden, ClosesNoLinkWhenTheWholeBackplaneFails) {
  Stage stage(Stage::with());
  for (unsigned tap = 0; tap < 3; ++tap) {
    stage.strike(kCutTap, 4s, tap);
  }
  stage.wait(6s);
  EXPECT_EQ(stage.count("warden: links closed"), 0);
}

TEST(Warden, ClosesNoLinkThatOnlyOneRelayLacks) {
  Stage stage(Stage::with());
  stage.strike(kCutPair);
  EXPECT_FALSE(stage.is_soon(Routing::kClosed));
}

TEST(Warden, WaitsLongerForATapThatFlaps) {
  Stage stage(Stage::with());
  for (const Duration steady : {2s, 4s, 8s}) {
    stage.strike(kCutTap);
    EXPECT_TRUE(stage.is_soon(Routing::kClosed));
    stage.heal();
    EXPECT_FALSE(stage.is_soon(Routing::kOpen, steady));
    EXPECT_TRUE(stage.is_soon(Routing::kOpen, 2s));
  }
}

TEST(Warden, TakesNoDrainForAFlap) {
  Stage stage(Stage::with());
  for (int round = 0; round < 3; ++round) {
    stage.world.station.fleet.taps[0].draining = true;
    stage.warden().reload();
    EXPECT_TRUE(stage.is_soon(Routing::kClosed));
    stage.world.station.fleet.taps[0].draining = false;
    stage.warden().reload();
    EXPECT_TRUE(stage.is_soon(Routing::kOpen, warden::Link::kSteady + 1s));
  }
}

TEST(Warden, OpensALinkBesideADeadOneOnlyOnceItsTapHasCaughtUp) {
  Stage stage(Stage::with());
  stage.strike(kTapPowerLoss, 1h, 1);
  stage.lose_tap();
  stage.heal();
  EXPECT_TRUE(stage.is_soon(Routing::kOpen, 5s));
  EXPECT_TRUE(stage.world.taps[0]->has_caught_up());
}

TEST(Warden, OpensALinkBesideADeadOneEvenIfItsTapCannotCatchUp) {
  Stage stage(Stage::with());
  stage.strike(kTapPowerLoss, 1h, 1);
  stage.lose_tap();
  stage.kill_relays();
  stage.world.backplane->sever(*stage.world.taps[2], *stage.world.taps[0], kNever);
  stage.heal();
  EXPECT_TRUE(stage.is_soon(Routing::kOpen, 6s));
  EXPECT_FALSE(stage.world.taps[0]->has_caught_up());
}

TEST(Warden, HurriesAReturnForWhichItsGroupWaits) {
  Stage stage(Stage::with());
  stage.lose_tap();
  stage.strike(kCutTap, 1h, 1);
  stage.wait(2s);
  stage.heal();
  EXPECT_TRUE(stage.is_soon(Routing::kClosed, warden::Link::kSteady, 1));
}

// What a link carries is what its tap's death loses until the routers notice.
TEST(Warden, LeavesNoMoreTrafficOnALinkThanThereIsWithoutIt) {
  const auto links_in_use = [](bool wardens) {
    Scenario scenario = Stage::with();
    scenario.wardens = wardens;
    Stage stage(scenario);
    stage.strike(kCutTap);
    stage.wait(3s);
    return std::ranges::count_if(
        std::array{0, 1, 2}, [&](unsigned tap) { return stage.world.network->may_route(0, tap); });
  };
  ASSERT_EQ(links_in_use(false), 3);
  KNOWN_BUG(3620, { EXPECT_EQ(links_in_use(true), 3); });
}

TEST(Warden, ADeadFlowDrawsAResetThroughTheLastLinkEvenIfItsTapIsSlow) {
  static constexpr Duration kAnswerUnderWay = 700ms;
  const auto unanswered = [](bool is_slow, uint64_t seed) {
    Scenario scenario = Stage::with(Plant::kNone, 2);
    scenario.seed = seed;
    Stage stage(scenario);
    stage.world.network->reroute_all({{1}, {0}});
    EXPECT_TRUE(stage.has_handoff_within(10s));
    stage.wait(2s);
    stage.strike(kTapPowerLoss);
    const Instant died = stage.world.now();
    if (is_slow) {
      // Directly, since no second fault strikes during an outage.
      stage.world.taps[1]->slow_until = died + 1h;
    }
    stage.wait(12s);
    return std::ranges::count_if(stage.world.judge.connections(), [&](const Connection& each) {
      return each.grant_used && each.last_asked > std::max(each.last_answered, died + 7s) &&
             each.last_asked < stage.world.now() - kAnswerUnderWay;
    });
  };
  // Only a flow with bytes under way at the death asks again.
  const auto of_three_runs = [&](bool is_slow) {
    return unanswered(is_slow, 1) + unanswered(is_slow, 2) + unanswered(is_slow, 3);
  };
  ASSERT_EQ(of_three_runs(false), 0);
  KNOWN_BUG(3621, { EXPECT_EQ(of_three_runs(true), 0); });
}

TEST(Warden, MovesTheRoutesOfATapThatIsDrainedAndResumed) {
  Stage stage(Stage::with());
  stage.strike(kDrainTap, 5s);
  EXPECT_TRUE(stage.is_soon(Routing::kClosed));
  EXPECT_TRUE(stage.has_handoff_within(3s));
  EXPECT_TRUE(stage.is_soon(Routing::kOpen, 10s));
  EXPECT_THAT(stage.world.report.violations, IsEmpty());
}

TEST(Warden, StandsInOnlyWhileItsHookAnswers) {
  Stage stage(Stage::with());
  stage.lose_tap();
  EXPECT_EQ(stage.warden().trouble(), std::nullopt);
  stage.strike(kStallHook, 5s);
  stage.wait(warden::Link::kProofLife);
  const uint64_t answered = stage.count("warden: watches answered");
  EXPECT_FALSE(stage.has_handoff_within(4s));
  EXPECT_EQ(stage.count("warden: watches answered"), answered);
  EXPECT_NE(stage.warden().trouble(), std::nullopt);
  EXPECT_TRUE(stage.has_handoff_within(10s));
  EXPECT_EQ(stage.warden().trouble(), std::nullopt);
}

TEST(Warden, CountsEachTakeBackOnceHoweverBriefOrLong) {
  Stage stage(Stage::with());
  stage.lose_tap();
  stage.warden().hook().take_back_at_once();
  EXPECT_TRUE(stage.is_soon(Routing::kClosed));
  EXPECT_EQ(stage.warden().link(0).take_backs(), 1);
  stage.strike(kTakeBack);
  stage.wait(2s);
  stage.strike(kKillHook, 100ms);
  stage.wait(2s);
  EXPECT_EQ(stage.warden().link(0).take_backs(), 2);
}

// The decoys' packets that clients get, once all routes cross a link that was taken back.
uint64_t heard_after_a_take_back(Duration until_tap_is_reached, Plant plant = Plant::kNone) {
  Scenario scenario = Stage::with(plant);
  scenario.sockets = true;
  Stage stage(scenario);
  stage.lose_tap();
  stage.wait(4s);
  stage.strike(kTakeBack);
  stage.world.timeline.after(until_tap_is_reached, [&] { stage.heal(); });
  EXPECT_TRUE(stage.within(2s, [&] { return stage.world.network->may_route(0, 0); }));
  stage.world.network->reroute_all({{0}, {0}});
  stage.wait(3s);
  EXPECT_THAT(stage.world.report.violations, IsEmpty());
  return stage.count("counted apart: untapped-route, decoys' packets");
}

// An impatient hook is only a moment ahead of a prompt recall, so the tap also comes back later.
TEST(Warden, RecallsATapBeforeItsLinkIsTakenBackByHand) {
  EXPECT_EQ(heard_after_a_take_back(0s), 0);
  EXPECT_EQ(heard_after_a_take_back(500ms), 0);
  EXPECT_GT(heard_after_a_take_back(500ms, Plant::kImpatientHook), 0);
}

TEST(Warden, NoDecoyIsHeardOnTheLinkOfACutOffTapThatIsTakenBackByHand) {
  EXPECT_EQ(heard_after_a_take_back(1h), 0);
}

TEST(Warden, NorOnOneThatIsTakenBackWithoutNotice) {
  const uint64_t heard = heard_after_a_take_back(1h, Plant::kImpatientHook);
  KNOWN_BUG(3962, { EXPECT_EQ(heard, 0); });
}

TEST(Warden, WhenDeadStopsNoHandoffAndTheRelaysVouchForAWitness) {
  Stage stage(Stage::with());
  stage.strike(kKillWarden);
  stage.strike(kKillRelay);
  EXPECT_TRUE(stage.has_handoff_within(5s));
  stage.strike(kWipeTap);
  EXPECT_TRUE(stage.within(1s, [&] { return stage.world.taps[0]->is_ready(); }));
  EXPECT_THAT(stage.world.report.violations, IsEmpty());
}

TEST(Warden, WhenDeadLeavesItsWordWithRelaysThatRestart) {
  Stage stage(Stage::with());
  stage.strike(kKillWarden);
  stage.kill_relays();
  stage.wait(1s);
  stage.strike(kWipeTap);
  EXPECT_TRUE(stage.within(1s, [&] { return stage.world.taps[0]->is_ready(); }));
  EXPECT_THAT(stage.world.report.violations, IsEmpty());
}

TEST(Warden, WhenDeadLeavesAWitnessThoughTheRelaysMachinesReboot) {
  const auto catches_up = [](bool wardens) {
    Scenario scenario = Stage::with();
    scenario.wardens = wardens;
    Stage stage(scenario);
    stage.strike(kKillWarden);
    for (const auto& relay : stage.world.relays) {
      relay->reboot(100ms);
    }
    stage.wait(1s);
    stage.strike(kWipeTap);
    return stage.within(3s, [&] { return stage.world.taps[0]->has_caught_up(); });
  };
  ASSERT_TRUE(catches_up(false));
  KNOWN_BUG(6121, { EXPECT_TRUE(catches_up(true)); });
}

struct Story {
  const char* name;
  Plant plant;
  unsigned taps;
  void (*play)(Stage&);
};

// Nobody can tell the tap of the flows that it has missed.
void tap_returns(Stage& stage) {
  TapNode& tap = *stage.world.taps[0];
  tap.slow_until = stage.world.now() + 4s;
  stage.wait(4s);
  stage.lose_tap();
  stage.kill_relays();
  for (const auto& other : stage.world.taps) {
    stage.world.backplane->sever(*other, tap, kNever);
  }
  stage.heal();
  stage.wait(3s);
}

void router_is_slow(Stage& stage) {
  stage.scenario.router.latest = 10s;
  stage.world.router->order([] {}, [](bool) {});
  stage.strike(kCutTap);
  EXPECT_TRUE(stage.has_handoff_within(40s));
}

void router_restarts(Stage& stage) {
  stage.lose_tap();
  stage.world.router->restart(10ms);
}

void tap_is_lost_again(Stage& stage) {
  stage.lose_tap();
  stage.heal();
  EXPECT_TRUE(stage.is_soon(Routing::kOpen, 5s));
  stage.lose_tap();
  stage.wait(3s);
}

void link_is_taken_back(Stage& stage) {
  stage.lose_tap();
  stage.strike(kTakeBack);
  stage.has_handoff_within(3s);
}

void hook_stalls_and_takes_the_link_back(Stage& stage) {
  stage.lose_tap();
  stage.strike(kStallHook);
  stage.strike(kTakeBack);
  stage.wait(4s);
}

void link_with_another_route_is_mended(Stage& stage) {
  stage.warden().hook().add_other_route(0);
  stage.strike(kCutTap);
  stage.world.taps[0]->unplug(5s);
  stage.wait(7s);
}

// No node but the first tap, which has missed flows, could be the second one's witness.
void gate_is_wiped(Stage& stage) {
  stage.heal();
  stage.world.taps[1]->wipe();
  stage.kill_relays();
  stage.wait(1s);
}

void gate_is_wiped_beside_a_closed_link(Stage& stage) {
  stage.lose_tap();
  gate_is_wiped(stage);
}

void warden_and_relays_die(Stage& stage) {
  stage.lose_tap();
  stage.strike(kKillWarden);
  gate_is_wiped(stage);
}

void warden_restarts(Stage& stage) {
  stage.lose_tap();
  stage.strike(kKillWarden, 10ms);
  stage.wait(100ms);
  gate_is_wiped(stage);
}

void warden_restarts_after_a_taking_back(Stage& stage) {
  stage.lose_tap();
  stage.wait(2s);
  stage.strike(kTakeBack);
  stage.strike(kKillWarden, 10ms);
  stage.wait(200ms);
  gate_is_wiped(stage);
}

void warden_dies(Stage& stage) {
  stage.lose_tap();
  stage.strike(kKillWarden);
  // The owner dies with its gate. The other relays know nothing of its flows.
  const auto& flows = stage.world.judge.connections();
  const auto last = std::ranges::find_if(flows.rbegin(), flows.rend(), &Connection::grant_used);
  for (const auto& relay : stage.world.relays) {
    if (last->keepers.contains(relay.get())) {
      relay->kill(1h);
    }
  }
  stage.world.taps[1]->wipe();
  stage.heal();
  stage.wait(1s);
}

const Story kStories[] = {
    {"Recall", Plant::kNoRecall, 3, tap_returns},
    {"StopFirst", Plant::kEarlyRecall, 3, tap_returns},
    {"Confirmed", Plant::kHastyRouter, 3, router_is_slow},
    {"StaysClosed", Plant::kForgetfulRouter, 3, router_restarts},
    {"InOrder", Plant::kDisorderlyHook, 3, tap_is_lost_again},
    {"EndsAnswers", Plant::kSilentTakeBack, 3, link_is_taken_back},
    {"FreshProof", Plant::kOutdatedHook, 3, hook_stalls_and_takes_the_link_back},
    {"WaitsItOut", Plant::kImpatientHook, 3, hook_stalls_and_takes_the_link_back},
    {"AnyRoute", Plant::kTrustingHook, 3, link_with_another_route_is_mended},
    {"Vouched", Plant::kFalseVouch, 2, gate_is_wiped_beside_a_closed_link},
    {"ReadsRouter", Plant::kForgetfulHook, 2, warden_restarts},
    {"OwnsUp", Plant::kCoyHook, 2, warden_restarts_after_a_taking_back},
    {"RelaysDoubt", Plant::kUntoldRelays, 2, warden_dies},
    {"DoubtIsKept", Plant::kUntoldRelays, 2, warden_and_relays_die},
};

std::ostream& operator<<(std::ostream& out, const Story& story) { return out << story.name; }

class Safeguard : public testing::TestWithParam<Story> {
 protected:
  static std::vector<std::string> violations(Plant plant, uint64_t seed = 1) {
    Scenario scenario = Stage::with(plant, GetParam().taps);
    scenario.seed = seed;
    Stage stage(scenario);
    GetParam().play(stage);
    stage.wait(1s);
    return stage.world.report.violations;
  }
};

TEST_P(Safeguard, KeepsThePromises) { EXPECT_THAT(violations(Plant::kNone), IsEmpty()); }

TEST_P(Safeguard, IsNeeded) {
  // A later connection on its ports may take the place of the flow that was missed.
  std::vector<std::string> found;
  for (uint64_t seed = 1; found.empty() && seed <= 5; ++seed) {
    found = violations(GetParam().plant, seed);
    if (seed > 1) {
      EXPECT_THAT(violations(Plant::kNone, seed), IsEmpty()) << seed;
    }
  }
  EXPECT_THAT(found, Contains(HasSubstr("P1")));
}

INSTANTIATE_TEST_SUITE_P(Warden, Safeguard, testing::ValuesIn(kStories),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace refract::sim
