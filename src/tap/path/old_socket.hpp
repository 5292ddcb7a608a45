#pragma once

// How a tap tells the packets of a silenced decoy's socket from those of a later connection on the
// same ports, while the flow's entry lives, after it has expired, and once only a remnant is left.

#include "tap/path/decoy_side.hpp"

namespace refract::tap {

inline bool is_far_from_decoy(uint32_t next_seq, const Layout& layout) {
  constexpr uint32_t kMostAhead = 1 << 20, kMostBehind = 64 << 20;
  return next_seq != 0 && next_seq + kMostAhead - layout.seq > kMostAhead + kMostBehind;
}

// Whether the decoy's packet could be of the entry's connection. Initial sequence numbers move on
// by about 15,000 a millisecond (RFC 6528).
inline bool could_be_of(const Entry& entry, const Layout& layout) {
  if (!layout.has(Layout::kAck)) {
    return !entry.superseded;
  }
  // A replayed SYN opens a connection that only the decoy's own numbers tell from the old one.
  return layout.ack - entry.flow.client_isn <= kMostBeforeHandoff &&
         !is_past_end(entry, layout.ack) &&
         !(entry.superseded && is_far_from_decoy(entry.next_seq, layout));
}

// The old socket has heard nothing since the handoff, so it echoes a time soon after the SYN's. A
// connection that has its sequence numbers because they have wrapped echoes a far later one.
inline bool echoes_old_time(const Scratch& scratch, const Entry& entry) {
  constexpr uint32_t kMostTicks = backplane::kLongestBackoff / 1ms;
  const uint8_t* tcp = frame::at(scratch.head, scratch.layout.transport);
  return entry.syn_timestamp != 0 && has_timestamps(tcp) &&
         raw::load_be32(tcp + 28) - entry.syn_timestamp < kMostTicks;
}

// Whether the packet has both of the numbers of a socket that has heard nothing since the handoff.
inline bool has_old_numbers(const Remnant& flow, const Layout& layout) {
  return (layout.flags & (Layout::kSyn | Layout::kAck)) == Layout::kAck &&
         flow.may_have_heard(layout.ack) && !is_far_from_decoy(flow.next_seq, layout);
}

// The decoy may have missed every RST, and its tries have been lost for any time. If the packet in
// scratch is beyond doubt its old socket's, the expired entry lives again, as a closed one.
inline void revive_for_old_socket(const Scratch& scratch, Entry& entry, Instant now) {
  if (!entry.was_taken() || !has_old_numbers(Remnant::of(entry), scratch.layout) ||
      (now - entry.born >= backplane::kLongLinger && !echoes_old_time(scratch, entry))) {
    return;
  }
  close_owned(entry, raw::peek(entry.state_word));
  entry.emits = false;
  entry.expires = now + backplane::kLinger;
}

// For the decoy's packet in scratch, which has met no entry.
inline bool is_of_remnant(Host& host, Hash hash) {
  const Layout& layout = host.scratch.layout;
  return host.shared.decoys_used.contains(layout.flow.key.decoy) &&
         has_remnant(host, hash,
                     [&](const Remnant& each) { return has_old_numbers(each, layout); });
}

}  // namespace refract::tap
