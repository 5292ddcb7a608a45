// What a shard tells each tap of its load while it does not hear them all.

#include <gtest/gtest.h>

#include "relay/rig.hpp"
#include "wire/backplane/load.hpp"

namespace refract::relay {
namespace {

using backplane::Load;

// Taps 2 and 3 are one route group, and tap 1 is another.
config::Fleet two_groups() {
  config::Fleet fleet = small_fleet();
  for (config::Tap& tap : fleet.taps) {
    tap.clients = {Prefix::parse(tap.id == 1 ? "198.18.1.0/24" : "198.18.2.0/24").value()};
  }
  return fleet;
}

TEST(SilentGroup, AShardLooksFullOnlyToTheTapsWhoseClientsItRefuses) {
  for (const bool is_far : {false, true}) {
    Rig rig(two_groups());
    const auto looks_full_to = [&](uint16_t tap) {
      return Load::unpack(rig.last_ping.at(tap).load).step == Load::kSteps;
    };
    if (is_far) {
      rig.pong_delays[3] = 90ms;
    } else {
      rig.silent = {3};
    }
    rig.wait(2s);
    EXPECT_FALSE(looks_full_to(1)) << is_far;
    EXPECT_TRUE(looks_full_to(2)) << is_far;
    rig.silent = {};
    rig.pong_delays = {};
    rig.wait(10s);
    EXPECT_FALSE(looks_full_to(2)) << is_far;
  }
}

TEST(SilentGroup, SoItDoesWhereOnlyShortDatagramsPassThoughItHasNoFlow) {
  Rig rig(two_groups());
  const auto looks_full_to = [&](uint16_t tap) {
    return Load::unpack(rig.last_ping.at(tap).load).step == Load::kSteps;
  };
  rig.narrow = {3};
  rig.wait(1500ms);
  EXPECT_FALSE(looks_full_to(1));
  EXPECT_TRUE(looks_full_to(2));
  EXPECT_EQ(rig.stats().narrow_taps, rig.narrow);
  rig.narrow = {};
  rig.wait(1100ms);
  EXPECT_TRUE(rig.stats().narrow_taps.empty());
  EXPECT_FALSE(looks_full_to(2));
}

}  // namespace
}  // namespace refract::relay
