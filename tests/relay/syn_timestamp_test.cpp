// A tap that has missed a flow's watch learns its SYN's timestamp from any later notice.

#include <gtest/gtest.h>

#include "relay/conversation.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;

void expect_every_tap_is_told(Rig& rig, Kind kind) {
  const auto notices = rig.take(kind);
  EXPECT_GE(notices.size(), 3);
  for (const Rig::Sent& notice : notices) {
    EXPECT_EQ(notice.header.number, 77);
  }
}

TEST(SynTimestamp, IsInTheOwnersNoticesThoughItsGateDoesNotRepeatIt) {
  Rig rig;
  Conversation talk(rig);
  talk.syn_timestamps = {.value = 77};
  talk.offer_in_time();
  talk.answer_claim(backplane::Status::kOk);
  expect_every_tap_is_told(rig, Kind::kOwn);
}

TEST(SynTimestamp, ASuccessorHasItFromTheGate) {
  Rig heir;
  Conversation talk(heir);
  heir.send(Conversation::kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 1, .closed = 1}});
  heir.send(Conversation::kGate, Kind::kClaimReply,
            backplane::bytes_of(backplane::ClaimReply{.flow = talk.flow, .epoch = 2}), 77);
  expect_every_tap_is_told(heir, Kind::kOwn);
  talk.acknowledge(heir, Kind::kOwnReply, 2);
  heir.wait(1s);
  expect_every_tap_is_told(heir, Kind::kRelease);
}

}  // namespace
}  // namespace refract::relay
