// A tap that only watches passes a forged SYN to the decoy. So the gate, which resets the decoy
// once it has the owner notice, is told last (rule 8).

#include <gmock/gmock.h>

#include "relay/conversation.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;

struct GateLast : testing::Test {
  void win() {
    talk.offer_in_time();
    talk.answer_claim(backplane::Status::kOk);
  }

  void answer_from(uint16_t tap) {
    rig.send(tap, backplane::OwnReply{{.flow = talk.flow, .epoch = 1}});
  }

  bool tells_gate() {
    return std::ranges::any_of(rig.take(Kind::kOwn), [](const Rig::Sent& sent) {
      return sent.header.to.node == Conversation::kGate;
    });
  }

  Rig rig;
  Conversation talk{rig};
};

TEST_F(GateLast, ItIsToldOnceEveryOtherTapHasAnsweredAndUntilItHas) {
  win();
  answer_from(1);
  rig.wait(300ms);
  EXPECT_FALSE(tells_gate());
  EXPECT_THAT(rig.take(Kind::kEmit), testing::Not(testing::IsEmpty()));
  answer_from(3);
  EXPECT_TRUE(tells_gate());
  rig.wait(20ms);
  EXPECT_TRUE(tells_gate());
  answer_from(Conversation::kGate);
  rig.wait(3s);
  EXPECT_FALSE(tells_gate());
}

TEST_F(GateLast, ASilentTapHoldsItBackOnlyForAWhile) {
  win();
  rig.silent = {3};
  answer_from(1);
  rig.wait(backplane::kDoubtForSyn - 10ms);
  EXPECT_FALSE(tells_gate());
  rig.wait(20ms);
  EXPECT_TRUE(tells_gate());
}

TEST_F(GateLast, AGateInDoubtIsReassuredMeanwhile) {
  win();
  rig.send(Conversation::kGate, Kind::kDiverted, talk.client_packet(tcp::kAck),
           backplane::kInDoubt);
  rig.wait(backplane::kDoubtAnswer);
  EXPECT_TRUE(tells_gate());
}

TEST_F(GateLast, ALoneGateIsToldAtOnce) {
  config::Fleet fleet = small_fleet();
  std::erase_if(fleet.taps, [](const config::Tap& tap) { return tap.id == 3; });
  fleet.taps.front().clients = {Prefix::parse("203.0.113.0/24").value()};
  rig.reload(fleet);
  rig.wait(1s);
  win();
  EXPECT_TRUE(tells_gate());
}

}  // namespace
}  // namespace refract::relay
