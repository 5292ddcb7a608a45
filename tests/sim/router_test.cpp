// A router that obeys late and restarts.

#include "sim/world/router.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/world/network.hpp"

namespace refract::sim {
namespace {

using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class LateRouter : public testing::Test {
 protected:
  void wait(Duration span) { world.timeline.run_until(world.now() + span); }
  bool is_open(unsigned tap) { return world.network->may_route(0, tap); }

  const Scenario scenario{.relays = 1, .users = 0, .router = {.latest = 400ms}};
  World world{scenario};
  Router& router = *world.router;
  std::vector<bool> answers;
  const Router::Answer note = [this](bool confirmed) { answers.push_back(confirmed); };
};

TEST_F(LateRouter, ConfirmsOnlyWhatItHasDone) {
  router.close(1, [&](bool confirmed) { note(confirmed && !is_open(1)); });
  EXPECT_TRUE(is_open(1));
  wait(500ms);
  EXPECT_THAT(answers, ElementsAre(true));
}

TEST_F(LateRouter, LetsNoOrderOvertakeAnother) {
  for (int round = 0; round < 10; ++round) {
    router.open(1, note);
    router.close(1, note);
    wait(500ms);
    EXPECT_FALSE(is_open(1));
  }
  EXPECT_THAT(answers, Each(true));
}

TEST_F(LateRouter, LosesOrdersUnderWayAtARestartAndKeepsLinksClosed) {
  router.close(1, note);
  router.close(2, note);
  wait(500ms);
  router.open(1, note);
  router.restart(1s);
  router.open(2, note);
  wait(2s);
  EXPECT_THAT(answers, ElementsAre(true, true, false, false));
  EXPECT_TRUE(is_open(0));
  EXPECT_FALSE(is_open(1) || is_open(2));
}

// Each tap in turn is given other clients, for which its link must be closed.
Scenario lending_taps() {
  return {.busy = 12s,
          .faults = {Fault::kChangeFleet},
          .fault_gap = 100ms,
          .router = {.latest = 1s, .restart_gap = 1s}};
}

TEST(Fleet, KeepsItsPromisesWhileTheRouterObeysLateAndRestarts) {
  Report report = simulate(lending_taps());
  EXPECT_THAT(report.violations, IsEmpty());
  EXPECT_GT(report.counts["handoffs"], 20);
  EXPECT_GT(report.counts["router: orders obeyed"], 0);
  EXPECT_GT(report.counts["router: restarts"], 0);
}

TEST(Simulator, FindsARouterThatConfirmsTooSoonOrForgets) {
  for (const Plant plant : {Plant::kHastyRouter, Plant::kForgetfulRouter}) {
    Scenario scenario = lending_taps();
    scenario.plant = plant;
    scenario.quiet = 0s;
    // A handoff must fall into the time in which the link is wrongly open.
    std::vector<std::string> found;
    for (; found.empty() && scenario.seed <= 20; ++scenario.seed) {
      found = simulate(scenario).violations;
    }
    EXPECT_THAT(found, Contains(HasSubstr("P1")));
  }
}

}  // namespace
}  // namespace refract::sim
