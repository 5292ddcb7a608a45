// When faults and load have ended, the fleet serves a new user and is as it was at first.

#include <gmock/gmock.h>

#include "sim/world/scenario.hpp"

namespace refract::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

Scenario after(Fault fault, Plant plant = Plant::kNone) {
  return {.users = 2,
          .busy = 2500ms,
          .faults = {fault},
          .fault_gap = 150ms,
          .recovers = true,
          .plant = plant};
}

Report expect_recovery(const Scenario& scenario) {
  Report report = simulate(scenario);
  EXPECT_THAT(report.violations, testing::Not(Contains(HasSubstr("recovery"))));
  EXPECT_EQ(report.counts["recovery: new users served"], 2);
  return report;
}

TEST(Recovery, FollowsFaultsOfEveryKind) {
  Scenario scenario{.users = 2, .fault_gap = 100ms, .recovers = true};
  for (size_t fault = 0; fault < kFaultNames.size(); ++fault) {
    scenario.faults.push_back(static_cast<Fault>(fault));
  }
  EXPECT_GT(expect_recovery(scenario).counts["handoffs"], 0);
}

TEST(Recovery, FollowsAnOverload) {
  for (const Capacity capacity : {Capacity{.backplane_megabits = 16}, {.relay_slowness = 30}}) {
    expect_recovery({.relays = 1,
                     .users = 16,
                     .crowd = Crowd{.gathers = 3s, .chats = true},
                     .capacity = capacity,
                     .recovers = true,
                     .loss = 0});
  }
}

TEST(Recovery, FindsPlantedBugs) {
  EXPECT_THAT(simulate(after(Fault::kPauseRelay, Plant::kLastingRefusal)).violations,
              Contains(HasSubstr("a relay takes no new user")));
  EXPECT_THAT(simulate(after(Fault::kReroute, Plant::kLastingEntry)).violations,
              Contains(HasSubstr("a tap keeps flows")));
}

}  // namespace
}  // namespace refract::sim
