#pragma once

// What a tap does with a client's packet that meets an entry. Messages get lost and owners die, so
// the tap can end a flow by itself: no entry may hang its client, or eat a new connection (rule 9).

#include "tap/path/compose.hpp"
#include "tap/path/next_hops.hpp"
#include "tap/path/owner.hpp"

namespace refract::tap {

// How far a client's number may have moved on by another link.
inline constexpr uint32_t kMostElsewhere = 1 << 26;

inline bool is_near(uint32_t a, uint32_t b) { return a - b + (1U << 18) < 1U << 19; }

inline bool ack_follows(const backplane::ClientProgress& client, const Layout& layout) {
  return !layout.has(Layout::kAck) || layout.ack - client.ack + (1U << 18) < kMostElsewhere;
}

// Whether both of the segment's numbers are near those of the client's last one here. It may have
// acknowledged much more by another link.
inline bool follows(const backplane::ClientProgress& client, const Layout& layout) {
  return client.known != 0 && is_near(layout.seq, client.seq_end) && ack_follows(client, layout);
}

inline bool may_be_in_flight(const Entry& entry, uint32_t seq) {
  constexpr uint32_t kLongestFlight = 16 << 20;
  const uint32_t end = entry.client.seq_end;
  return end - seq < std::min(end - entry.flow.client_isn, kLongestFlight);
}

// Whether the segment tries again from the start of a long flight that this tap has seen.
inline bool repeats_flight(const Entry& entry, const Layout& layout) {
  return entry.client.known != 0 && layout.has(Layout::kAck) &&
         is_near(layout.ack, entry.client.ack) && may_be_in_flight(entry, layout.seq);
}

// Whether this tap has not seen what the client sent before the segment: it has seen nothing, or
// the client has been away and has sent more by another link.
inline bool is_new_here(const backplane::ClientProgress& client, const Layout& layout,
                        Instant now) {
  // In this time Linux's initial numbers move on by far more than belongs() would guess.
  constexpr Duration kLeastAbsence = 1s;
  return client.known == 0 ||
         (client.known != backplane::ClientProgress::kReset &&
          now - client.advanced > kLeastAbsence &&
          layout.seq - client.seq_end - 1 < kMostElsewhere && ack_follows(client, layout));
}

// Whether one of the client's numbers is of a connection that took the ports out of TIME-WAIT.
// Linux starts that just over a window beyond the old one's FIN, whatever the clock.
inline bool is_past_end(const Entry& entry, uint32_t number) {
  return entry.client_end != 0 && seq_before(entry.client_end + UINT16_MAX, number);
}

// Whether a segment is of the entry's connection. A route may bring a flow to this tap at any
// point, and so it may a later connection whose SYN took another link. Both numbers of that one
// have moved on with the clock (RFC 6528), while a transfer moves only one far.
inline bool belongs(const Entry& entry, const Layout& layout, Instant now) {
  constexpr uint32_t kMostUnseen = 4 << 20;
  const bool may_guess =
      entry.state().phase != Phase::kClosed || is_new_here(entry.client, layout, now);
  const bool one_fits = layout.seq - entry.flow.client_isn < kMostUnseen ||
                        (entry.next_seq != 0 && layout.has(Layout::kAck) &&
                         layout.ack - entry.next_seq + kMostUnseen < 2 * kMostUnseen);
  return !layout.has(Layout::kSyn) && !entry.superseded && !is_past_end(entry, layout.seq) &&
         (follows(entry.client, layout) || repeats_flight(entry, layout) ||
          (may_guess && one_fits));
}

// Whether a TCP header's options start as RFC 7323, appendix A, has them.
inline bool has_timestamps(const uint8_t* tcp) {
  constexpr uint32_t kTimestampsFirst = 0x0101080a;
  return tcp[12] >> 4 >= 8 && raw::load_be32(tcp + 20) == kTimestampsFirst;
}

// The timestamp that such a header echoes, in units of 256 ticks: about a quarter of a second.
inline uint16_t echo_of(const uint8_t* tcp) { return raw::load_be32(tcp + 28) >> 8; }

inline void record_client(const Scratch& scratch, Entry& entry, Instant now) {
  const Layout& layout = scratch.layout;
  backplane::ClientProgress& client = entry.client;
  if (layout.has(Layout::kRst) && (client.known == 0 || layout.seq == client.seq_end)) {
    // Or a successor would wait for a client that has gone.
    client.advanced = now;
    client.seq_end = layout.seq;
    client.known = backplane::ClientProgress::kReset;
  }
  if (!layout.has(Layout::kAck) || layout.has(Layout::kSyn | Layout::kRst)) {
    return;
  }
  // A segment far from the last may be a probe. The client's next one then puts this right.
  // A bare ACK may lie behind a FIN that was lost, which must not then pass for a byte.
  const bool advances =
      layout.seq_end() != layout.seq &&
      seq_before(client.seq_end - (layout.has(Layout::kFin) && client.fin == 0), layout.seq_end());
  if (advances && client.known != 0 && seq_before(client.seq_end, layout.seq)) {
    client.run_start = layout.seq;
  }
  if (!follows(client, layout) || advances) {
    client.advanced = now;
    client.seq_end = layout.seq_end();
    client.fin = layout.has(Layout::kFin);
  }
  const uint8_t* tcp = frame::at(scratch.head, layout.transport);
  client.timestamp = has_timestamps(tcp) ? raw::load_be32(tcp + 24) : 0;
  entry.client_echo = echo_of(tcp);
  // Or a successor would answer it sooner than the decoy could have.
  client.advanced = client.ack != layout.ack ? now : client.advanced;
  client.ack = layout.ack;
  client.window = raw::load_be16(tcp + 14);
  client.known = 1;
  entry.will.history.heard = backplane::Stamp::of(now);
}

// A client that tries again, or leaves, may have nobody to answer it. The first bytes that a tap
// sees of it may be its last try but one.
inline bool raises_doubt(const Entry& entry, const Layout& layout, Instant now) {
  return layout.has(Layout::kFin | Layout::kRst) ||
         (layout.payload_size() > 0 && (is_new_here(entry.client, layout, now) ||
                                        !seq_before(entry.client.seq_end, layout.seq_end())));
}

// The censor can forge a SYN, so only the owner's silence shows that a flow is over. A new
// connection waits for far longer than a succession takes, and the old one for longer still.
inline bool is_abandoned(Host& host, Entry& entry, uint16_t owner, Instant now) {
  Shared& shared = host.shared;
  const Layout& layout = host.scratch.layout;
  if (layout.has(Layout::kSyn)) {
    const Peer& peer = shared.peer(owner);
    const Duration doubted = entry.doubt == Instant{} ? 0s : now - entry.doubt;
    // A tap that is catching up may have yet to hear a living owner.
    const Duration unheard = shared.ready ? now - peer.heard - peer.patience : 0s;
    return layout.seq != entry.flow.client_isn &&
           std::max(doubted, unheard) > backplane::kDoubtForSyn;
  }
  // Rule C. Only this tap would know of the client's reset, and after its wipe the flow is plain.
  if (entry.is_tentative() || !shared.ready) {
    return false;
  }
  // A tap that no relay reaches or hears is itself the one that is away, and when it is back the
  // owners need a moment to tell it of their flows.
  return review_owner(shared, entry, now) > backplane::kOrphanLife &&
         now - shared.shards_heard < backplane::kSilence && now > shared.informed_at;
}

inline void close_owned(Entry& entry, uint64_t word) {
  FlowState state = FlowState::of(word);
  state.phase = Phase::kClosed;
  if (FlowState::of(word).phase == Phase::kOwned &&
      raw::swap_if(entry.state_word, word, state.word())) {
    entry.emits = false;
  }
}

inline void close_if_abandoned(Host& host, Entry& entry, Instant now) {
  const uint64_t word = raw::peek(entry.state_word);
  const FlowState state = FlowState::of(word);
  if (state.phase == Phase::kOwned && is_abandoned(host, entry, state.owner, now)) {
    close_owned(entry, word);
  }
}

// Away from the gate, an entry's link header is that of a client's frame, turned round.
inline void note_client_link(Host& host, Entry& entry) {
  raw::copy<sizeof entry.link>(&entry.link, &host.scratch.head);
  reverse_ethernet(entry.link.bytes.data(), host.scratch.head.bytes.data());
  entry.link.size = host.scratch.layout.ip;
}

// For a relay's reset in answer to the client's frame in scratch. Its labels may lead only onward.
inline void note_way_back(Host& host, Entry& entry) {
  if (entry.gate != host.shared.self.id.node) {
    note_client_link(host, entry);
    if (has_labels(entry.link)) {
      want_next_hop(host, entry);
    }
  }
}

inline Verdict divert(Host& host, Entry& entry, Instant now) {
  const Layout& layout = host.scratch.layout;
  host.scratch.counters.add(Count::kDiverted);
  const bool is_ours = belongs(entry, layout, now);
  if (entry.doubt == Instant{} ? !is_ours || raises_doubt(entry, layout, now) : is_ours) {
    entry.doubt = entry.doubt == Instant{} ? now : entry.doubt;
    entry.expires = std::max(entry.expires, now + backplane::kLongestBackoff);
  }
  if (!is_ours && layout.has(Layout::kAck | Layout::kRst) && !layout.has(Layout::kSyn)) {
    // A probe, or a later connection's. The RST or refusal that it may draw is silenced.
    return Verdict::kToDecoyAndBackplane;
  }
  if (is_ours && entry.doubt != Instant{}) {
    note_way_back(host, entry);
  }
  record_client(host.scratch, entry, now);
  return Verdict::kToBackplane;
}

// Whether the client's packet in scratch goes on from the last that this tap saw of the flow. The
// old socket has heard little since. A connection that has its numbers because they have wrapped
// echoes a time that is minutes later, or else has shown its handshake.
inline bool is_of_old_client(const Scratch& scratch, const Entry& entry) {
  constexpr uint16_t kMostUnechoed = 40;  // 10 s
  const Layout& layout = scratch.layout;
  const uint8_t* tcp = frame::at(scratch.head, layout.transport);
  if (layout.is_icmp || entry.has_other_client() ||
      !(follows(entry.client, layout) || repeats_flight(entry, layout)) ||
      (layout.flags & (Layout::kSyn | Layout::kRst | Layout::kAck)) != Layout::kAck ||
      is_past_end(entry, layout.seq)) {
    return false;
  }
  if (entry.client.timestamp == 0) {
    return !has_timestamps(tcp) && (entry.half_open || !entry.reused);
  }
  return has_timestamps(tcp) &&
         static_cast<uint16_t>(echo_of(tcp) - entry.client_echo) < kMostUnechoed;
}

// Whether the first segments behind this SYN could pass for the old client's.
inline bool starts_like_old_client(const Entry& entry, const Layout& syn, Instant now) {
  constexpr Duration kEchoesDiffer = 20s;
  const backplane::ClientProgress& client = entry.client;
  const auto fits = [&](uint32_t seq) {
    return is_near(seq, client.seq_end) || may_be_in_flight(entry, seq);
  };
  return (fits(syn.seq + 1) || fits(syn.seq + UINT16_MAX)) &&
         (client.timestamp == 0 ||
          backplane::Stamp::of(now).since(entry.will.history.heard) < kEchoesDiffer);
}

// For a flow that has ended. Anyone can forge a SYN, and the decoy accepts it, so neither shows
// that the old client has gone. But it ends a TIME-WAIT, from which the owner would still answer.
inline void note_later_syn(Entry& entry, const Layout& layout, Instant now) {
  if (!layout.has(Layout::kSyn)) {
    return;
  }
  const bool is_other = layout.seq != entry.flow.client_isn;
  const bool may_be_in_time_wait = entry.client_end != 0 && entry.is_live(now);
  entry.half_open = entry.client.known != 0 && !entry.has_other_client() && !may_be_in_time_wait &&
                    !(is_other && starts_like_old_client(entry, layout, now));
  entry.superseded |= is_other;
}

// For a half-open entry, and a packet that is of neither old socket. Once the decoy may have a new
// socket, it would not reset the old client, and so no relay may. Its bare ACK shows none: that is
// how a half-open connection answers a second SYN.
inline void note_later_segment(Entry& entry, const Layout& layout, Side side) {
  if ((layout.flags & (Layout::kSyn | Layout::kRst | Layout::kAck)) == Layout::kAck &&
      (side == Side::kClient || layout.seq_end() != layout.seq)) {
    entry.half_open = false;
    entry.superseded = true;
  }
}

// The decoy would answer a straggler with a RST, so the entry stays for as long as more may come. A
// tap can hold no packet back, and so leaves it to a relay to answer at the decoy's time.
inline Verdict divert_straggler(Host& host, Entry& entry, Instant now) {
  const Layout& layout = host.scratch.layout;
  note_later_syn(entry, layout, now);
  if (layout.is_icmp || !(belongs(entry, layout, now) ||
                          (entry.half_open && is_of_old_client(host.scratch, entry)))) {
    return Verdict::kToDecoy;
  }
  if (layout.seq_end() != layout.seq) {
    entry.expires = std::max(entry.expires, now + backplane::kLongestBackoff);
  }
  note_way_back(host, entry);
  host.scratch.counters.add(Count::kDiverted);
  return Verdict::kToBackplane;
}

// The routers on the way to the decoy are taken to be as many as its own packets have passed.
inline bool dies_on_the_way(const Scratch& scratch, const Entry& entry) {
  constexpr int kLinuxTtl = 64, kMostRouters = 30;
  const int routers = kLinuxTtl - entry.path.ttl;
  return routers <= kMostRouters && frame::ttl_of(scratch.head, scratch.layout) <= routers;
}

inline Verdict from_client(Host& host, Entry& entry, Instant now) {
  if (dies_on_the_way(host.scratch, entry)) {
    // A router will say so. But the way may be shorter, and the decoy's answer to a SYN would pass
    // for a new connection's.
    const bool wakes =
        host.scratch.layout.has(Layout::kSyn) && entry.state().phase == Phase::kOwned;
    return wakes ? Verdict::kDrop : Verdict::kToDecoy;
  }
  close_if_abandoned(host, entry, now);
  switch (entry.state().phase) {
    case Phase::kOwned:
      return divert(host, entry, now);
    case Phase::kClosed:
      return divert_straggler(host, entry, now);
    case Phase::kWatched:
      // The owner acknowledges these bytes too, so a successor must know of them.
      if (belongs(entry, host.scratch.layout, now)) {
        if (entry.link.size == 0) {
          note_client_link(host, entry);
        }
        record_client(host.scratch, entry, now);
      }
      host.scratch.counters.add(Count::kMirrored);
      return Verdict::kToDecoyAndBackplane;
    default:
      return Verdict::kToDecoy;
  }
}

}  // namespace refract::tap
