#include <gtest/gtest.h>

#include "known_bug.hpp"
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

TEST(Restart, ARelayThatIsFullAgainGreetsItsFormerUsers) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_tunnels = 1;
  Rig rig(fleet);
  Conversation first(rig, 0);
  first.offer_in_time();
  ASSERT_EQ(rig.take<backplane::Claim>().size(), 1);

  Conversation former(rig, 2);
  former.offer.tunnel = 77;
  former.offer_in_time();
  KNOWN_BUG(122, { EXPECT_EQ(rig.stats()[Outcome::kTunnelLimit], 0); });
}

}  // namespace
}  // namespace refract::relay
