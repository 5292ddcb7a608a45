#pragma once

// MPLS labels differ by direction, so a decoy's own frame does not show the way back to it. Any
// client's SYN to that decoy does.

#include "tap/path/next_hops.hpp"

namespace refract::tap {

// Of the frame in scratch, and the same in both directions: the decoy, the two routers, the VLANs.
inline uint64_t hash_of_way(Host& host) {
  const uint8_t* frame = host.scratch.head.bytes.data();
  uint64_t vlans = 0;
#pragma GCC unroll 4
  for (uint32_t at = 12; at < 28 && frame::is_vlan(raw::load_be16(frame + at)); at += 4) {
    vlans = vlans << 12 | (raw::load_be16(frame + at + 2) & 0xfff);
  }
  FlowKey way;
  raw::store(&way, (raw::word(frame, 0) ^ raw::word(frame + 6, 0)) << 16);
  raw::store(&way.client.address.bytes[8], vlans);
  way.decoy.address = host.scratch.layout.flow.key.decoy.address;
  return Hash::of(way, host.shared.hash_seed).value;
}

inline DecoyLink& decoy_link_of(Host& host, uint64_t way) {
  return host.shared.decoy_links[raw::opaque(way >> 32) % Shared::kDecoyLinks];
}

// For a client's SYN to a listed decoy. It writes only what is new, as every processor runs it.
inline void note_decoy_link(Host& host) {
  constexpr uint8_t kTtl = 64;
  auto& link = *reinterpret_cast<LinkHeader*>(&host.scratch.outer);
  read_link_header(host.scratch, link);
  // A label may have its packet's TTL, which the sender chooses.
  bool is_label = false;
#pragma GCC unroll 4
  for (uint32_t at = frame::kEthernetSize; at < LinkHeader::kMaxSize; at += 4) {
    is_label |= raw::load_be16(&link.bytes[at - 2]) == frame::kMplsType;
    link.bytes[at + 3] = is_label ? kTtl : link.bytes[at + 3];
  }
  const uint64_t way = hash_of_way(host);
  DecoyLink& known = decoy_link_of(host, way);
  if (known.way != way ||
      hash_of_link(host.shared, known.link) != hash_of_link(host.shared, link)) {
    raw::assign(known.link, link);
    known.way = way;
  }
}

// Puts the header in the place of the frame's first `size` bytes.
inline bool replace_front(Host& host, uint32_t size, const LinkHeader& link) {
  const uint32_t link_size = link.size;
  return host.move_front(static_cast<int32_t>(size - link_size)) &&
         host.store<LinkHeader::kMaxSize>(0, &link, link_size);
}

// The header that leads back to the sender of the decoy's frame in scratch, or null.
inline const LinkHeader* find_decoy_link(Host& host) {
  const uint64_t way = hash_of_way(host);
  if (const DecoyLink& known = decoy_link_of(host, way); known.way == way) {
    return &known.link;
  }
  // The two directions may have a VLAN each.
  const FlowId& flow = host.scratch.layout.flow;
  const Handshake* syn = find_handshake(host, flow, hash_of(host, flow), Side::kClient);
  return syn != nullptr ? &syn->link : nullptr;
}

}  // namespace refract::tap
