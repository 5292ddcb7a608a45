// What a relay should do and does not yet. Each bug has its file in journal/.

#include <gmock/gmock.h>

#include "known_bug.hpp"
#include "relay/conversation.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;
using backplane::Status;

// The route moved in the handshake, and the SYN-ACK answers a SYN that another tap saw earlier.
TEST(Voice, AnswersNoSoonerThanTheDecoyThoughSynAndSynAckWereNoPair) {
  Rig rig;
  Conversation talk(rig);
  talk.hello();
  talk.syn_ack().time -= 4ms;
  for (const uint16_t tap : {1, 2, 3}) {
    talk.answer_watch(tap, tap == Conversation::kGate);
  }
  talk.handshake();
  talk.from_client(talk.request());
  talk.answer_claim(Status::kOk);
  talk.acknowledge(Kind::kOwnReply, 1);
  rig.wait(Conversation::kDecoyTrip - 1ms);
  const size_t early = rig.take(Kind::kEmit).size();
  rig.wait(20ms);
  ASSERT_GT(early + rig.take(Kind::kEmit).size(), 0);
  KNOWN_BUG(26, { EXPECT_EQ(early, 0); });
}

}  // namespace
}  // namespace refract::relay
