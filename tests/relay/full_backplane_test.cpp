// A full backplane is full for every shard, so it must not send users from one to another.

#include <gtest/gtest.h>

#include "relay/rig.hpp"
#include "wire/backplane/load.hpp"

namespace refract::relay {
namespace {

using backplane::Load;

TEST(FullBackplane, IsNotTakenForALowMtu) {
  Rig rig;
  rig.is_full = true;
  rig.wait(3s);
  EXPECT_TRUE(rig.stats().narrow_taps.empty());
  EXPECT_EQ(Load::unpack(rig.last_ping.at(1).load).step, 0);

  rig.is_full = false;
  rig.narrow = {1};
  rig.wait(3s);
  EXPECT_EQ(rig.stats().narrow_taps, rig.narrow);
}

TEST(FullBackplane, MakesAShardRationBeforeItHasAFlow) {
  Rig rig;
  rig.is_full = true;
  rig.wait(3s);
  EXPECT_EQ(rig.stats().rationing, 1);
  rig.is_full = false;
  rig.wait(6s);
  EXPECT_EQ(rig.stats().rationing, 0);
}

TEST(FullBackplane, IsNoLagOfTheShards) {
  Rig rig;
  rig.is_full = true;
  rig.wait(2s);
  for (const Instant end = rig.now + 2s; rig.now < end; rig.wait(1ms)) {
    rig.queued_for = 50ms;
    for (const auto& [tap, ping] : rig.last_ping) {
      rig.send(tap, backplane::Kind::kDiverted, Bytes(52));
    }
    rig.queued_for = 0s;
  }
  EXPECT_TRUE(rig.last_ping.at(1).accepting);
}

}  // namespace
}  // namespace refract::relay
