// A whole fleet beside a tap that stays silent.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/world/scenario.hpp"
#include "sim/world/timeline.hpp"

namespace refract::sim {
namespace {

using enum Fault;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kPause = "milliseconds from the outage to a handoff";

Scenario beside(Fault outage) {
  return {.users = 2, .leases = Leases::kAll, .busy = kOutageStart + 4s, .outage = outage};
}

// The step at which a relay first speaks on a flow that began after the outage did.
std::optional<size_t> first_word_in_the_outage(const std::vector<Step>& steps) {
  std::map<size_t, Instant> begun;
  for (size_t i = 0; i < steps.size(); ++i) {
    const Instant start = begun.try_emplace(steps[i].flow, steps[i].time).first->second;
    if (start > Timeline::kStart + kOutageStart && steps[i].name.starts_with("Emit")) {
      return i;
    }
  }
  return std::nullopt;
}

TEST(Leases, HandoffsGoOnBesideATapThatIsDeadCutOffOrSlow) {
  for (const Fault fault : {kTapPowerLoss, kLongCutTap, kSlowTap}) {
    Report report = simulate(beside(fault));
    EXPECT_THAT(report.violations, IsEmpty());
    EXPECT_GT(report.counts[kPause], 1500);
    EXPECT_LT(report.counts[kPause], 3000);
    EXPECT_EQ(report.counts["streams: failed with their relay"], 0);
    EXPECT_EQ(report.counts["streams: found no tunnel"], 0);
  }
}

TEST(Leases, NoDecoyIsHeardWhenRoutesMoveOntoATapThatIsLeftOut) {
  Scenario scenario = beside(kLongCutTap);
  scenario.faults = {kReroute};
  scenario.fault_gap = 40ms;
  scenario.busy += 4s;
  for (; scenario.seed <= 4; ++scenario.seed) {
    EXPECT_THAT(simulate(scenario).violations, IsEmpty());
  }
}

// The routes move just as a relay first speaks. So the client's ACK crosses the tap that was never
// told of the flow, and reaches the decoy, which must answer it.
TEST(Leases, AFenceSilencesTheDecoyOfAFlowThatWasHandedOffWithoutItsTap) {
  for (Scenario scenario = beside(kLongCutTap); scenario.seed <= 2; ++scenario.seed) {
    SCOPED_TRACE(scenario.seed);
    // A tap that still hears would learn of the flow.
    scenario.outage_ways = scenario.seed % 2 == 0 ? Ways::kBoth : Ways::kInward;
    scenario.busy = kOutageStart + 9s;
    scenario.script = Script{.route = {{1}, {2}}};
    const auto step = first_word_in_the_outage(simulate(scenario).steps);
    ASSERT_TRUE(step);
    scenario.script->step = *step;
    scenario.script->acts = {{Route{{0}, {0}}}, {Route{{1}, {2}}, 500ms}};
    Report report = simulate(scenario);
    EXPECT_THAT(report.violations, IsEmpty());
    EXPECT_GT(report.counts["leases: refracted flows whose decoy a fence silenced"], 0);
  }
}

TEST(Leases, HoldWhileClocksDriftByATenthButNotByHalf) {
  const auto overlaps = [](double drift) {
    Scenario scenario = beside(kLongCutTap);
    scenario.users = 0;
    scenario.drift = drift;
    std::vector<std::string> found;
    for (; found.empty() && scenario.seed <= 16; ++scenario.seed) {
      found = simulate(scenario).violations;
    }
    return found;
  };
  EXPECT_THAT(overlaps(0.05), IsEmpty());
  EXPECT_THAT(overlaps(0.3), Contains(HasSubstr("P1 a tap had its lease")));
}

TEST(Leases, ATapThatWakesWithAnOldLeaseLearnsOfIt) {
  const Strike stop{.fault = kStopTap, .lasting = 3s};
  Report report = simulate({.users = 1,
                            .leases = Leases::kAll,
                            .busy = 8s,
                            .script = Script{.route = {{1}, {2}}, .acts = {{stop}}}});
  EXPECT_EQ(report.counts["faults: stop-tap"], 1);
  EXPECT_THAT(report.violations, IsEmpty());
}

TEST(Leases, NoTapIsLeftOutThatWasSeenInSeries) {
  Scenario scenario = beside(kLongCutTap);
  scenario.quiet = 0s;
  for (const bool is_seen : {false, true}) {
    const Route first = is_seen ? Route{{0, 1}, {1, 0}} : Route{{0}, {1}};
    scenario.script = Script{.route = first, .acts = {{Route{{1}, {2}}, 1s}}};
    const uint64_t pause = simulate(scenario).counts[kPause];
    EXPECT_EQ(pause > 0 && pause < 3900, !is_seen) << pause;
  }
}

}  // namespace
}  // namespace refract::sim
