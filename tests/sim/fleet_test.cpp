// A few short runs of the simulator. `./run bench sim` makes many more.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "known_bug.hpp"
#include "sim/world/scenario.hpp"

namespace refract::sim {
namespace {

using enum Fault;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

Scenario brief(std::vector<Fault> faults, Plant plant = Plant::kNone) {
  return {
      .users = 2, .busy = 2500ms, .faults = std::move(faults), .fault_gap = 150ms, .plant = plant};
}

TEST(Fleet, KeepsItsPromisesWhileRelaysFail) {
  Report report = simulate(brief({kKillRelay, kPauseRelay, kCutRelay}));
  EXPECT_THAT(report.violations, IsEmpty());
  EXPECT_GT(report.counts["successions"], 0);
}

TEST(Fleet, KeepsItsPromisesWhileTapsFailAndRoutesMove) {
  Report report = simulate(brief({kKillTap, kPauseTap, kCutTap, kWipeTap, kReroute}));
  EXPECT_THAT(report.violations, IsEmpty());
  EXPECT_GT(report.counts["handoffs"], 20);
}

// Its decoys are 2 to 20 ms from the taps, and no watch is late.
Scenario calm() {
  Scenario scenario = brief({});
  scenario.loss = 0;
  scenario.decoys = 2;
  return scenario;
}

TEST(Fleet, KeepsItsPromisesOnMachinesThatStall) {
  const auto late_watches = [](Report report) {
    return report.counts["relay: refused, watch_late"] +
           report.counts["watches that were given a kept flight"];
  };
  EXPECT_EQ(late_watches(simulate(calm())), 0);
  for (const auto stalls : {&Scenario::tap_stalls, &Scenario::relay_stalls}) {
    Scenario scenario = calm();
    scenario.*stalls = {80ms, 0.5};
    Report report = simulate(scenario);
    EXPECT_THAT(report.violations, IsEmpty());
    EXPECT_GT(report.counts["handoffs"], 0);
    EXPECT_GT(late_watches(report), 0);
  }
}

TEST(Fleet, FollowsFlowsWhoseFlightsPassedDuringAStall) {
  for (const auto stalls : {&Scenario::tap_stalls, &Scenario::relay_stalls}) {
    Scenario scenario = calm();
    scenario.*stalls = {40ms, 0.3};
    Report report = simulate(scenario);
    EXPECT_THAT(report.violations, IsEmpty());
    EXPECT_LT(20 * report.counts["relay: refused, watch_late"], report.counts["handoffs"]);
  }
}

// About one run in three shows it, so the first few seeds do.
TEST(Fleet, ServesEachStreamAtItsFirstTryWhileAllMachinesStallAndAreFarApart) {
  Scenario scenario{.backplane_ms = 8, .tap_stalls = {40ms, 0.3}, .relay_stalls = {40ms, 0.3}};
  uint64_t harmed = 0;
  for (; scenario.seed <= 40 && harmed == 0; ++scenario.seed) {
    Report report = simulate(scenario);
    harmed = report.counts["violation: P4 a stream found no tunnel, with no fault"] +
             report.counts["violation: P2 a stream was dialled twice, with no fault"];
  }
  KNOWN_BUG(6221, { EXPECT_EQ(harmed, 0); });
}

// Without detours, the decoy's answer takes one flow for every eleven that are won.
TEST(Fleet, SeldomLosesToTheDecoysAnswerWhileAllMachinesStall) {
  Scenario scenario{.backplane_ms = 8, .tap_stalls = {40ms, 0.3}, .relay_stalls = {40ms, 0.3}};
  uint64_t lost = 0;
  uint64_t won = 0;
  for (; scenario.seed <= 4; ++scenario.seed) {
    Report report = simulate(scenario);
    lost += report.counts["relay: lost, decoy_answered"];
    won += report.counts["handoffs"];
  }
  EXPECT_LT(20 * lost, won);
}

TEST(Fleet, WinsNoFlowOverABackplaneThatIsLongerThanTheWayToAnyDecoy) {
  Scenario scenario = calm();
  scenario.backplane_ms = 45;
  Report report = simulate(scenario);
  EXPECT_EQ(report.counts["handoffs"], 0);
  EXPECT_GT(report.counts["relay: refused, watch_late"], 0);
}

TEST(Fleet, KeepsItsPromisesWhileTheFleetFileChangesOrOneWayIsLost) {
  for (const Fault fault : {kChangeFleet, kCutPair, kUnplugTap}) {
    Report report = simulate(brief({fault, kReroute}));
    EXPECT_THAT(report.violations, IsEmpty());
    EXPECT_GT(report.counts["handoffs"], 20);
  }
}

// About one such run in seven meets bug 3. That has no fix: no node is left that knows the flow,
// and its client sends nothing that could be answered. The judge names just those flows so.
// Their expected failure is test_no_flow_stalls_that_every_node_has_lost.
TEST(Fleet, KeepsItsPromisesWithOneTap) {
  const auto is_bug_3 = [](const std::string& violation) {
    return violation.find("stalled that every node had lost, and its client only waited") !=
           std::string::npos;
  };
  Scenario scenario = brief({kWipeTap, kPauseRelay, kKillRelay});
  scenario.taps = 1;
  for (; scenario.seed <= 5; ++scenario.seed) {
    Report report = simulate(scenario);
    std::erase_if(report.violations, is_bug_3);
    EXPECT_THAT(report.violations, IsEmpty()) << "seed " << scenario.seed;
    EXPECT_GT(report.counts["handoffs"], 0) << "seed " << scenario.seed;
  }
}

TEST(Fleet, SendsOnlyWhatTheDecoyCouldUnderLoneFaults) {
  for (const Fault fault : {kKillRelay, kWipeTap, kTapPowerLoss, kLongCutTap}) {
    Scenario scenario = brief({fault});
    scenario.lone = true;
    Report report = simulate(scenario);
    EXPECT_THAT(report.violations, IsEmpty());
    EXPECT_GT(report.counts["handoffs"], 20);
  }
}

TEST(Fleet, LosesNoStreamToTheCensor) {
  Report report = simulate(brief({kFreeze, kReset, kAlter}));
  EXPECT_THAT(report.violations, IsEmpty());
  EXPECT_GT(report.counts["streams: whole"], 0);
}

TEST(Fleet, KeepsItsPromisesWhileClocksDriftAndStandStill) {
  for (const Fault fault : {kReroute, kKillRelay, kStopRelay, kLongCutTap}) {
    Scenario scenario = brief({fault});
    scenario.drift = 0.0005;
    scenario.lone = true;
    Report report = simulate(scenario);
    EXPECT_THAT(report.violations, IsEmpty());
    EXPECT_GT(report.counts["handoffs"], 0);
  }
}

TEST(Simulator, RepeatsARunExactly) {
  Scenario scenario = brief({kKillRelay, kWipeTap});
  scenario.quiet = 0s;
  const Report first = simulate(scenario);
  const Report second = simulate(scenario);
  EXPECT_EQ(first.digest, second.digest);
  EXPECT_EQ(first.counts, second.counts);
  ++scenario.seed;
  EXPECT_NE(first.digest, simulate(scenario).digest);
}

TEST(Simulator, FailsARunInWhichATapHoldsPlainFlowsBack) {
  Scenario scenario = brief({}, Plant::kHoldingTap);
  scenario.quiet = 1s;
  const Report report = simulate(scenario);
  EXPECT_THAT(report.violations, Contains(HasSubstr("P3 an ordinary flow got no page")));
  EXPECT_THAT(report.flaws, Contains(HasSubstr("P4 a refused flow got no page")));
}

TEST(Simulator, FindsPlantedBugs) {
  struct Case {
    Plant plant;
    std::vector<Fault> faults;
    const char* violation;
  };
  for (const auto& [plant, faults, violation] : std::vector<Case>{
           {Plant::kLeakyTap, {}, "P1 the decoy was heard"},
           {Plant::kRepeatedUpload, {}, "P2 a stream's bytes"},
           {Plant::kCleanCrash, {kKillRelay}, "P2 the destination saw a cut stream end cleanly"},
           {Plant::kLossyTap, {}, "P3 a tap dropped"}}) {
    Scenario scenario = brief(faults, plant);
    scenario.quiet = 0s;
    // A crash shows its bug only if an upload is under way, so it may take a few runs.
    std::vector<std::string> found;
    for (; found.empty() && scenario.seed <= 20; ++scenario.seed) {
      found = simulate(scenario).violations;
    }
    EXPECT_THAT(found, Contains(HasSubstr(violation)));
  }
}

}  // namespace
}  // namespace refract::sim
