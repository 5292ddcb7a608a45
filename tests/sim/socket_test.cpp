// WebSockets between the real client, taps and relays.

#include <gmock/gmock.h>

#include "sim/world/scenario.hpp"

namespace refract::sim {
namespace {

TEST(Sockets, EndAsTheirScriptsHaveItThoughRelaysDieMeanwhile) {
  uint64_t closes = 0;
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    Report report = simulate({.seed = seed,
                              .users = 2,
                              .decoys = 1,
                              .sockets = true,
                              .faults = {Fault::kKillRelay},
                              .fault_gap = 2s,
                              .lone = true});
    EXPECT_THAT(report.violations, testing::IsEmpty());
    EXPECT_GT(report.counts["bytes: users'"], 0);
    closes += report.counts["ends: successor's close"];
  }
  EXPECT_GT(closes, 0);
}

}  // namespace
}  // namespace refract::sim
