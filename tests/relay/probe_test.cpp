// Flows that ask for a tunnel of a relay that is gone.

#include <gtest/gtest.h>

#include "relay/conversation.hpp"

namespace refract::relay {
namespace {

class Probes {
 public:
  explicit Probes(const config::Fleet& fleet) : rig(fleet) {}

  bool greets_a_probe() { return takes(77, true); }
  bool takes_a_newcomer() { return takes(0, false); }
  // A flow that the relay follows, and that holds its room for seconds.
  void follow_own_user() {
    Conversation talk(rig, next_ += 2, 1ms);
    talk.offer.tunnel = 77;
    talk.hello();
    talk.answer_watch(Conversation::kGate, true);
  }

  Rig rig;

 private:
  bool takes(uint64_t tunnel, bool home_is_gone) {
    const uint64_t before = rig.stats()[Outcome::kWon];
    Conversation talk(rig, next_ += 2, 1ms);
    talk.offer.tunnel = tunnel;
    talk.home_is_gone = home_is_gone;
    talk.offer_in_time();
    talk.answer_claim(backplane::Status::kOk);
    talk.acknowledge(backplane::Kind::kOwnReply, 1);
    return rig.stats()[Outcome::kWon] > before;
  }

  uint32_t next_ = 0;
};

TEST(Probes, TheirTunnelsKeepNoNewcomerOut) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_tunnels = 2;
  Probes relay(fleet);
  for (int i = 0; i < 3; ++i) {
    ASSERT_TRUE(relay.greets_a_probe());
  }
  EXPECT_TRUE(relay.takes_a_newcomer());
  EXPECT_TRUE(relay.takes_a_newcomer());
  EXPECT_FALSE(relay.takes_a_newcomer());
  EXPECT_TRUE(relay.greets_a_probe());
}

TEST(Probes, ARelayAtItsLimitOfFlowsGreetsAQuarterAsManyMore) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_flows = 16;
  Probes relay(fleet);
  for (int i = 0; i < 17; ++i) {
    relay.follow_own_user();
  }
  ASSERT_EQ(relay.rig.stats().flows, 16);
  for (int i = 0; i < 4; ++i) {
    EXPECT_TRUE(relay.greets_a_probe()) << i;
  }
  EXPECT_FALSE(relay.greets_a_probe());
  EXPECT_EQ(relay.rig.stats().flows, 20);
}

TEST(Probes, TheyTakeNoFlowFromTheRelaysOwnUsers) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_flows = 16;
  Probes relay(fleet);
  for (int i = 0; i < 4; ++i) {
    ASSERT_TRUE(relay.greets_a_probe());
  }
  for (int i = 0; i < 16; ++i) {
    relay.follow_own_user();
  }
  EXPECT_EQ(relay.rig.stats()[Outcome::kFlowLimit], 0);
}

}  // namespace
}  // namespace refract::relay
