// Every fault before every step of a handoff. `refract-sim --sweep NAME --step N --trace FLOW`
// replays one run.

#include "sim/world/sweep.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "known_bug.hpp"

namespace refract::sim {
namespace {

using testing::IsEmpty;

// An open bug, by the judge's name for its evidence, and the only sweeps in which it may show.
struct OpenBug {
  int number = 0;
  std::string_view evidence;
  std::vector<std::string_view> sweeps;
};

constexpr std::string_view kHolderCutOff = "pair_endless_cut_tap0_and_move";
constexpr std::string_view kGateCutOff = "pair_endless_cut_tap1_and_move";
const std::vector<OpenBug> kOpenBugs{
    {407, "no page under held-watch: its tap is cut off", {kHolderCutOff}},
    {14, "no page under held-watch: its claim is open", {kGateCutOff}},
    {336, "no page under held-watch: an earlier flow's", {kHolderCutOff, kGateCutOff}},
    {13,
     "a refused flow was reset, after its grant had died unused",
     {"lone_long_power_tap0", "lone_wipe_tap0"}}};

std::vector<std::string> failures_of(const SweptRun& run) {
  Report report = simulate(run.scenario);
  std::ranges::copy(report.flaws, std::back_inserter(report.violations));
  return report.violations;
}

class Swept : public testing::TestWithParam<size_t> {};

TEST_P(Swept, BreaksNoPromiseAtAnyStep) {
  const Sweep sweep = sweeps()[GetParam()];
  const auto is_known = [&](const std::string& failure) {
    return std::ranges::any_of(kOpenBugs, [&](const OpenBug& bug) {
      return failure.find(bug.evidence) != std::string::npos &&
             std::ranges::count(bug.sweeps, sweep.name) > 0;
    });
  };
  for (const SweptRun& run : runs_of(sweep.scenario)) {
    std::vector<std::string> failures = failures_of(run);
    std::erase_if(failures, is_known);
    EXPECT_THAT(failures, IsEmpty())
        << "step " << run.scenario.script->step << ", " << run.step.name;
  }
}

INSTANTIATE_TEST_SUITE_P(Each, Swept, testing::Range<size_t>(0, sweeps().size()),
                         [](const auto& test) { return sweeps()[test.param].name; });

Scenario scenario_named(std::string_view name) {
  const std::vector<Sweep> all = sweeps();
  return all.at(std::ranges::find(all, name, &Sweep::name) - all.begin()).scenario;
}

// Or nothing.
std::string first_failure_of(const OpenBug& bug) {
  for (const SweptRun& run : runs_of(scenario_named(bug.sweeps[0]))) {
    for (const std::string& failure : failures_of(run)) {
      if (failure.find(bug.evidence) != std::string::npos) {
        return fmt::format("{}: {}", run.step.name, failure);
      }
    }
  }
  return "";
}

class KnownToFail : public testing::TestWithParam<int> {};

TEST_P(KnownToFail, EveryPlainFlowIsLeftToItsDecoy) {
  const OpenBug& bug = *std::ranges::find(kOpenBugs, GetParam(), &OpenBug::number);
  const std::string failure = first_failure_of(bug);
  KNOWN_BUG(bug.number, { EXPECT_EQ(failure, ""); });
}

// Bug 336 also needs the client to take the flow's ports again, so the tap's tests stage it.
INSTANTIATE_TEST_SUITE_P(Bug, KnownToFail, testing::Values(13, 14, 407),
                         testing::PrintToStringParamName());

TEST(Sweep, HasEveryMessageOfAHandoffForAStep) {
  std::vector<std::string> names;
  for (const SweptRun& run : runs_of(scenario_named("split_wipe_tap1"))) {
    names.push_back(run.step.name);
  }
  for (const char* kind :
       {"client's SYN", "decoy's SYN", "Tagged", "Watch ", "WatchReply", "FromDecoy", "Claim ",
        "ClaimReply", "Own ", "OwnReply", "Emit", "Diverted", "Release "}) {
    EXPECT_THAT(names, testing::Contains(testing::StartsWith(kind)));
  }
}

// The link fails just before the first bytes, and the owner dies before it can send them again.
TEST(Staged, ASuccessorLeavesNoGapWhereTheFirstBytesMetADeadLink) {
  Scenario scenario = scenario_named("split_loss");
  scenario.script->acts = {{Strike{Fault::kUnplugTap, 1, 0, 250ms}},
                           {Strike{Fault::kKillRelay, 0, 0, 6s}, 40ms}};
  uint64_t met = 0;
  for (const SweptRun& run : runs_of(scenario)) {
    Report report = simulate(run.scenario);
    EXPECT_THAT(report.flaws, IsEmpty()) << run.step.name;
    met += report.counts["successors that spoke first, since a dead link took the first bytes"];
  }
  EXPECT_GT(met, 0);
}

TEST(Staged, ARelayThatWakesAsItIsDeposedLeavesNoMark) {
  Scenario scenario = scenario_named("split_brief_pause_relay");
  const std::vector<SweptRun> runs = runs_of(scenario);
  scenario = std::ranges::find_if(runs, [](const SweptRun& run) {
               return run.step.name.starts_with("OwnReply");
             })->scenario;
  // Halves its way to the shortest pause that costs it the flow.
  Duration harmless = 0ms;
  Duration fatal = 3s;
  uint64_t refused = 0;
  while (fatal - harmless > 10us) {
    const Duration pause = (harmless + fatal) / 2;
    std::get<Strike>(scenario.script->acts[0].what).lasting = pause;
    Report report = simulate(scenario);
    EXPECT_THAT(report.violations, IsEmpty());
    EXPECT_THAT(report.flaws, IsEmpty());
    EXPECT_GT(report.counts["headers: refracted IPv4 flows"], 0);
    EXPECT_EQ(report.counts["headers: refracted flows that skipped IP IDs"], 0);
    refused += report.counts["packets of deposed relays that came to their gate"];
    (report.counts["successions"] > 0 ? fatal : harmless) = pause;
  }
  EXPECT_GT(refused, 0);
}

// The routes move after a second, so the flow meets the dead link first. It is bug 13.
TEST(Staged, ADeadLinkDoesNotExcuseAFlowThatIsHeldAfterIt) {
  Scenario scenario = scenario_named("split_loss");
  scenario.script->acts = {{Strike{Fault::kTapPowerLoss, 1, 0, 3s}},
                           {Strike{Fault::kKillRelay, 0, 0, 1s}}};
  const std::vector<SweptRun> runs = runs_of(scenario);
  const auto is_claim = [](const SweptRun& run) { return run.step.name.starts_with("Claim "); };
  const std::vector<std::string> failures = failures_of(*std::ranges::find_if(runs, is_claim));
  EXPECT_THAT(failures, testing::Each(testing::HasSubstr("its gate was wiped")));
  KNOWN_BUG(13, { EXPECT_THAT(failures, IsEmpty()); });
}

TEST(Sweep, StrikesAtItsStep) {
  for (const SweptRun& run : runs_of(scenario_named("split_brief_kill_relay"))) {
    if (run.step.name.starts_with("Emit")) {
      Report report = simulate(run.scenario);
      EXPECT_EQ(report.steps.back().name, run.step.name);
      EXPECT_EQ(report.steps.back().time, run.step.time);
      EXPECT_GT(report.counts["successions"], 0);
    }
  }
}

}  // namespace
}  // namespace refract::sim
