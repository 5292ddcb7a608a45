#pragma once

#include "tcp/rig.hpp"

namespace refract::tcp::test {

inline Segment hostile_segment(Rig& rig, Reader& script, int64_t acked) {
  const auto near = [&](int64_t offset) {
    const int64_t step = (script.u8() ^ 128) - 128;
    return std::max<int64_t>(offset + (step % 4 == 0   ? 0
                                       : step % 4 == 1 ? step
                                                       : step / 8 * 1448),
                             0);
  };
  const int64_t offset = near(std::ssize(rig.host.received));
  const size_t length = script.u8() % 4 * 480;
  Segment segment = rig.segment(true, offset, length, near(acked), rig.host.now);
  const uint8_t oddity = script.u8();
  segment.flags = oddity % 32 == 31 ? script.u8() & ~kUrg : kAck;
  segment.window = oddity % 8 == 7 ? script.u8() % 16 : 2000;
  segment.timestamps->echo = Rig::stamp(rig.host.now) - script.u8();
  if (oddity % 16 == 13) {
    segment.timestamps = {script.u32(), script.u32()};
    segment.window = script.u16();
  }
  for (segment.sack.count = 0; segment.sack.count < oddity >> 6; ++segment.sack.count) {
    const int64_t start = near(acked + 1448);
    segment.sack.blocks.at(segment.sack.count) = {Rig::kDecoyBase + start,
                                                  Rig::kDecoyBase + near(start + 1448)};
  }
  return segment;
}

// Reads `input` as the moves of a client that keeps no rule, and of the server. True if each
// direction still carried only its own bytes in their places, no packet passed the MSS, and the
// end was reported once at most.
inline bool survives_hostile_client(ByteView input, const Habits& habits = {}) {
  Reader script(input);
  Rig rig;
  rig.habits = habits;
  const uint8_t start = script.u8();
  if (start >= 128) {
    rig.mss = script.u16() >> script.u8() % 12;
    rig.scale = script.u8() % 16;
  }
  const size_t largest = Legacy::of(rig.follower()).terms.largest_packet(true);
  Connection& connection = start % 4 == 3 ? rig.succeed(20'000, start % 8 == 7)
                                          : rig.take_over({start % 4 * 2ms, start % 4 * 100us});
  int64_t acked = Rig::kAnswer;
  while (!script.empty()) {
    const uint8_t move = script.u8();
    if (move < 150) {
      const Segment segment = hostile_segment(rig, script, acked);
      acked = std::min<int64_t>(segment.ack - Rig::kDecoyBase, rig.host.filled);
      connection.handle_segment(segment, rig.host.now - (move % 16 == 0 ? script.u8() * 1ms : 0ms));
    } else if (move < 190) {
      connection.write(script.u8() * 100, rig.host.now);
    } else if (move < 253) {
      rig.wait(int64_t{1} * (1 << move % 22) * 1us);
    } else if (move == 253) {
      connection.shutdown(rig.host.now);
    } else if (move == 254) {
      connection.close(rig.host.now);
    } else {
      acked = rig.host.filled;
    }
  }
  connection.close(rig.host.now);
  rig.wait(10s);
  const RecordingHost& host = rig.host;
  return host.received == stream_bytes(0, host.received.size()) && host.ends <= 1 &&
         host.endings.size() <= 1 &&
         std::ranges::all_of(host.sent, [&](const RecordingHost::Sent& sent) {
           return Rig::is_faithful(sent.packet) && sent.packet.size() <= largest;
         });
}

}  // namespace refract::tcp::test
