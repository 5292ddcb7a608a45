// An outage that the backplane does not share. It leaves ordinary flows alive, and so must ours.

#include <gtest/gtest.h>

#include "relay/conversation.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;

TEST(OneWayOutage, EndsNoFlowOfAGateThatTheRoutesHaveLeft) {
  Rig rig;
  std::deque<Conversation> talks;
  std::vector<Bytes> tries;
  for (uint32_t number = 0; number < 2; ++number) {
    Conversation& talk = talks.emplace_back(rig, number);
    talk.offer_in_time();
    talk.answer_claim(backplane::Status::kOk);
    talk.acknowledge(Kind::kOwnReply, 1);
    rig.wait(20ms);
    tries.push_back(talk.client_packet(tcp::kAck, Bytes{23}));
  }
  const auto try_again = [&] {
    for (const Bytes& packet : tries) {
      rig.send(Conversation::kUpTap, Kind::kDiverted, packet, backplane::kInDoubt);
    }
  };
  rig.idle = {Conversation::kGate};
  for (const Duration backoff : {350ms, 700ms, 1400ms, 2800ms}) {
    try_again();
    rig.wait(backoff);
  }

  // The outage is over, and the first client's next connection goes by the new route.
  Conversation next(rig);
  next.flow.key.client.port = 50'000;
  next.hello();
  next.answer_watch(3, true);
  rig.wait(2800ms);
  ASSERT_FALSE(rig.take(Kind::kEmit).empty());
  try_again();
  rig.wait(200ms);

  EXPECT_FALSE(rig.take(Kind::kEmit).empty());
  for (const backplane::Release& release : rig.take<backplane::Release>()) {
    EXPECT_EQ(release.epoch, 0);
  }
}

}  // namespace
}  // namespace refract::relay
