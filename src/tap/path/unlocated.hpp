#pragma once

// Frames in which the parser finds no segment, although their receiver would: fragments, and IPv6
// packets with a long chain of extension headers.

#include "tap/path/handshakes.hpp"

namespace refract::tap {

// Of a TCP header, up to its flags and window.
inline constexpr uint32_t kTcpStart = 16;

inline bool load_head(Host& host, uint32_t offset, uint32_t size) {
  host.scratch.head.size = size;
  return host.load<Head::kSize>(offset, &host.scratch.head.bytes, std::min(size, Head::kSize));
}

REFRACT_VERIFIED_ONCE uint32_t step_over_chain(Context context) {
  constexpr int kMostInAPage = 4096 / 8;
  return with_host(context, [](Host& host) {
    Layout& layout = host.scratch.layout;
    uint8_t* header = host.scratch.outer.data();
#pragma GCC unroll 1
    for (int count = 0; count < kMostInAPage && frame::is_in_chain(raw::peek(layout.protocol));
         ++count) {
      if (!host.load<8>(raw::peek(layout.transport), header, 8) ||
          !frame::step_over(header, layout)) {
        return false;
      }
    }
    return true;
  });
}

// Takes scratch.layout past a chain, which may be as long as the frame. The head was loaded from
// `base`, while `transport` then counts from the frame's start. False for a later fragment.
inline bool find_transport(Host& host, uint32_t base) {
  Layout& layout = host.scratch.layout;
  const uint8_t* ip = frame::at(host.scratch.head, layout.ip);
  if (ip[0] >> 4 != 6) {
    layout.transport += base;
    return !layout.is_later_fragment;
  }
  layout.forget_kind();
  layout.protocol = ip[6];
  layout.transport = base + layout.ip + frame::kIpv6Size;
  return step_over_chain(host) != 0;
}

// Reads the TCP header at layout.transport. Fragments and quotes may end eight bytes into it, and
// it then has no flags.
inline bool read_tcp_start(Host& host, Endpoint& from, Endpoint& to, uint32_t end) {
  Layout& layout = host.scratch.layout;
  uint8_t* tcp = host.scratch.outer.data();
  raw::store(tcp + 8, uint64_t{0});
  if (layout.transport + 8 > end ||
      !host.load<kTcpStart>(layout.transport, tcp,
                            layout.transport + kTcpStart <= end ? kTcpStart : 8)) {
    return false;
  }
  frame::read_tcp_fields(tcp, from, to, layout);
  layout.payload = std::min(layout.payload, layout.end);
  return true;
}

// On an owned flow the decoy has no socket, and its answer to anything but a plain ACK would pass
// for a new connection's.
inline bool would_wake_decoy(Host& host) {
  Layout& layout = host.scratch.layout;
  FlowKey& key = layout.flow.key;
  if (!find_transport(host, 0) || layout.protocol != frame::kTcp ||
      !read_tcp_start(host, key.client, key.decoy, layout.end) ||
      (layout.flags & (Layout::kSyn | Layout::kAck)) == Layout::kAck) {
    return false;
  }
  const Entry* entry = find_entry(host, layout.flow, hash_of(host, layout.flow));
  return entry != nullptr && entry->is_live(host.now()) && entry->state().phase == Phase::kOwned;
}

// A checker makes a client's packet whole and bare, so that the flow's relay gets it too.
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
