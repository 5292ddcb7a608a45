#include "relay/speaking/ack_inbox.hpp"

#include <gtest/gtest.h>

#include "tcp/segment.hpp"

namespace refract::relay {
namespace {

Bytes packet(std::string_view end, uint8_t flags, uint32_t ack = 0, ByteView payload = {}) {
  const Endpoint both = Endpoint::parse(end).value();
  return tcp::to_packet(
      {{.ack = {ack}, .flags = flags, .timestamps = tcp::Timestamps{}}, both, both, payload});
}

TEST(AckInbox, HoldsOnlyBareAcknowledgementsAndKeepsTheirOrderAndTimes) {
  for (const std::string_view end : {"192.0.2.1:1", "[2001:db8::1]:1"}) {
    AckInbox inbox;
    EXPECT_FALSE(inbox.add(packet(end, tcp::kAck | tcp::kFin), {}));
    EXPECT_FALSE(inbox.add(packet(end, tcp::kRst), {}));
    EXPECT_FALSE(inbox.add(packet(end, tcp::kAck, 0, as_bytes("x")), {}));
    uint32_t held = 0;
    while (held < 1000 && inbox.add(packet(end, tcp::kAck, held), Instant(held * 1us))) {
      ++held;
    }
    EXPECT_GT(held, 10);
    EXPECT_LT(held, 1000);
    uint32_t taken = 0;
    for (int round = 0; round < 2; ++round) {
      inbox.drain([&](ByteView bytes, Instant at) {
        EXPECT_EQ(to_bytes(bytes), packet(end, tcp::kAck, taken));
        EXPECT_EQ(at, Instant(taken++ * 1us));
      });
    }
    EXPECT_EQ(taken, held);
  }
}

}  // namespace
}  // namespace refract::relay
