// A whole fleet beside a tap that stays silent.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/world/scenario.hpp"

namespace refract::sim {
namespace {

using enum Fault;
using testing::IsEmpty;

Scenario beside(Fault outage) { return {.users = 2, .busy = kOutageStart + 4s, .outage = outage}; }

TEST(SilentTap, StreamsWaitForATapThatIsDeadCutOffOrSlow) {
  for (const Fault fault : {kTapPowerLoss, kLongCutTap, kSlowTap}) {
    Report report = simulate(beside(fault));
    EXPECT_THAT(report.violations, IsEmpty());
    EXPECT_GT(report.counts["handoffs"], 0);
    EXPECT_EQ(report.counts["streams: failed with their relay"], 0);
    EXPECT_EQ(report.counts["streams: found no tunnel"], 0);
  }
}

TEST(SilentTap, HandoffsGoOnWithinTwoSecondsOfItsReturn) {
  for (const Fault fault : {kTapPowerLoss, kLongCutTap}) {
    const Scenario scenario{.busy = kOutageStart + 8s, .outage = fault};
    const Duration first =
        1ms * simulate(scenario).counts.at("milliseconds from the outage to a handoff");
    EXPECT_THAT(first, testing::AllOf(testing::Gt(8s), testing::Lt(10s)));
  }
}

TEST(SilentTap, NoPacketIsLostAndNoDecoyHeardWhenRoutesMoveOntoIt) {
  Scenario scenario = beside(kLongCutTap);
  scenario.faults = {kReroute};
  scenario.fault_gap = 40ms;
  scenario.busy += 4s;
  for (; scenario.seed <= 4; ++scenario.seed) {
    EXPECT_THAT(simulate(scenario).violations, IsEmpty());
  }
}

TEST(SilentTap, MayBePausedWithItsClock) {
  const Strike stop{.fault = kStopTap, .lasting = 3s};
  Report report =
      simulate({.users = 1, .busy = 8s, .script = Script{.route = {{1}, {2}}, .acts = {{stop}}}});
  EXPECT_EQ(report.counts["faults: stop-tap"], 1);
  EXPECT_THAT(report.violations, IsEmpty());
}

}  // namespace
}  // namespace refract::sim
