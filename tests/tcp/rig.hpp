#pragma once

#include "tcp/recording_host.hpp"

namespace refract::tcp::test {

// A hand-made handshake and first exchange, ready to be taken over. Both ends' sequence numbers
// are about to wrap.
struct Rig {
  static constexpr Seq kClientBase{0xffff'f000};
  static constexpr Seq kDecoyBase{0xffff'e000};
  static constexpr size_t kHello = 517;
  static constexpr size_t kAnswer = 1200;
  static constexpr Instant kStart{100s};

  explicit Rig(uint64_t seed = 1) : random(seed) { host.now = kStart + 41ms; }

  [[nodiscard]] static uint32_t stamp(Instant at) { return at.time_since_epoch() / 1ms; }

  // The payload is valid until the next call.
  Segment segment(bool from_client, int64_t offset, size_t length, int64_t acked, Instant at) {
    Segment made{{.seq = (from_client ? kClientBase : kDecoyBase) + offset,
                  .ack = (from_client ? kDecoyBase : kClientBase) + acked,
                  .flags = kAck,
                  .window = 500,
                  .timestamps = Timestamps{stamp(at), 0}},
                 from_client ? client : decoy,
                 from_client ? decoy : client};
    made.flow_label = flow_label;
    made.payload = payload = stream_bytes(offset, length);
    return made;
  }

  Segment syn(bool from_client) {
    Segment made = segment(from_client, -1, 0, 0, kStart);
    made.flags = from_client ? kSyn : kSyn | kAck;
    made.window = 65160;
    made.mss = mss;
    made.window_scale = scale;
    made.sack_permitted = true;
    return made;
  }

  // Has seen the hello and the decoy's answer, which is not yet acknowledged.
  Follower follower() {
    Follower made(syn(true), kStart, syn(false), kStart);
    if (habits.probes_mtu) {
      made.expect_mtu_probing();
    }
    Segment hello = segment(true, 0, kHello, 0, kStart + 40ms);
    hello.timestamps->echo = stamp(kStart);
    made.handle_segment(hello, kStart + 40ms);
    Segment answer = segment(false, 0, kAnswer, kHello, kStart + 41ms);
    answer.ip_id = 1000;
    made.handle_segment(answer, kStart + 41ms);
    return made;
  }

  Connection& take_over(const Distance& distance = {}) {
    host.received = stream_bytes(0, kHello);
    host.filled = kAnswer;
    return connection.emplace(follower(), habits, distance, host, random);
  }

  // Succeeds a relay that had sent `sent` bytes and acknowledged the hello.
  Connection& succeed(size_t sent, bool fin_sent = false, uint16_t window = 501) {
    host.received = stream_bytes(0, kHello);
    host.filled = sent;
    const LastHeaders last{kDecoyBase + sent + fin_sent,
                           kClientBase + kHello,
                           {stamp(host.now), stamp(kStart)},
                           window,
                           2000,
                           fin_sent,
                           host.now};
    return connection.emplace(client, decoy, Legacy::of(follower()), last, habits, Distance{}, host,
                              random);
  }

  void wait(Duration span) { host.run(*connection, host.now + span); }

  void send(int64_t offset, size_t length, int64_t acked, uint8_t flags = kAck) {
    Segment made = segment(true, offset, length, acked, host.now);
    made.flags = flags;
    connection->handle_packet(to_packet(made), host.now);
  }

  [[nodiscard]] Segment last_sent() const { return *parse_segment(host.sent.back().packet); }

  // Whether a packet of ours is sound and has the stream's bytes for its place.
  static bool is_faithful(ByteView packet) {
    const auto sent = parse_segment(packet);
    return sent && std::ranges::equal(sent->payload,
                                      stream_bytes(sent->seq - kDecoyBase, sent->payload.size()));
  }

  Endpoint client = *Endpoint::parse("198.18.0.2:40000");
  Endpoint decoy = *Endpoint::parse("198.18.0.1:443");
  // What both SYNs offer.
  uint16_t mss = 1460;
  uint8_t scale = 7;
  uint32_t flow_label = 0;
  Habits habits;
  Bytes payload;
  crypto::Random random;
  RecordingHost host;
  std::optional<Connection> connection;
};

}  // namespace refract::tcp::test
