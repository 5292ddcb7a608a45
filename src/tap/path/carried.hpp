#pragma once

// The messages that carry a packet, other than Emits.

#include "tap/path/archive.hpp"
#include "tap/path/exchange.hpp"

namespace refract::tap {

// Leaves the carried packet behind the link header that reaches the client.
inline bool unwrap(Host& host, const Entry& entry) {
  return replace_front(host, kBodyOffset, entry.link);
}

// Other taps may hold a watch for longer than its gate. Until its place is used again, an expired
// entry still shows that no claim won.
inline bool takes_stray(const Scratch& scratch, Entry& entry, Instant now) {
  // The bound ends a loop through a tap downstream that does not know it is in series.
  constexpr uint32_t kMostWatched = 1024;
  // A stray may go to every tap, and so to the gate of an earlier flow on its ports.
  if (!could_be_of(scratch, entry, now)) {
    return false;
  }
  const FlowState state = entry.state();
  if (entry.is_live(now)) {
    return state.phase != Phase::kWatched || state.packets < kMostWatched;
  }
  return !state.silences() && scratch.layout.has(Layout::kAck) &&
         FlowState::of(raw::fetch_add(entry.state_word, FlowState::kOnePacket)).packets <
             kMostWatched;
}

// Of a message whose number is a reset_number().
inline bool is_overdue(const Exchange& exchange, Duration by) {
  return seq_before(exchange.scratch.header.number, backplane::reset_number(exchange.now - by));
}

// Its timestamp would show that. A tap that has lost the relay inquires, which ends the watch.
inline bool may_be_late(Exchange& exchange) {
  const Peer& from = exchange.peer();
  if (!from.is_tap) {
    return exchange.scratch.header.number != 0 && is_overdue(exchange, backplane::kSilence);
  }
  const Instant sent = exchange.scratch.header.time - from.clock_ahead - from.pong_round_trip;
  return from.answering_boot == from.channel.boot && exchange.now - sent > backplane::kSilence;
}

// Whether a gate can be expected to reach the flow's client. If it has restarted and we had no
// header to return to it, only a SYN-ACK can have shown it the way. It then gets every other RST.
inline bool may_deliver(const Peer& gate, Entry& entry, Instant now) {
  if (gate.heard == Instant{} || now - gate.answered > backplane::kGateSilence || !gate.has_link) {
    return false;
  }
  if (gate.restarted < entry.born || keeps_gates_link(entry)) {
    return true;
  }
  entry.gate_had_its_turn = !entry.gate_had_its_turn;
  return entry.gate_had_its_turn;
}

// Readdresses a Reset to the flow's gate. The way to the client crossed its link.
inline bool hand_to_gate(Exchange& exchange, Entry& entry) {
  Scratch& scratch = exchange.scratch;
  const uint32_t place = exchange.host.shared.find_peer({entry.gate});
  const Peer& gate = exchange.host.shared.peer(place);
  if (place == Shared::kNoPeer || !may_deliver(gate, entry, exchange.now) ||
      !exchange.host.load<backplane::kMaxPacket>(kBodyOffset, &scratch.reply,
                                                 scratch.header.size)) {
    return false;
  }
  scratch.header.number += backplane::reset_number(Instant(gate.clock_ahead));
  reverse_ethernet(scratch.outer.data(), gate.ethernet.data());
  exchange.sender = place;
  return true;
}

// Away from the gate the header is the client's own, turned round. Labels may lead only onward.
inline bool knows_way_back(Host& host, Entry& entry, Instant now) {
  return !has_labels(entry.link) || renew_link(host, entry, now);
}

// A host that has answered as one with no socket has nothing else to say.
inline Verdict pass_reset(Exchange& exchange, Entry& entry) {
  // A client's tries keep the entry alive only at the tap that they cross.
  const bool is_handed_on = exchange.peer().is_tap;
  // A gate cannot know whether anything has gone on from a SYN. The client's tap has judged that.
  const bool is_for_old_client = is_handed_on && entry.next_seq != 0 &&
                                 !is_far_from_decoy(entry.next_seq, exchange.scratch.layout);
  if (!(is_handed_on || entry.is_live(exchange.now)) || entry.state().phase != Phase::kClosed ||
      (entry.has_other_client() && !is_for_old_client) ||
      !exchange.scratch.layout.has(Layout::kRst)) {
    return Verdict::kDrop;
  }
  // A kernel answers at once or never.
  if (is_overdue(exchange, backplane::kLongestQueue)) {
    return Verdict::kDrop;
  }
  if (is_handed_on || exchange.is_gate_of(entry)) {
    // The header is the SYN-ACK's, and may be out of date.
    renew_link(exchange.host, entry, exchange.now);
  } else if (!knows_way_back(exchange.host, entry, exchange.now) && hand_to_gate(exchange, entry)) {
    return Verdict::kReply;
  }
  if (entry.link.size == 0) {
    return Verdict::kDrop;
  }
  entry.emits = false;
  exchange.scratch.counters.add(Count::kResets);
  return unwrap(exchange.host, entry) ? Verdict::kToClient : Verdict::kDrop;
}

// Another tap's RST for a decoy. The flow's client has shown this one the way.
inline Verdict pass_reset_to_decoy(Exchange& exchange) {
  Host& host = exchange.host;
  const Layout& layout = exchange.scratch.layout;
  if (!exchange.peer().is_tap || !locate_carried(host, kBodyOffset, Side::kClient) ||
      layout.flags != Layout::kRst) {
    return Verdict::kDrop;
  }
  const Entry* entry = find_entry(host, layout.flow, hash_of(host, layout.flow));
  if (entry == nullptr || !entry->was_taken() || entry->superseded || entry->link.size == 0 ||
      exchange.is_gate_of(*entry)) {
    return Verdict::kDrop;
  }
  auto& link = *reinterpret_cast<LinkHeader*>(&host.scratch.outer);
  raw::assign(link, entry->link);
  reverse_ethernet(link.bytes.data(), entry->link.bytes.data());
  return replace_front(host, kBodyOffset, link) ? Verdict::kToDecoy : Verdict::kDrop;
}

inline Verdict answer_recall(Host& host, const Entry& entry, bool is_gate) {
  Scratch& scratch = host.scratch;
  backplane::Header& header = scratch.header;
  const bool is_clients = header.number != 0 && header.number == entry.client.kept;
  if (!is_gate && !is_clients) {
    return Verdict::kDrop;
  }
  const auto found = std::bit_cast<Found>(search_archive(
      host, header.number != 0 ? header.number : entry.archived, scratch.layout.seq));
  if (found.size != 0) {
    scratch.counters.add(Count::kRecalled);
  }
  header.kind = is_clients && found.size != 0 ? Kind::kDiverted : Kind::kRecalled;
  header.size = found.size != 0 ? found.size : scratch.layout.end;
  header.number = found.rest;
  return host.load<backplane::kMaxPacket>(kBodyOffset, &scratch.reply, header.size)
             ? Verdict::kReply
             : Verdict::kDrop;
}

inline Verdict handle_carried(Exchange& exchange) {
  Host& host = exchange.host;
  Layout& layout = exchange.scratch.layout;
  const Kind kind = exchange.scratch.header.kind;
  if (!locate_carried(host, kBodyOffset, kind == Kind::kStraggler ? Side::kClient : Side::kDecoy)) {
    return Verdict::kDrop;
  }
  Entry* entry = find_entry(host, layout.flow, hash_of(host, layout.flow));
  const bool is_gate = entry != nullptr && exchange.is_gate_of(*entry);
  const bool is_live = entry != nullptr && entry->is_live(exchange.now);
  switch (kind) {
    case Kind::kStray:
      return is_gate && !may_be_late(exchange) && takes_stray(host.scratch, *entry, exchange.now) &&
                     unwrap(host, *entry)
                 ? Verdict::kAsFromDecoy
                 : Verdict::kDrop;
    case Kind::kDetour:
      return is_gate && ends_detour(*entry, exchange.scratch.header.number, exchange.now) &&
                     unwrap(host, *entry)
                 ? Verdict::kAsFromDecoy
                 : Verdict::kDrop;
    case Kind::kRecall:
      return is_live && entry->state().owner == exchange.sender
                 ? answer_recall(host, *entry, is_gate)
                 : Verdict::kDrop;
    case Kind::kReset:
      return entry != nullptr ? pass_reset(exchange, *entry) : pass_reset_to_decoy(exchange);
    case Kind::kStraggler:
      // Another tap has closed the flow, and its client is about to be reset.
      if (is_gate && is_live && belongs(*entry, layout, exchange.now)) {
        close_owned(*entry, raw::peek(entry->state_word));
      }
      return Verdict::kDrop;
    default:
      return Verdict::kDrop;
  }
}

}  // namespace refract::tap
