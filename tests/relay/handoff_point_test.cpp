// An owner's first packets go on from the decoy's last.

#include "known_bug.hpp"
#include "relay/handoff_fixture.hpp"

namespace refract::relay {
namespace {

struct HandoffPoint : HandoffTest {
  std::vector<tcp::Header> first_packets() {
    talk.from_client(talk.request());
    talk.answer_claim(Status::kOk);
    rig.wait(20ms);
    std::vector<tcp::Header> headers;
    for (const Rig::Sent& sent : rig.take(Kind::kEmit)) {
      const tcp::Segment segment = tcp::parse_segment(sent.body).value();
      headers.emplace_back(segment);
    }
    return headers;
  }
};

// The gate's clock is read anew between two copies, so the later one seems the earlier.
TEST_F(HandoffPoint, TheWindowDoesNotShrinkThoughTheDecoysPacketsSeemOutOfOrder) {
  watch_from({1, 2, 3});
  talk.flight();
  const Bytes model = talk.decoy_packet({});
  tcp::Segment update = tcp::parse_segment(model).value();
  update.window += 5000;
  rig.queued_for = 100us;
  rig.send(Conversation::kGate, Kind::kFromDecoy, tcp::to_packet(update), ++talk.decoy_packets);
  rig.queued_for = {};
  rig.wait(3 * Conversation::kDecoyTrip);
  talk.finished();
  const tcp::Header first = first_packets().at(0);
  EXPECT_GE(first.ack - update.ack + first.window, update.window);
}

// XDP has passed them, so neither the gate nor the owner knows.
TEST_F(HandoffPoint, NoGapShowsIfTheGatesCardDropsTheFirstBytes) {
  watch_from({1, 2, 3});
  talk.handshake();
  const std::vector<tcp::Header> sent = first_packets();
  ASSERT_FALSE(sent.empty());
  KNOWN_BUG(1427, { EXPECT_EQ(sent.back().seq, sent.front().seq); });
}

}  // namespace
}  // namespace refract::relay
