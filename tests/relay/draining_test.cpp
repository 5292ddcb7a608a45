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

TEST(Draining, ARelayWithNoWayOutTakesNoNewUserEither) {
  Rig rig;
  rig.egress.has_unnamed_nat = true;
  rig.wait(2 * backplane::kPingInterval);
  Conversation newcomer(rig, 0);
  newcomer.offer_in_time();
  EXPECT_EQ(rig.stats()[Outcome::kNoWayOut], 1);
}

// Whether a former user's flow is claimed, once another has taken what the relay has.
bool greets_a_former_user(const config::Fleet& fleet) {
  Rig rig(fleet);
  Conversation first(rig, 0);
  first.offer_in_time();
  const auto flow = rig.take<backplane::Claim>().at(0).flow;
  Conversation former(rig, 2);
  former.offer.tunnel = 77;
  former.offer_in_time();
  return std::ranges::any_of(rig.take<backplane::Claim>(),
                             [&](const auto& claim) { return claim.flow != flow; });
}

TEST(Restart, ARelayWithNoTunnelToSpareGreetsItsFormerUsers) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_tunnels = 1;
  EXPECT_TRUE(greets_a_former_user(fleet));
}

TEST(Restart, ARelayWithNoFlowToSpareGreetsItsFormerUsers) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_flows = 2;
  EXPECT_TRUE(greets_a_former_user(fleet));
}

TEST(Restart, ATunnelThatOnlyGreetsGoesLongBeforeAnUnusedOne) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_tunnels = 1;
  Rig rig(fleet);
  for (const uint32_t number : {0, 2}) {
    Conversation talk(rig, number);
    talk.offer.tunnel = number;
    talk.offer_in_time();
    talk.answer_claim(backplane::Status::kOk);
    talk.acknowledge(backplane::Kind::kOwnReply, 1);
    talk.from_client({}, tcp::kRst);
  }
  ASSERT_EQ(rig.stats().tunnels, 2);
  rig.wait(11s);
  EXPECT_EQ(rig.stats().tunnels, 1);
}

}  // namespace
}  // namespace refract::relay
