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
