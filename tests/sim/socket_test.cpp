// WebSockets between the real client, taps and relays.

#include <gmock/gmock.h>

#include "sim/world/scenario.hpp"

namespace refract::sim {
namespace {

TEST(Sockets, EndAsTheirScriptsHaveItThoughRelaysDieMeanwhile) {
  Report report = simulate({.users = 2,
                            .decoys = 1,
                            .sockets = true,
                            .faults = {Fault::kKillRelay},
                            .fault_gap = 2s,
                            .lone = true});
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_GT(report.counts["ends: successor's close"], 0);
  EXPECT_GT(report.counts["bytes: users'"], 0);
}

}  // namespace
}  // namespace refract::sim
