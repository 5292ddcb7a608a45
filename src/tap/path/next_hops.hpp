#pragma once

// A gate speaks behind the link header of the flow's SYN-ACK, and no more of the decoy's frames
// show it when the next hop, VLAN or label changes. Other connections to the same network do.

#include "tap/path/tables.hpp"

namespace refract::tap {

inline void read_link_header(const Scratch& scratch, LinkHeader& link) {
  raw::copy<sizeof link>(&link, &scratch.head);
  link.ttl = frame::ttl_of(scratch.head, scratch.layout);
  link.size = scratch.layout.ip;
}

inline uint64_t hash_of_link(const Shared& shared, const LinkHeader& link) {
  uint64_t hash = shared.hash_seed;
#pragma GCC unroll 4
  for (uint32_t at = 0; at < sizeof link; at += 8) {
    const uint64_t left = raw::opaque(uint64_t{link.size}) - at;
    const uint64_t mask = left < 8 ? (uint64_t{1} << 8 * left) - 1 : left < sizeof link ? ~0UL : 0;
    hash = (hash ^ (raw::word(&link, at / 8) & mask)) * (shared.hash_seed | 1);
    hash ^= hash >> 32;
  }
  return hash;
}

// Routes go by /24 and /48. The TTL counts too, since MPLS labels carry it.
inline uint64_t hash_of_network(const Host& host, const Endpoint& client, uint8_t ttl) {
  const uint64_t v6 = raw::word(&client, 0) << 16;
  FlowKey network;
  raw::store(&network, v6 != 0 ? v6 : raw::word(&client, 1) << 8);
  network.decoy.port = ttl;
  return Hash::of(network, host.shared.hash_seed).value;
}

inline NextHop& next_hop_of(Host& host, uint64_t network) {
  return host.shared.next_hops[raw::opaque(network >> 32) % Shared::kNextHops];
}

// For any server's SYN-ACK. It writes only now and then, as every processor runs it.
inline void note_next_hop(Host& host) {
  constexpr Duration kInUse = 1s;
  auto& link = *reinterpret_cast<LinkHeader*>(&host.scratch.outer);
  read_link_header(host.scratch, link);
  const uint64_t hash = hash_of_link(host.shared, link);
  const Instant now = host.now();
  if (!host.shared.link_headers.has(hash, now + kInUse / 2)) {
    host.shared.link_headers.keep(hash, now + kInUse);
  }
  const uint64_t network = hash_of_network(host, host.scratch.layout.flow.key.client, link.ttl);
  if (NextHop& hop = next_hop_of(host, network); hop.wanted == network) {
    raw::assign(hop.link, link);
    hop.known = network;
    hop.seen = now;
  }
}

// Whether it ends in an MPLS label, and not in the type of IPv4 or IPv6. The last label has a bit
// set which neither type has.
inline bool has_labels(const LinkHeader& link) {
  const uint64_t at = raw::opaque(uint64_t{link.size} - 2);
  return at < LinkHeader::kMaxSize && (link.bytes[at] & 1) != 0;
}

// Asks for the header of the next SYN-ACK to the flow's network, and returns that network.
inline uint64_t want_next_hop(Host& host, const Entry& entry) {
  const uint8_t ttl = entry.gate == host.shared.self.id.node ? entry.link.ttl : entry.path.ttl;
  const uint64_t network = hash_of_network(host, entry.flow.key.client, ttl);
  next_hop_of(host, network).wanted = network;
  return network;
}

// For a flow whose client may not hear this tap. A header that is still in use stays, or a loss
// would move the flow to another of two equal ways. Returns whether SYN-ACKs vouch for the result.
inline bool renew_link(Host& host, Entry& entry, Instant now) {
  const uint64_t network = want_next_hop(host, entry);
  if (host.shared.link_headers.has(hash_of_link(host.shared, entry.link), now)) {
    return true;
  }
  const NextHop& hop = next_hop_of(host, network);
  const bool is_known = hop.known == network && entry.born < hop.seen;
  if (is_known) {
    raw::assign(entry.link, hop.link);
  }
  return is_known;
}

// Whether the owner's packet, in scratch, says nothing new after a pause, as at either end's
// timeout.
inline bool tries_again(const Entry& entry, const Layout& layout, Instant now) {
  constexpr Duration kLeastTimeout = 150ms;
  return now - entry.last.time > kLeastTimeout && layout.ack == entry.acknowledged &&
         !seq_before(entry.next_seq, layout.seq_end());
}

inline bool is_link_down(const Shared& shared, Instant now) { return now < shared.link_down_until; }

}  // namespace refract::tap
