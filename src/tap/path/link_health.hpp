#pragma once

// Whether a gate's packets can reach the clients' router. The daemon sees a lost carrier
// (link_watch.hpp). Where the two routers run BFD across the tap, the data path sees any failure
// between it and that router, with or without a daemon.

#include "tap/path/host.hpp"

namespace refract::tap {

// For a frame from the client's side that has no segment. BFD is in RFC 5880 and 5881.
inline void note_bfd(Host& host) {
  constexpr uint16_t kPort = 3784;
  constexpr uint32_t kUdpSize = 8, kSize = 24;
  constexpr uint8_t kAdminDown = 0;
  // A session that is not up may send only once a second.
  constexpr uint64_t kLeastIntervalUs = 1'000'000, kLeastMisses = 3;
  const Layout& layout = host.scratch.layout;
  const uint8_t* udp = frame::at(host.scratch.head, layout.transport);
  // No packet that has passed a router has that TTL.
  if (layout.protocol != frame::kUdp || raw::load_be16(udp + 2) != kPort ||
      layout.transport + kUdpSize + kSize > std::min(host.size(), Head::kSize) ||
      frame::ttl_of(host.scratch.head, layout) != UINT8_MAX) {
    return;
  }
  const uint8_t* bfd = udp + kUdpSize;
  const uint64_t interval_us = std::max<uint64_t>(
      kLeastIntervalUs, std::max(raw::load_be32(bfd + 12), raw::load_be32(bfd + 16)));
  const Duration patience(1000 * interval_us * std::max<uint64_t>(kLeastMisses, bfd[2]));
  host.shared.router_due = bfd[1] >> 6 == kAdminDown ? Instant{} : host.now() + patience;
}

// For a listed decoy's handshake. If routes still use the link, BFD has only been turned off.
inline void note_link_in_use(Shared& shared, Instant now) {
  if (shared.router_due != Instant{} && shared.router_due < now) {
    shared.router_due = Instant{};
  }
}

inline bool is_link_down(const Shared& shared, Instant now) {
  return now < shared.link_down_until ||
         (shared.router_due != Instant{} && shared.router_due < now);
}

}  // namespace refract::tap
