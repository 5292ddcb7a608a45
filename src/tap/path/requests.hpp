#pragma once

// The datagrams that name a flow. Each function that returns a bool says whether there is a reply.

#include "tap/path/exchange.hpp"
#include "tap/path/holes.hpp"

namespace refract::tap {

// Returns the flow's SYN-ACK, if it passed here.
inline const Handshake* read_watch(Exchange& exchange, Notice& notice, Hash hash) {
  exchange.scratch.counters.add(Count::kWatches);
  notice.gate = exchange.request<backplane::Watch>().gate;
  notice.age = exchange.request<backplane::Watch>().age;
  notice.syn_timestamp = exchange.request<backplane::Watch>().syn_timestamp;
  const uint16_t self = exchange.host.shared.self.id.node;
  const Handshake* syn_ack = find_handshake(exchange.host, notice.flow, hash, Side::kDecoy);
  // A watch that began again would count from zero, and an old claim might match that count.
  const bool is_late = exchange.now - notice.age.born(exchange.now) > backplane::kOldestSyn;
  if (is_late || syn_ack == nullptr || syn_ack->flow.client_isn != notice.flow.client_isn ||
      (notice.gate != 0 && notice.gate != self)) {
    return nullptr;
  }
  notice.gate = self;
  notice.path.ttl = syn_ack->link.ttl;
  raw::assign(notice.link, syn_ack->link);
  return syn_ack;
}

inline void read_own(const backplane::Own& own, Notice& notice) {
  notice.state.phase = Phase::kOwned;
  notice.state.epoch = own.epoch;
  notice.lease = backplane::kOwnLease;
  notice.gate = own.gate;
  notice.age = own.age;
  notice.path = own.path;
  notice.next_seq = own.next_seq;
}

inline void read_release(const backplane::Release& release, Notice& notice) {
  const bool is_plain = release.epoch == 0;
  notice.state.phase = is_plain ? Phase::kReleased : Phase::kClosed;
  notice.state.epoch = release.epoch;
  notice.lease = is_plain ? +backplane::kTombstone : static_cast<int>(release.remains) * 10s;
  notice.age = release.age;
  notice.path = release.path;
  notice.time_wait = release.time_wait != 0;
  notice.client_end = release.client_end;
}

inline void read_copy(Shared& shared, const backplane::Restore& copy, Notice& notice) {
  const Phase phase = copy.closed != 0 ? Phase::kClosed : Phase::kOwned;
  // An owner that is no longer listed still silences its decoy.
  notice.state = {copy.epoch == 0 ? Phase::kWatched : phase,
                  static_cast<uint16_t>(shared.place_of(copy.owner)), copy.epoch};
  notice.owner_boot = copy.owner_boot;
  notice.lease = copy.lease;
  notice.gate = copy.gate;
  notice.age = copy.age;
  notice.path = copy.path;
  notice.next_seq = copy.next_seq;
  notice.client_end = copy.client_end;
  notice.orphaned = copy.orphaned;
  notice.is_copy = true;
  notice.reused = copy.closed == backplane::Restore::kReused;
}

inline void reply_to_watch(Exchange& exchange, Outcome outcome) {
  auto& body = exchange.reply<backplane::WatchReply>();
  raw::assign(body.flow, exchange.request<FlowId>());
  body.status = outcome.status;
  body.is_gate = outcome.entry != nullptr && exchange.is_gate_of(*outcome.entry);
  exchange.scratch.header.size = backplane::kLeastSize<backplane::WatchReply>;
}

// For the reply in scratch.
inline void add_syn_ack(Exchange& exchange, const Handshake& syn_ack) {
  auto& body = *reinterpret_cast<backplane::WatchReply*>(&exchange.scratch.reply);
  exchange.scratch.header.size = sizeof body;
  raw::assign(body.syn_ack, syn_ack.packet);
  read_roughness(exchange.host.shared, body);
}

inline void reply_to_own(Exchange& exchange, Outcome outcome) {
  auto& body = exchange.reply_about<backplane::OwnReply>(exchange.request<FlowId>(),
                                                         Kind::kOwnReply, outcome);
  if (outcome.entry != nullptr) {
    raw::assign(body.client, outcome.entry->client);
    body.heard = outcome.entry->will.history.heard;
  }
}

// For the notice in scratch.
inline bool apply_and_reply(Exchange exchange, Hash hash, bool declines) {
  Shared& shared = exchange.host.shared;
  const Kind kind = exchange.scratch.header.kind;
  Notice& notice = exchange.scratch.notice;
  // A copy of a watch may be older than the watch's end.
  const bool ignores = notice.is_copy && shared.is_informed() && !notice.state.silences();
  const Phase asked = notice.state.phase;
  Outcome outcome = declines  ? Outcome{Status::kFull}
                    : ignores ? Outcome{}
                              : apply(exchange.host, notice, hash, exchange.now);
  // This is the gate that it names, and has lost the flow.
  if (outcome.status == Status::kOk && notice.state.phase != asked) {
    outcome.status = Status::kUnknown;
  }
  // Rule 1. One of the two may not know of a tap that the flow could cross. And if this tap
  // were wiped, it would not hold back a decoy that it has never listed.
  if (outcome.status == Status::kOk && kind == Kind::kWatch &&
      (!exchange.peer().has_roster(shared.roster) ||
       !shared.decoys.contains(notice.flow.key.decoy))) {
    outcome.status = Status::kOutdated;
  }
  // Rule 2. The SYN-ACK may have passed here before this tap was wiped.
  if (outcome.status == Status::kOk && kind == Kind::kWatch &&
      notice.age.born(exchange.now) < shared.started) {
    outcome.status = Status::kUnknown;
  }
  if (outcome.status == Status::kOk && kind == Kind::kWatch &&
      gets_fragments(exchange.host, notice.flow.key, exchange.now)) {
    outcome.status = Status::kUnknown;
  }
  // Rule 3. The gate has not counted that.
  if (outcome.status == Status::kOk && kind == Kind::kWatch && outcome.entry != nullptr &&
      !exchange.is_gate_of(*outcome.entry) && has_passed_unwatched(shared, notice.flow, hash)) {
    outcome.status = Status::kUnknown;
  }
  if (kind == Kind::kWatch) {
    reply_to_watch(exchange, outcome);
  } else if (kind == Kind::kOwn) {
    reply_to_own(exchange, outcome);
  } else {
    exchange.reply_about(
        notice.flow, kind == Kind::kRelease ? Kind::kReleaseReply : Kind::kRestoreReply, outcome);
  }
  return outcome.status != Status::kMoved;
}

REFRACT_VERIFIED_ONCE uint32_t settle_notice(Context context, uint16_t sender, int64_t now,
                                             uint64_t hash, uint32_t declines) {
  return with_host(context, [&](Host& host) {
    return apply_and_reply({host, host.scratch, sender, Instant(Duration(now))}, Hash{hash},
                           declines != 0);
  });
}

// Returns how many copies had been numbered before.
inline uint32_t count_passed(Entry& entry, uint32_t packets) {
  raw::fetch_add(entry.state_word, packets * FlowState::kOnePacket);
  return raw::fetch_add(entry.copies, packets);
}

// For the watch in scratch, once it has been applied. The entry takes over what was kept of the
// decoy's flight, as if it had seen that pass.
REFRACT_VERIFIED_ONCE uint32_t take_over_flight(Context context, uint16_t sender, uint64_t hashed) {
  return with_host(context, [&](Host& host) {
    Scratch& scratch = host.scratch;
    const FlowId& flow = scratch.notice.flow;
    const Hash hash{hashed};
    Entry* entry = find_entry(host, flow, hash);
    Handshake* syn_ack = find_handshake(host, flow, hash, Side::kDecoy);
    if (!holds(entry, flow, host.now()) || syn_ack == nullptr ||
        entry->gate != host.shared.self.id.node || entry->state().phase != Phase::kWatched ||
        entry->state().owner != sender) {
      return 0;
    }
    const Flight flight = close_flight(*syn_ack, Flight::kTaken);
    // A watch that is ahead of all data needs no daemon here.
    if (!flight.has(Flight::kHasData | Flight::kBroken) || flight.has(Flight::kTaken)) {
      return 0;
    }
    if (flight.has(Flight::kBroken) || recall_flight(host, flight.word, hashed) == 0 ||
        locate_recalled(host) == 0) {
      // The relay might yet see the rest, and take that for all. It never gets this one's copy.
      count_passed(*entry, 1);
      return 0;
    }
    HelloCopy& copy = scratch.hello;
    record_sent(scratch, *entry, copy.time);
    if (seq_before(entry->next_seq, scratch.tally) || entry->next_seq == 0) {
      entry->next_seq = scratch.tally;
    }
    copy.number = count_passed(*entry, flight.count());
    raw::assign(copy.flow, flow);
    copy.time = host.now();
    copy.size = 0;
    copy.part = HelloCopy::Part::kLateWatch;
    copy.watcher = sender;
    copy.flight = flight.word;
    const bool is_told = host.copy_hello(hash.among(host.shared.checkers));
    scratch.counters.add(is_told ? Count::kLateWatches : Count::kRingFull);
    return 0;
  });
}

inline bool answer_notice(Exchange& exchange, Hash hash) {
  Shared& shared = exchange.host.shared;
  const Kind kind = exchange.scratch.header.kind;
  Notice& notice = exchange.scratch.notice;
  raw::clear(notice);
  raw::assign(notice.flow, exchange.request<FlowId>());
  notice.state = {.owner = exchange.sender};
  notice.owner_boot = exchange.peer().channel.boot;
  notice.path = {};
  notice.syn_timestamp = exchange.scratch.header.number;
  const Handshake* syn_ack = nullptr;
  if (kind == Kind::kWatch) {
    syn_ack = read_watch(exchange, notice, hash);
  } else if (kind == Kind::kOwn) {
    read_own(exchange.request<backplane::Own>(), notice);
  } else if (kind == Kind::kRelease) {
    read_release(exchange.request<backplane::Release>(), notice);
  } else {
    read_copy(shared, exchange.request<backplane::Restore>(), notice);
  }

  // A tap that starts no handoffs still takes the watches that keep other gates' promises.
  const bool declines = syn_ack != nullptr && !shared.starts_handoffs;
  const bool replies =
      settle_notice(exchange.host, exchange.sender, exchange.now.time_since_epoch().count(),
                    hash.value, declines) != 0;
  if (syn_ack != nullptr) {
    add_syn_ack(exchange, *syn_ack);
    take_over_flight(exchange.host, exchange.sender, hash.value);
  }
  return replies;
}

// An entry that has expired still tells how its watch ended. The gate ends one that is open, or the
// asker would hold the decoy back for as long as the gate might later be away.
inline bool answer_inquiry(Exchange& exchange, Entry* entry, Hash hash) {
  const auto& inquiry = exchange.request<backplane::Inquiry>();
  const bool knows = entry != nullptr && entry->flow.client_isn == inquiry.flow.client_isn;
  const bool is_gate = knows && exchange.is_gate_of(*entry);
  if (is_gate) {
    end_watch(*entry);
  }
  if (knows && entry->state().silences()) {
    describe_entry(exchange.host.shared, *entry, exchange.reply<backplane::Restore>(),
                   exchange.now);
    exchange.scratch.header.number = entry->syn_timestamp;
    return !entry->is_tentative();
  }
  // A remnant is too little to copy. Unanswered, the asker holds the decoy back for as long.
  const auto is_asked = [&](const Remnant& each) {
    return each.client_isn == inquiry.flow.client_isn;
  };
  if (!knows && has_remnant(exchange.host, hash, is_asked)) {
    return false;
  }
  auto& body = exchange.reply<backplane::Inquiry>(Kind::kInquiryReply);
  raw::assign(body, inquiry);
  if (knows && entry->state().phase == Phase::kReleased) {
    body.answer = backplane::Inquiry::Answer::kPlain;
    return true;
  }
  const Instant born = knows ? entry->born : exchange.now - backplane::kLongLinger;
  if (born < exchange.host.shared.started) {
    body.answer = backplane::Inquiry::Answer::kForgot;
  }
  return exchange.host.shared.ready && !is_gate;
}

inline bool answer_claim(Exchange& exchange, Entry* entry) {
  const auto& claim = exchange.request<backplane::Claim>();
  auto& body = exchange.reply<backplane::ClaimReply>();
  raw::assign(body.flow, claim.flow);
  if (claim.epoch == 1) {
    exchange.scratch.header.size = backplane::kLeastSize<backplane::ClaimReply>;
  }
  if (entry == nullptr || !exchange.is_gate_of(*entry)) {
    body.status = Status::kUnknown;
    return exchange.host.shared.ready;
  }
  body.status = take_claim(exchange.host, *entry, claim, exchange.sender, exchange.now);
  const FlowState state = entry->state();
  body.epoch = state.epoch;
  body.passed = state.packets;
  if (body.status == Status::kOk) {
    exchange.peer().heard = exchange.now;
    raw::fence();
    exchange.peer().patience = backplane::kOwnerSilence;
    exchange.scratch.header.number = entry->syn_timestamp;
    body.fin_sent = entry->fin_sent;
    body.next_seq = entry->next_seq;
    body.age = backplane::Age::of(entry->born, exchange.now);
    raw::assign(body.last, entry->last);
    raw::assign(body.will, entry->will);
  }
  return true;
}

inline void hear_restore_reply(Exchange& exchange, Entry& entry) {
  const Status status = exchange.request<backplane::Reply>().status;
  if (status != Status::kFull) {
    entry.restored_to = exchange.peer().mark();
  }
  if (status == Status::kUnknown && entry.gate == exchange.peer().id.node) {
    close_owned(entry, raw::peek(entry.state_word));
  }
}

// A relay that runs but does not have the flow is as good as restarted. If it has since taken the
// flow and that notice came first, the doubt is over.
inline void hear_disowned(Exchange& exchange, Entry* entry) {
  if (entry != nullptr && entry->state().owner == exchange.sender &&
      (!entry->state().silences() || entry->doubt != Instant{})) {
    if (!has_restarted_relay(exchange.host.shared, *entry)) {
      entry->owner_boot = ~exchange.peer().channel.boot;
    }
    review_owner(exchange.host.shared, *entry, exchange.now);
  }
}

inline bool handle_request(Exchange& exchange) {
  const Kind kind = exchange.scratch.header.kind;
  const FlowId& flow = exchange.request<FlowId>();
  const Hash hash = hash_of(exchange.host, flow);
  const uint16_t detour_from =
      kind == Kind::kWatch ? exchange.request<backplane::Watch>().detour_from : 0;
  if (kind != Kind::kClaim && kind < Kind::kRestoreReply && detour_from == 0) {
    return answer_notice(exchange, hash);
  }
  if (kind == Kind::kInquiryReply &&
      exchange.request<backplane::Inquiry>().answer == backplane::Inquiry::Answer::kReused) {
    hear_of_reuse(exchange.host, hash.value);
    return false;
  }
  Entry* entry = find_entry(exchange.host, flow, hash);
  if (kind == Kind::kInquiry) {
    return answer_inquiry(exchange, entry, hash);
  }
  if (kind == Kind::kDisowned) {
    hear_disowned(exchange, entry);
    return false;
  }
  if (kind == Kind::kRestoreReply) {
    if (entry != nullptr && entry->flow.client_isn == flow.client_isn) {
      hear_restore_reply(exchange, *entry);
    }
    return false;
  }
  entry = holds(entry, flow, exchange.now) ? entry : nullptr;
  if (kind == Kind::kClaim) {
    return answer_claim(exchange, entry);
  }
  if (entry != nullptr && kind == Kind::kWatch && exchange.is_gate_of(*entry)) {
    ask_for_detour(*entry, exchange.request<backplane::Watch>().detour_from, exchange.sender);
  }
  if (entry != nullptr && kind == Kind::kInquiryReply) {
    hear_inquiry(exchange.host, *entry, exchange.request<backplane::Inquiry>(), exchange.now);
  }
  return false;
}

}  // namespace refract::tap
