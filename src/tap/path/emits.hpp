#pragma once

// A datagram of Emits, and how it becomes as many frames for the client. XDP can fork a frame only
// as it is. So each packet is judged and given its link header where it lies, the frame is forked
// once for each, and on its way out each copy is cut down to its own.

#include "tap/path/archive.hpp"
#include "tap/path/exchange.hpp"

namespace refract::tap {

// The reply is sent only if no packet of the datagram has the frame for itself.
inline void note_deposed(Exchange& exchange, Entry* entry) {
  Scratch& scratch = exchange.scratch;
  const uint32_t number = scratch.header.number;
  scratch.counters.add(Count::kDeposed);
  const bool known =
      entry != nullptr && number - backplane::emit_number(entry->flow, 0) <= UINT16_MAX;
  const bool taken = known && entry->state().phase == Phase::kOwned;
  scratch.layout.flow.client_isn = 0;
  exchange.reply_about(scratch.layout.flow, Kind::kDeposed,
                       {taken ? Status::kTaken : Status::kUnknown, known ? entry : nullptr});
  scratch.emits.deposed = exchange.sender;
  scratch.emits.deposed_number = number;
}

// The packet in scratch lies at `at` in the frame, behind a header that is no longer needed.
inline void emit(Exchange& exchange, uint32_t at) {
  Host& host = exchange.host;
  const Layout& layout = exchange.scratch.layout;
  Entry* entry = find_entry(host, layout.flow, hash_of(host, layout.flow));
  if (entry == nullptr || !exchange.is_gate_of(*entry) || !entry->is_live(exchange.now)) {
    return note_deposed(exchange, nullptr);
  }
  const uint32_t number = exchange.scratch.header.number;
  const uint32_t loss = (number - backplane::emit_number(entry->flow, 0)) & backplane::kPlayedLoss;
  // Only bytes that really pass can follow the decoy's.
  if (entry->emits && (leaves_gap(host, *entry) || (loss != 0 && !entry->continued))) {
    return;
  }
  if (tries_again(*entry, layout, exchange.now)) {
    renew_link(host, *entry, exchange.now);
  }
  if (!admit(host, *entry, exchange.sender, number - loss, exchange.now)) {
    return note_deposed(exchange, entry);
  }
  exchange.peer().heard = exchange.now;
  entry->archived = archive(host, entry->archived, at);
  if (loss != 0) {
    return;
  }
  exchange.scratch.counters.add(Count::kEmitted);
  const uint32_t start = at - entry->link.size;
  if (host.store<LinkHeader::kMaxSize>(start, &entry->link, entry->link.size)) {
    Cuts& cuts = exchange.scratch.emits.cuts;
    cuts.parts[raw::opaque(uint64_t{cuts.count++}) % backplane::kMostJoined] = {
        static_cast<uint16_t>(start), static_cast<uint16_t>(at + exchange.scratch.header.size)};
  }
}

// Takes the datagram's next message, and says whether another follows.
inline bool emit_next(Host& host) {
  Scratch& scratch = host.scratch;
  const uint32_t at = scratch.emits.next + backplane::kHeaderSize;
  const uint32_t sender = authenticate(host, scratch.emits.next);
  if (sender == Shared::kNoPeer || scratch.header.kind != Kind::kEmit) {
    return false;
  }
  scratch.emits.next = at + scratch.header.size;
  Exchange exchange{host, scratch, static_cast<uint16_t>(sender), scratch.emits.now};
  if (!exchange.peer().channel.is_fresh(host.shared.self, scratch.header)) {
    scratch.counters.add(Count::kReplayed);
  } else if (locate_carried(host, at, Side::kDecoy)) {
    emit(exchange, at);
  }
  return scratch.emits.next < host.size();
}

REFRACT_VERIFIED_ONCE uint32_t emit_next_packet(Context context) {
  return with_host(context, emit_next);
}

inline bool cut_out(Host& host, Cuts::Part part) {
  return host.cut_to(part.end) && host.move_front(part.start);
}

inline Verdict emit_all(Host& host) {
  Scratch& scratch = host.scratch;
  Emits& emits = scratch.emits;
  emits.now = host.now();
  emits.next = kOuterSize;
  emits.deposed = Shared::kNoPeer;
  emits.cuts.count = 0;
  for (size_t i = 0; i < backplane::kMostJoined && emit_next_packet(host) != 0; ++i) {
  }
  const uint32_t count = emits.cuts.count;
  if (count == 1) {
    return cut_out(host, emits.cuts.parts[0]) ? Verdict::kToClient : Verdict::kDrop;
  }
  if (count > 1) {
    ++emits.cuts.serial;
    emits.cuts.type = Cuts::kType;
    return host.store<sizeof(Cuts)>(0, &emits.cuts, sizeof(Cuts)) ? Verdict::kSplit
                                                                  : Verdict::kDrop;
  }
  if (emits.deposed == Shared::kNoPeer) {
    return Verdict::kDrop;
  }
  scratch.header.kind = Kind::kDeposed;
  scratch.header.size = sizeof(backplane::Reply);
  scratch.header.number = emits.deposed_number;
  Exchange exchange{host, scratch, static_cast<uint16_t>(emits.deposed), emits.now};
  return exchange.send_reply(exchange.peer().channel.boot) ? Verdict::kReply : Verdict::kDrop;
}

// The egress step for a frame from the backplane to the client. The copies of one frame come here
// in a row, and on the processor that made them. Says whether the frame may go on.
inline bool take_own_part(Host& host) {
  Emits& emits = host.scratch.emits;
  Cuts cuts;
  if (!host.load<sizeof cuts>(0, &cuts, sizeof cuts) || cuts.type != Cuts::kType) {
    return true;
  }
  emits.turn = cuts.serial == emits.leaving ? emits.turn + 1 : 0;
  emits.leaving = cuts.serial;
  Cuts::Part part;
  return emits.turn < cuts.count &&
         host.load<sizeof part>(offsetof(Cuts, parts) + emits.turn * sizeof part, &part,
                                sizeof part) &&
         cut_out(host, part);
}

}  // namespace refract::tap
