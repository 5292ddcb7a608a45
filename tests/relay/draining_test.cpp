#include <gtest/gtest.h>

#include "relay/conversation.hpp"

namespace refract::relay {
namespace {

// Only a greeting tells a client that its tunnel is gone.
TEST(Draining, ARelayThatHasRestartedGreetsItsFormerUsersAndNoOthers) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].draining = true;
  Rig rig(fleet);
  Conversation former(rig, 0);
  former.offer.tunnel = 77;
  former.offer_in_time();
  EXPECT_EQ(rig.take<backplane::Claim>().size(), 1);

  Conversation newcomer(rig, 2);
  newcomer.offer_in_time();
  EXPECT_EQ(rig.stats()[Outcome::kStopped], 1);
}

}  // namespace
}  // namespace refract::relay
