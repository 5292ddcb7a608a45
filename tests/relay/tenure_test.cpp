// When a shard vouches to the taps that no live flow is unknown to it.

#include <gtest/gtest.h>

#include "relay/rig.hpp"

namespace refract::relay {
namespace {

TEST(Tenure, BeginsAgainWhenAnotherRelayIsUnlisted) {
  config::Fleet fleet = small_fleet();
  config::Relay other = fleet.relays.front();
  other.name = "other";
  other.id = 99;
  fleet.relays.push_back(other);
  Rig rig(fleet);
  const auto is_whole = [&] { return (rig.last_ping.at(1).memory & backplane::Ping::kWhole) != 0; };
  rig.wait(backplane::kLongLinger);
  ASSERT_TRUE(is_whole());
  rig.reload(small_fleet());
  rig.wait(backplane::kLongLinger - 1s);
  EXPECT_FALSE(is_whole());
  rig.wait(2s);
  EXPECT_TRUE(is_whole());
}

}  // namespace
}  // namespace refract::relay
