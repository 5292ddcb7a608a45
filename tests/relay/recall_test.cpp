#include "relay/speaking/recall.hpp"

#include "relay/session_fixture.hpp"

namespace refract::relay {
namespace {

using RecallTest = SessionTest;

// The dead relay had cut a segment anew, and sent only its middle again.
TEST_F(RecallTest, FindsBytesThoughOneArchivedPieceLiesInsideAnother) {
  const FlowKey key{{address("198.18.0.1"), 40'000}, {address("198.18.4.1"), 443}};
  const Notices notices(context, {key});
  Recall recall(context, notices, {});
  Bytes bytes(100);
  for (const auto& [start, size] : {std::pair{500U, 200}, {0U, 1000}}) {
    ASSERT_EQ(recall.fetch(start, bytes, now), tcp::Recalled::kAwaited);
    const Bytes payload(size, 7);
    const Bytes packet = tcp::to_packet({{.seq = {start}}, key.decoy, key.client, payload});
    recall.handle_reply({.body = packet}, now);
    EXPECT_EQ(recall.fetch(start, bytes, now), tcp::Recalled::kHeld);
    EXPECT_EQ(bytes, Bytes(100, 7));
  }
}

}  // namespace
}  // namespace refract::relay
