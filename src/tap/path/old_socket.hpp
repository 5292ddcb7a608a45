#pragma once

// How a tap tells the packets of a refracted flow's old sockets, the decoy's and the client's, from
// those of a later connection on the same ports: while the flow's entry lives, after it has
// expired, and once only a remnant is left.

#include "tap/path/decoy_side.hpp"

namespace refract::tap {

inline bool is_far_from_decoy(uint32_t next_seq, const Layout& layout) {
  constexpr uint32_t kMostAhead = 1 << 20, kMostBehind = 64 << 20;
  return next_seq != 0 && next_seq + kMostAhead - layout.seq > kMostAhead + kMostBehind;
}

// Whether the decoy's packet in scratch is not of a connection that has the flow's sequence numbers
// because they have wrapped. The old socket last heard its client near the handoff, so it echoes a
// time soon after the SYN's. Without timestamps, only its handshake shows such a connection.
inline bool rules_out_wrap(const Scratch& scratch, const Remnant& flow) {
  constexpr uint32_t kMostTicks = backplane::kLongestBackoff / 1ms;
  const uint8_t* tcp = frame::at(scratch.head, scratch.layout.transport);
  if (!has_timestamps(tcp)) {
    return !flow.reused;
  }
  return flow.syn_timestamp != 0 && raw::load_be32(tcp + 28) - flow.syn_timestamp < kMostTicks;
}

// Whether the packet goes on from the decoy's own numbers on the flow.
inline bool continues_decoy(uint32_t next_seq, const Layout& layout) {
  return (layout.flags & (Layout::kSyn | Layout::kAck)) == Layout::kAck &&
         !is_far_from_decoy(next_seq, layout);
}

// An upload takes the acknowledgement far, but leaves the decoy's own number where it was. In a
// later connection both have moved.
inline bool acknowledges_upload(const Remnant& flow, const Layout& layout) {
  return flow.may_have_read_on(layout.ack) && flow.next_seq != 0 &&
         is_near(layout.seq, flow.next_seq);
}

// Only the gate knows how far the owner has come. A tap that lacks the owner's notice lacks the
// decoy's number too, but knows how much it has let through.
inline bool acknowledges_upload(const Entry& entry, const Layout& layout) {
  const Remnant flow = Remnant::of(entry);
  if (entry.acknowledged != 0 || is_past_end(entry, layout.ack)) {
    return false;
  }
  return entry.next_seq != 0 ? acknowledges_upload(flow, layout)
                             : flow.may_have_read_on(layout.ack) && entry.client.known != 0 &&
                                   !seq_before(entry.client.seq_end, layout.ack);
}

// Whether the decoy's packet in scratch is beyond doubt of the entry's connection.
inline bool is_surely_of(const Scratch& scratch, const Entry& entry, Instant now) {
  const Layout& layout = scratch.layout;
  return continues_decoy(entry.next_seq, layout) &&
         (may_have_heard(entry, layout.ack) || acknowledges_upload(entry, layout)) &&
         (now - entry.born < backplane::kLongLinger || rules_out_wrap(scratch, Remnant::of(entry)));
}

// Whether it could be. An acknowledgement of the flow's first bytes is enough, since initial
// sequence numbers move on by about 15,000 a millisecond (RFC 6528).
inline bool could_be_of(const Scratch& scratch, const Entry& entry, Instant now) {
  constexpr uint32_t kMostBeforeHandoff = 128 << 10;
  const Layout& layout = scratch.layout;
  if (!layout.has(Layout::kAck)) {
    return !entry.superseded;
  }
  if (layout.ack - entry.flow.client_isn > kMostBeforeHandoff) {
    return is_surely_of(scratch, entry, now);
  }
  // A replayed SYN opens a connection that only the decoy's own numbers tell from the old one.
  return !is_past_end(entry, layout.ack) &&
         !(entry.superseded && is_far_from_decoy(entry.next_seq, layout));
}

inline bool is_of_old_socket(const Scratch& scratch, const Entry& entry, Side side, Instant now) {
  return side == Side::kDecoy ? is_surely_of(scratch, entry, now)
                              : is_of_old_client(scratch, entry);
}

// The decoy may have missed every RST, and its tries have been lost for any time. The client's
// computer may have slept, and would draw the decoy's RST. If the packet in scratch is of either
// old socket, the expired entry lives again, as a closed one.
inline void revive_for_old_socket(const Scratch& scratch, Entry& entry, Side side, Instant now) {
  if (entry.was_taken() && side == Side::kClient) {
    note_later_syn(entry, scratch.layout, now);
  }
  if (!entry.was_taken() || !is_of_old_socket(scratch, entry, side, now)) {
    return;
  }
  close_owned(entry, raw::peek(entry.state_word));
  entry.emits = false;
  entry.expires = now + backplane::kLinger;
}

REFRACT_VERIFIED_ONCE uint32_t fits_a_remnant(Context context, uint64_t hash, uint32_t has_entry,
                                              uint32_t entrys_isn) {
  return with_host(context, [&](Host& host) {
    const Layout& layout = host.scratch.layout;
    return has_remnant(host, Hash{hash}, [&](const Remnant& each) {
      return (has_entry == 0 || (!each.reused && each.client_isn != entrys_isn)) &&
             continues_decoy(each.next_seq, layout) &&
             (each.may_have_heard(layout.ack) || acknowledges_upload(each, layout)) &&
             (each.is_needed(host.now()) || rules_out_wrap(host.scratch, each));
    });
  });
}

// For the decoy's packet in scratch. If the ports have an entry, a remnant counts only until the
// decoy has accepted another connection on them.
inline bool is_of_remnant(Host& host, Hash hash, const Entry* entry) {
  return host.shared.has_remnants &&
         host.shared.decoys_used.contains(host.scratch.layout.flow.key.decoy) &&
         fits_a_remnant(host, hash.value, entry != nullptr ? 1 : 0,
                        entry != nullptr ? entry->flow.client_isn : 0) != 0;
}

}  // namespace refract::tap
