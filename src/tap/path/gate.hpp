#pragma once

// How a flow's entry changes at a relay's request. Every request may come twice, late, or on two
// processors at once.

#include "tap/path/forward.hpp"
#include "tap/path/gate_links.hpp"
#include "tap/path/history.hpp"

namespace refract::tap {

using backplane::Status;

// At least `least`, and until no end of the flow can speak that has missed its reset.
inline Duration lease_from(Instant born, Duration least, Instant now) {
  return Duration(std::max((born + backplane::kLongLinger - now).count(), least.count()));
}

inline Duration long_linger(Instant born, Instant now) {
  return lease_from(born, backplane::kLongestBackoff, now);
}

// Whether a flow may go from one state to the other, and if not, why. Phase and epoch only rise.
inline Status judge(FlowState old, FlowState wanted) {
  const bool same_owner = old.owner == wanted.owner;
  if (!wanted.silences()) {
    if (old.silences()) {
      return wanted.phase == Phase::kReleased ? Status::kOwned : Status::kTaken;
    }
    return !same_owner ? Status::kTaken : old.phase > wanted.phase ? Status::kUnknown : Status::kOk;
  }
  if (wanted.epoch < old.epoch) {
    return Status::kTaken;
  }
  const bool was_taken_back = old.phase == Phase::kReleased && old.epoch != 0;
  return old.phase > wanted.phase || was_taken_back ? Status::kUnknown : Status::kOk;
}

// Swaps the state if `allowed` says so. The count may move meanwhile, so it tries a few times.
template <typename Allowed>
Status change_state(Entry& entry, FlowState wanted, Allowed allowed) {
#pragma GCC unroll 1
  for (int attempt = 0; attempt < 3; ++attempt) {
    const uint64_t word = raw::peek(entry.state_word);
    const Status status = allowed(FlowState::of(word));
    wanted.packets = FlowState::of(word).packets;
    if (status != Status::kOk || raw::swap_if(entry.state_word, word, wanted.word())) {
      return status;
    }
  }
  return Status::kMoved;
}

inline void start_entry(Entry& entry, const Notice& notice, Instant now) {
  entry.expires = Instant{};
  raw::fence();
  raw::assign(entry.flow, notice.flow);
  entry.doubt = Instant{};
  entry.born = notice.age.born(now);
  entry.state_word = notice.state.word();
  entry.gate = 0;
  entry.fin_sent = entry.decoy_was_reset = entry.superseded = entry.reused = entry.emits =
      entry.used = entry.continued = entry.gate_had_its_turn = entry.half_open = false;
  entry.next_seq = entry.acknowledged = entry.keep_to = entry.client_end = 0;
  raw::clear(entry.client);
  entry.longest_pause = entry.blanks = entry.orphaned = entry.unkept = entry.offered = 0;
  entry.copies = entry.restored_to = entry.archived = entry.round = 0;
  entry.link.size = 0;
  entry.path = notice.path;
  entry.syn_timestamp = notice.syn_timestamp;
  entry.last.time = Instant{};
  entry.last.size = 0;
  entry.will.size = 0;
  entry.will.detour = {};
  raw::clear(entry.will.history);
}

// A tap is a gate only with the link header that it needs to speak to the client.
inline void learn_gate(Host& host, Entry& entry, const Notice& notice) {
  const uint16_t self = host.shared.self.id.node;
  // A tap that was cut off may have seen the SYN-ACK too, and only now hears of the real gate.
  if (entry.gate == self && (entry.emits || !notice.state.silences())) {
    return;
  }
  if (notice.link.size != 0) {
    raw::assign(entry.link, notice.link);
    entry.gate = self;
  } else if (notice.gate != 0 && notice.gate != self) {
    entry.gate = notice.gate;
  }
}

inline Duration lease_of(const Host& host, const Entry& entry, const Notice& notice, Instant now) {
  if (!notice.state.silences() && entry.gate == host.shared.self.id.node) {
    return notice.state.phase == Phase::kWatched ? +backplane::kWatchLease
                                                 : +backplane::kGateTombstone;
  }
  if (notice.state.phase == Phase::kWatched) {
    // Time alone does not show that no claim won, unless there is no other tap to have granted one.
    return host.shared.taps.count == 0 ? backplane::kWatchLease : lease_from(entry.born, 0s, now);
  }
  if (notice.state.phase != Phase::kClosed) {
    return notice.state.silences() ? lease_from(entry.born, notice.lease, now) : notice.lease;
  }
  const Duration longest = long_linger(entry.born, now);
  const Duration lease = entry.gate == host.shared.self.id.node && !entry.decoy_was_reset
                             ? longest
                             : std::clamp(notice.lease, linger_of(entry), longest);
  // Or an entry that is copied from tap to tap, as they are wiped in turn, would live for ever.
  return notice.is_copy ? std::min(lease, lease_from(entry.born, notice.lease, now)) : lease;
}

// Whether a live entry stays, against a notice of another connection on the same ports. A watch
// proves too little to end an owned flow, since the censor can make a SYN and a tag.
// A tap that has caught up hears of a later flow by its watch first. So any other notice is of an
// earlier one, whatever age it gives: its sender's clock may have stood still.
inline bool outranks(const Shared& shared, const Entry& entry, const Notice& notice, Instant now) {
  const Phase held = entry.state().phase;
  return notice.age.born(now) < entry.born || notice.state.phase == Phase::kReleased ||
         (notice.state.silences()
              ? held != Phase::kReleased && entry.came_in_order && shared.is_informed()
              : held == Phase::kOwned);
}

// Whether this tap has seen the end of a flow for which it has no live entry. Whoever still speaks
// of it missed that end, and must not be heard on ports that may be another connection's by now.
inline bool has_seen_end(Host& host, const Entry* entry, const Notice& notice, Hash hash,
                         Instant now) {
  if (entry != nullptr && entry->flow.client_isn == notice.flow.client_isn) {
    return entry->superseded ||
           (entry->state().phase == Phase::kClosed && notice.state.phase != Phase::kClosed);
  }
  const Instant born = notice.age.born(now);
  return notice.state.silences() &&
         ((entry != nullptr && born < entry->born) ||
          has_accepted_other(host, hash.value, born.time_since_epoch().count()) != 0);
}

// Such a copy makes an entry that has expired too: it takes no room from new flows, and does
// nothing to a later connection on its ports.
inline bool is_of_expired_entry(const Notice& notice) {
  return notice.is_copy && notice.lease == 0s && notice.state.silences();
}

struct Outcome {
  Status status = Status::kOk;
  Entry* entry = nullptr;
};

// An entry for a connection that the tap does not hold. `entry` is the one on its ports, if any.
// The outcome has none if the notice is refused, or needs none.
inline Outcome make_entry(Host& host, FlowLock& lock, Entry* entry, const Notice& notice, Hash hash,
                          Instant now) {
  const bool ends = notice.state.phase == Phase::kReleased || notice.state.phase == Phase::kClosed;
  if (entry != nullptr && entry->is_live(now) && outranks(host.shared, *entry, notice, now)) {
    // Refusing a relay's watch stops the claim, but refusing a copy does not. So the sender must
    // repeat that until the flow is plain or owned, and only then has this tap caught up.
    const bool is_copied_watch = notice.is_copy && notice.state.phase == Phase::kWatched;
    // A successor would give its flow up, though a tap that has lost its clients is sent no watch.
    const bool follows_an_end =
        !notice.is_copy && notice.state.epoch > 1 && entry->state().phase == Phase::kClosed;
    const bool must_wait =
        (is_copied_watch || follows_an_end) && notice.age.born(now) >= entry->born;
    return {ends ? Status::kOk : must_wait ? Status::kFull : Status::kTaken};
  }
  if (has_seen_end(host, entry, notice, hash, now)) {
    return {ends ? Status::kOk : Status::kUnknown};
  }
  // A new flow can stay plain, but one that may have been claimed must find room.
  const bool may_spill = notice.state.silences() || notice.is_copy ||
                         (!ends && notice.age.born(now) < host.shared.started);
  const bool was_kept =
      entry != nullptr && entry->flow.client_isn == notice.flow.client_isn && entry->was_taken();
  // A watch may be stale, or of a forged SYN, and the decoy still have the socket of the flow here.
  if (entry != nullptr && !was_kept && entry->was_taken() && !entry->reused) {
    leave_remnant(host, hash, Remnant::of(*entry), now);
  }
  entry = entry != nullptr ? entry : lock.take_free_entry(may_spill, now);
  host.shared.decoys_used.add(notice.flow.key.decoy);
  if (entry == nullptr && is_of_expired_entry(notice)) {
    leave_remnant(host, hash, Remnant::of(notice, notice.age.born(now)), now);
    return {};
  }
  if (entry == nullptr) {
    host.scratch.counters.add(Count::kTableFull);
    return {notice.state.phase == Phase::kReleased ? Status::kOk : Status::kFull};
  }
  // Each tap sends its copy, and one may know numbers that another lacks.
  if (!is_of_expired_entry(notice) || !was_kept) {
    start_entry(*entry, notice, now);
    entry->came_in_order = !notice.state.silences() || !host.shared.is_informed();
  }
  if (!host.shared.ready) {
    // The decoy may have been backing off behind this link while it was down.
    entry->longest_pause = backplane::kLongestBackoff.count() >> kPauseUnitBits;
  }
  return {Status::kOk, entry};
}

// What holds of a flow that was taken over, whoever says it and when. A number is learned once, and
// each flag moves one way, so notices may come in any order.
inline void merge_facts(Entry& entry, const Notice& notice, bool was_closed) {
  const auto learn = [](uint32_t& known, uint32_t told) { known = known != 0 ? known : told; };
  learn(entry.next_seq, notice.next_seq);
  learn(entry.client_end, notice.client_end);
  learn(entry.syn_timestamp, notice.syn_timestamp);
  entry.path = notice.path;
  if (notice.reused) {
    entry.reused = entry.superseded = true;
  }
  // A successor only asks. If it has reached no other tap, they will take the first relay's word.
  entry.used |= !entry.emits || notice.is_copy || notice.state.epoch == 1 ||
                notice.state.phase == Phase::kClosed;
  // A copy of a closed entry may be of this very TIME-WAIT.
  entry.emits &=
      notice.state.phase == Phase::kOwned || notice.time_wait || (notice.is_copy && was_closed);
}

// News, which is the owner's own word or a later epoch, replaces what is known of the owner. Any
// other copy may be old: it fills a blank, and the earliest time of the owner's loss counts.
inline void merge_owner(Shared& shared, Entry& entry, const Notice& notice, bool is_news,
                        Instant now) {
  if (is_news || entry.owner_boot == 0) {
    entry.owner_boot = notice.owner_boot;
  }
  if (is_news) {
    entry.doubt = Instant{};
  }
  if (is_news || entry.orphaned == 0 ||
      (notice.orphaned != 0 && notice.orphaned < entry.orphaned)) {
    entry.orphaned = has_lost_its_relay(shared, entry, now) ? notice.orphaned : 0;
  }
}

// Into an entry that has the notice's state by now. `before` is the state in which it was held.
inline void merge(Host& host, Entry& entry, const Notice& notice, bool was_held, FlowState before,
                  Instant now) {
  learn_gate(host, entry, notice);
  if (was_held && notice.state.phase == Phase::kWatched) {
    // A repeat adds no time for claims.
    entry.expires = std::min(entry.expires, now + lease_of(host, entry, notice, now));
    return;
  }
  const bool was_closed = before.phase == Phase::kClosed;
  merge_owner(host.shared, entry, notice,
              !was_held || !notice.is_copy || notice.state.epoch > before.epoch, now);
  if (notice.state.silences()) {
    if (notice.gate == host.shared.self.id.node && !entry.emits && !is_of_expired_entry(notice)) {
      // It has forgotten the way to a client that is about to need a reset.
      want_next_hop(host, entry);
    }
    merge_facts(entry, notice, was_closed);
  }
  raw::fence();
  const Instant expires = !was_held && is_of_expired_entry(notice)
                              ? entry.born
                              : now + lease_of(host, entry, notice, now);
  // A closed entry that has met stragglers keeps the time that they gave it.
  const bool keeps_time = was_closed || (was_held && notice.is_copy);
  entry.expires = keeps_time ? std::max(entry.expires, expires) : expires;
}

// kMoved means that the tap was busy with this flow, and the request should go unanswered.
inline Outcome apply(Host& host, Notice& notice, Hash hash, Instant now) {
  FlowLock lock(host, hash);
  if (!lock.held()) {
    return {Status::kMoved};
  }
  Entry* entry = find_entry(host, notice.flow, hash);
  const bool is_held = holds(entry, notice.flow, now);
  // A flow dies with its gate's memory.
  if (notice.gate == host.shared.self.id.node && notice.state.silences() &&
      !(is_held && entry->emits)) {
    notice.state.phase = Phase::kClosed;
  }
  const FlowState before = is_held ? entry->state() : FlowState{};
  // At its gate, only a claim gives a flow another owner, and no other relay ends it.
  if (is_held && before.phase == Phase::kOwned && entry->emits && !notice.is_copy &&
      notice.state.silences() && !before.is(notice.state.owner, notice.state.epoch)) {
    return {Status::kTaken, entry};
  }
  const auto rises = [&](FlowState old) { return judge(old, notice.state); };
  const Outcome outcome = is_held ? Outcome{change_state(*entry, notice.state, rises), entry}
                                  : make_entry(host, lock, entry, notice, hash, now);
  if (outcome.status == Status::kOk && outcome.entry != nullptr) {
    merge(host, *outcome.entry, notice, is_held, before, now);
  }
  return outcome;
}

inline bool takes_first_claim(const Entry& entry, Instant now) {
  return entry.expires - now > backplane::kWatchLease - backplane::kClaimWindow;
}

// At the gate it races the claim, as a packet does.
inline bool end_watch(Entry& entry) {
  const uint64_t word = raw::peek(entry.state_word);
  FlowState state = FlowState::of(word);
  const bool is_watched = state.phase == Phase::kWatched;
  state.phase = Phase::kReleased;
  return is_watched && raw::swap_if(entry.state_word, word, state.word());
}

// Ends a watch that its relay has not. If all the taps have answered and none knows, none was its
// gate. But one that was wiped may have been, and only the relay can say that it never spoke there.
// Even its word is not enough once two were wiped: the other may have heard a successor.
inline void hear_inquiry(Host& host, Entry& entry, const backplane::Inquiry& reply, Instant now) {
  using enum backplane::Inquiry::Answer;
  const FlowLock lock(host, hash_of(host, entry.flow));
  if (!lock.held() || entry.gate == host.shared.self.id.node) {
    return;
  }
  if (entry.round != reply.round) {
    entry.round = reply.round;
    entry.blanks = 0;
    entry.one_forgot = entry.born < host.shared.started;
  }
  const bool is_second = reply.answer == kForgot && entry.one_forgot;
  entry.one_forgot |= reply.answer == kForgot;
  entry.blanks += is_second ? 0 : 1;
  const bool nobody_knows = entry.blanks == reply.asked && !is_second &&
                            (!entry.one_forgot || is_disowned(host.shared, entry));
  if ((reply.answer == kPlain || nobody_knows) && end_watch(entry)) {
    entry.expires = now + backplane::kTombstone;
  }
}

// For a node that may lack the entry. A tentative grant is copied as a watch.
inline void describe_entry(Shared& shared, const Entry& entry, backplane::Restore& to,
                           Instant now) {
  const FlowState state = entry.state();
  raw::assign(to.flow, entry.flow);
  to.owner_boot = entry.owner_boot;
  // One that has expired lingers once more at a tap that holds the flow.
  to.lease = entry.is_live(now) ? entry.expires - now : Duration{};
  to.owner = shared.peer(state.owner).id;
  to.epoch = entry.is_tentative() ? 0 : state.epoch;
  to.gate = entry.gate;
  to.closed = !has_ended(entry, now) ? 0 : entry.reused ? backplane::Restore::kReused : 1;
  to.orphaned = entry.orphaned;
  to.age = backplane::Age::of(entry.born, now);
  to.path = entry.path;
  to.next_seq = entry.next_seq;
  to.client_end = entry.client_end;
}

inline Status judge_claim(FlowState old, const backplane::Claim& claim, uint16_t claimant,
                          bool in_time, uint16_t offered) {
  if (old.phase == Phase::kOwned) {
    const bool succeeds = claim.epoch == old.epoch + 1 && offered == Entry::offer_mark(old.epoch);
    return succeeds || old.is(claimant, claim.epoch) ? Status::kOk : Status::kTaken;
  }
  if (old.phase != Phase::kWatched || claim.epoch != 1 || !in_time) {
    return Status::kUnknown;
  }
  if (old.owner != claimant) {
    return Status::kTaken;
  }
  return old.packets == claim.passed ? Status::kOk : Status::kMoved;
}

// A swap from kWatched that succeeds here is the handoff point.
inline Status take_claim(Host& host, Entry& entry, const backplane::Claim& claim, uint16_t claimant,
                         Instant now) {
  const bool in_time =
      claim.is_late == 0 && takes_first_claim(entry, now) && !is_link_down(host.shared, now);
  const uint16_t offered = entry.offered;
  const FlowState before = entry.state();
  if (before.phase == Phase::kWatched) {
    if (before.packets == claim.passed && claim.next_seq != 0 && claim.next_seq != entry.next_seq) {
      return Status::kMoved;
    }
    entry.unkept = claim.keep_bytes;
    entry.keep_to = entry.next_seq + claim.keep_bytes;
  }
  // The daemon must never see a new owner beside the old one's boot, which looks like a restart.
  if (before.silences() && before.epoch != claim.epoch &&
      judge_claim(before, claim, claimant, in_time, offered) == Status::kOk) {
    raw::poke(entry.owner_boot, 0);
  }
  const Status status = change_state(
      entry, {Phase::kOwned, claimant, claim.epoch},
      [&](FlowState old) { return judge_claim(old, claim, claimant, in_time, offered); });
  if (status != Status::kOk) {
    host.scratch.counters.add(Count::kClaimsRefused);
    return status;
  }
  // A claim that was refused may come again late, and its will is of an earlier handoff point.
  if (before.epoch != claim.epoch) {
    host.scratch.counters.add(Count::kClaimsWon);
    if (has_labels(entry.link)) {
      deposit_link(host, entry);
    }
    if (claim.will.size != 0) {
      raw::assign(entry.will, claim.will);
    }
  }
  entry.emits = true;
  entry.path = claim.path;
  entry.expires = now + lease_from(entry.born, backplane::kOwnLease, now);
  entry.doubt = Instant{};
  entry.orphaned = 0;
  entry.owner_boot = host.shared.peer(claimant).channel.boot;
  return status;
}

// Whether the packet in scratch would show that an owner's first bytes were lost, or be lost as one
// of them. Those are sent again, and until then nothing that lies beyond them passes.
inline bool leaves_gap(const Host& host, const Entry& entry) {
  return !entry.continued && entry.next_seq != 0 &&
         (seq_before(entry.next_seq, host.scratch.layout.seq) ||
          is_link_down(host.shared, host.now()));
}

// Whether the owner's packet, in scratch, may go to the client. It is recorded before the deciding
// step, so a successor may learn of a packet that never left, but never misses one that did.
inline bool admit(Host& host, Entry& entry, uint16_t sender, uint32_t number, Instant now) {
  const uint32_t epoch = number - backplane::emit_number(entry.flow, 0);
  if (!entry.emits || !entry.state().is(sender, epoch)) {
    return false;
  }
  entry.used = true;
  entry.continued |= host.scratch.layout.seq_end() != host.scratch.layout.seq;
  note_history(host, entry, now);
  record_sent(host.scratch, entry, now);
  return FlowState::of(raw::fetch_add(entry.state_word, FlowState::kOnePacket)).is(sender, epoch);
}

}  // namespace refract::tap
