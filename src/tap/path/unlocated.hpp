#pragma once

// A client's frames in which the parser finds no segment, although a decoy would: fragments, and
// IPv6 packets with a long chain of extension headers.

#include "tap/path/handshakes.hpp"

namespace refract::tap {

// Reads from the frame, since the chain may be as long as that. False if it does not lead to the
// start of a segment.
inline bool skip_extensions(Host& host) {
  constexpr int kMostInAJumboFrame = 9216 / 8;
  Layout& layout = host.scratch.layout;
  layout.protocol = frame::at(host.scratch.head, layout.ip)[6];
  layout.transport = layout.ip + frame::kIpv6Size;
#pragma GCC unroll 1
  for (int count = 0; count < kMostInAJumboFrame; ++count) {
    const uint8_t type = raw::peek(layout.protocol);
    if (type != frame::kFragment && !frame::is_extension(type)) {
      break;
    }
    ByteArray<4> extension{};
    if (!host.load<4>(raw::peek(layout.transport), &extension, 4) ||
        (type == frame::kFragment && raw::load_be16(&extension[2]) >> 3 != 0)) {
      return false;
    }
    layout.protocol = extension[0];
    layout.transport += type == frame::kFragment ? 8 : 8 + 8 * extension[1];
  }
  return layout.protocol == frame::kTcp;
}

inline bool starts_segment(Host& host) {
  const uint8_t* ip = frame::at(host.scratch.head, host.scratch.layout.ip);
  return ip[0] >> 4 == 4 ? ip[9] == frame::kTcp && (raw::load_be16(ip + 6) & 0x1fff) == 0
                         : skip_extensions(host);
}

// On an owned flow the decoy has no socket, and its answer to anything but a plain ACK would pass
// for a new connection's.
inline bool would_wake_decoy(Host& host) {
  constexpr uint32_t kFlagsAt = 13;
  Layout& layout = host.scratch.layout;
  // Later fragments start at a multiple of eight bytes, so the flags may be missing.
  ByteArray<16> tcp{};
  if (!starts_segment(host) ||
      !host.load<16>(layout.transport, &tcp, layout.transport + 16 <= layout.end ? 16 : 8) ||
      (tcp[kFlagsAt] & (Layout::kSyn | Layout::kAck)) == Layout::kAck) {
    return false;
  }
  frame::read_ports(tcp.data(), layout.flow.key.client, layout.flow.key.decoy);
  const Entry* entry = find_entry(host, layout.flow, hash_of(host, layout.flow));
  return entry != nullptr && entry->is_live(host.now()) && entry->state().phase == Phase::kOwned;
}

// A checker makes the packet whole and bare, so that the flow's relay gets it too.
inline Verdict forward_unlocated(Host& host) {
  Layout& layout = host.scratch.layout;
  if (!layout.is_fragment && !layout.has_extensions) {
    return Verdict::kToDecoy;
  }
  // Only a first fragment has ports, so the addresses alone pick the checker.
  FlowKey& key = layout.flow.key;
  key.client.port = key.decoy.port = DecoyFilter::kAnyPort;
  if (host.shared.decoys.contains(key.decoy)) {
    copy_to_checker(host, hash_of(host, layout.flow), HelloCopy::Part::kFragment);
  }
  return would_wake_decoy(host) ? Verdict::kDrop : Verdict::kToDecoy;
}

}  // namespace refract::tap
