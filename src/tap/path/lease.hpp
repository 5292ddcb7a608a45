#pragma once

// Relays may take flows over without a tap only if that tap is sure to know it, even when it is cut
// off. So the taps of a region give each other short leases, with every ping and pong. A tap that
// lacks those of a majority, itself counted, is *fenced* (fence.hpp) until it has them again and
// has caught up. A shard leaves it out only on a majority's *word* that their leases have lapsed.
// No tap has a lease and a word outstanding for the same peer, so the two majorities cannot both
// exist. model/lease_*.pml check these rules.

#include "tap/path/shared.hpp"

namespace refract::tap {

// An older time stamp asks for no lease and renews none.
inline constexpr Duration kFreshStamp = 500ms;
static_assert(backplane::kLongestLeaseTurn + backplane::kSilence < kFreshStamp);

inline bool has_lease(const Shared& shared, Instant now) {
  return !raw::peek(shared.lease.is_needed) || now < shared.lease.until;
}

// Whether it has yet to catch up since a gap in its lease.
inline bool has_gap(const Shared& shared) {
  return raw::peek(shared.informed_generation) < raw::peek(shared.lease.gap_generation);
}

inline bool is_fenced(const Shared& shared, Instant now) {
  const bool is_leased = has_lease(shared, now);
  raw::fence();
  return !is_leased || has_gap(shared);
}

// What peers have told it so far may lack flows that were taken over without it.
inline void note_gap(Shared& shared) {
  raw::poke(shared.lease.gap_generation, raw::fetch_add(shared.generation, 1) + 1);
  raw::fence();
}

// Call it before anything that depends on Shared::is_informed().
inline void review_lease(Shared& shared, Instant now) {
  if (!has_lease(shared, now) && shared.is_informed()) {
    note_gap(shared);
  }
}

// A shard has had a majority's word against this tap, at some time since the gap that `mark` names.
// A lease that has had no gap since then has outlasted a clock that stood still.
inline void hear_of_lapse(Shared& shared, uint32_t mark, Instant now) {
  if (mark == backplane::lapse_mark(shared.self.boot + raw::peek(shared.generation)) &&
      now < shared.lease.until && raw::peek(shared.lease.voter_count) != 0) {
    shared.lease.until = shared.lease.void_before = now;
    note_gap(shared);
  }
}

template <typename Visit>
void visit_voters(Shared& shared, Visit visit) {
#pragma GCC unroll 1
  for (uint32_t i = 0; i < OwnLease::kMostVoters && i < raw::peek(shared.lease.voter_count); ++i) {
    visit(shared.peer(shared.lease.voters[i]));
  }
}

// After a peer's lease has come.
inline void count_votes(Shared& shared, Scratch& scratch, Instant now) {
  raw::poke(scratch.tally, 1);
  scratch.oldest_vote = now;
  visit_voters(shared, [&](const Peer& voter) {
    if (const Instant from = voter.lease.held_from;
        now - from < kFreshStamp && shared.lease.void_before < from) {
      raw::poke(scratch.tally, raw::peek(scratch.tally) + 1);
      if (from < scratch.oldest_vote) {
        scratch.oldest_vote = from;
      }
    }
    raw::fence();
  });
  const uint32_t voters = raw::peek(shared.lease.voter_count);
  if (voters == 0 || 2 * raw::peek(scratch.tally) <= voters + 1) {
    return;
  }
  if (!has_lease(shared, now)) {
    note_gap(shared);
  }
  shared.lease.until = scratch.oldest_vote + backplane::kTapLease;
}

// What a tap has outstanding for a peer, and until when. It is one word, so that two processors
// cannot give a lease and a word at once.
class Promise {
 public:
  enum Kind : uint8_t { kLease, kWord };

  // Fails while one of the other kind may hold.
  static bool give(uint64_t& promise, Kind kind, Instant until, Instant now) {
    const uint64_t old = raw::peek(promise);
    const uint64_t wanted = word_of(kind, until);
    if ((old & 1) != kind) {
      return old < word_of(kind, now) && raw::swap_if(promise, old, wanted);
    }
    return wanted <= old || raw::swap_if(promise, old, wanted);
  }

 private:
  static uint64_t word_of(Kind kind, Instant time) {
    return static_cast<uint64_t>(time.time_since_epoch().count()) << 1 | kind;
  }
};

inline constexpr Duration kLeaseWait = backplane::with_drift(backplane::kTapLease);
inline constexpr Duration kWordWait = backplane::with_drift(backplane::kLapseWord);

// For a time stamp of the peer's that came at `heard`. Here and below, a tap that has started empty
// first waits out whatever it may have promised before.
inline bool grant_lease(const Shared& shared, Peer& tap, Instant heard, Instant now) {
  if (now < tap.lease.accused_until || now - heard > kFreshStamp) {
    return false;
  }
  if (tap.lease.asked < heard) {
    tap.lease.asked = heard;
  }
  return now - shared.started > kWordWait &&
         Promise::give(tap.lease.promise, Promise::kLease, heard + kLeaseWait, now);
}

inline bool may_be_left_out(Shared& shared, const Peer& tap) {
  return tap.lease.may_be_left_out && !tap.lease.is_unbound &&
         !shared.series_of(tap.id.node).was_seen;
}

// None is given on a peer that asks for a lease, so that the last one runs out.
inline void give_words(Shared& shared, Scratch& scratch, backplane::TapIds& lapsed, Instant now) {
  raw::poke(scratch.tally, 0);
  visit_voters(shared, [&](Peer& tap) {
    if (may_be_left_out(shared, tap) && now - tap.lease.asked > kFreshStamp &&
        now - shared.started > kLeaseWait &&
        Promise::give(tap.lease.promise, Promise::kWord, now + kWordWait, now)) {
      if (const uint64_t count = raw::peek(scratch.tally); count < lapsed.size()) {
        lapsed[count] = tap.id.node;
        raw::poke(scratch.tally, count + 1);
      }
    }
  });
}

}  // namespace refract::tap
