#pragma once

// Nearly every packet has no IP options, and timestamps as its only TCP option. All its fields then
// lie at fixed places, and its checksums can be taken in registers. segment.cpp tries these first.

#include "tcp/segment.hpp"

namespace refract::tcp {

// How Linux starts the options of every segment but a SYN: two NOPs, and ten bytes of timestamps.
inline constexpr uint32_t kTimestampsFirst = 0x0101080a;

// False, with no effect, unless the packet is such a one and sound. `into` is a new Segment.
bool parse_usual(ByteView packet, Segment& into);

inline bool is_usual(const Header& header) {
  return header.timestamps && header.sack.count == 0 && !header.mss && !header.window_scale &&
         !header.sack_permitted;
}

constexpr size_t usual_header_size(bool ipv4) { return bare_header_size(ipv4) + 12; }

// As write_headers(), given the sum of the payload's words.
void write_usual(const Header& header, const Endpoint& from, const Endpoint& to,
                 uint64_t payload_sum, MutableBytes packet);

}  // namespace refract::tcp
