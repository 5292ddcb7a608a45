#pragma once

// The durations on which taps and relays must agree, and the orders among them that safety needs.

#include <algorithm>

#include "wire/time.hpp"

namespace refract::backplane {

// Liveness.
inline constexpr Duration kPingInterval = 15ms;
// A peer that has not been heard for this long, though it was due at every ping, is silent.
inline constexpr Duration kSilence = 80ms;
// A gate gives up on an owner sooner, so that the successor speaks before the client resends.
inline constexpr Duration kOwnerSilence = 60ms;

// The time between two turns of a tap. Up to seven shards ping every tap at every tick, so that a
// tap always hears several shards in a tick, and can tell one's death from a stall of its own.
inline Duration turn_interval(size_t taps, size_t shards) {
  constexpr size_t kShardsHeardInATick = 4;
  const size_t ticks = std::max<size_t>(1, std::min(taps, shards / kShardsHeardInATick));
  return kPingInterval * static_cast<int64_t>(ticks);
}

// Nodes that ping each other in turn: whether one has begun since `last`. `seed` spreads the turns
// of different pairs.
inline bool is_new_turn(Instant last, Instant now, Duration interval, uint64_t seed) {
  const uint64_t phase = seed * 0x9e3779b97f4a7c15 >> 16;
  const auto into_turn = (now.time_since_epoch().count() + phase) % interval.count();
  return interval == kPingInterval || last < now - Duration(into_turn);
}

// Watches. A relay starts none this long after the SYN: each may cost a flow with no gate a packet,
// and a client that has backed off so far has few tries left.
inline constexpr Duration kOldestSyn = 10s;
// Every tap must have stored the watch within this.
inline constexpr Duration kWatchSpread = 2 * kSilence;
// A tap waits so long before it lists its entries for a wiped one, so it has every watch that the
// other had stored. A relay may misjudge each tap's clock by half a round trip.
inline constexpr Duration kWitnessWait = kWatchSpread + kSilence;
// A detour ends so long after its first packet, and what is still away is lost. No client's TCP
// tries again sooner.
inline constexpr Duration kLongestDetour = 2 * kSilence;
// A relay keeps those packets for so long, unless its claim is open.
inline constexpr Duration kDetourPatience = kSilence;
// A relay waits so long for the offer.
inline constexpr Duration kOfferTimeout = 4s;
// It waits until so long after the SYN if the handshake is merely slow, as behind a full queue or
// an MTU black hole.
inline constexpr Duration kLongestHandshake = 25s;
// A gate waits so long for the first claim, and any other tap before it asks about a live relay's
// watch that holds nothing up.
inline constexpr Duration kClaimWindow = 26s;
// A relay that reads the answer later than this asks again: the grant may have died with its gate,
// and to use it would end a flow that has gone on as plain.
inline constexpr Duration kStaleGrant = 1s;
// A gate that is its clients' only tap, and has heard no relay for so long, ends its unused grants.
inline constexpr Duration kTakenBackAfter = 1s;
// At the gate. Any other tap keeps a watch until it hears how that ended, until kLongLinger.
inline constexpr Duration kWatchLease = 30s;
inline constexpr Duration kInquiryInterval = 250ms;
// A released watch stops a late Watch for longer than any request stays in flight.
inline constexpr Duration kTombstone = 2s;
// At the gate it lasts until no relay can start the watch again.
inline constexpr Duration kGateTombstone = kOldestSyn + kTombstone;

// Owned flows. A tap keeps one for this long after the last Claim or Own, and until kLongLinger.
inline constexpr Duration kOwnLease = 120s;
inline constexpr Duration kOwnRenewal = 40s;
// An owner gives up a flow of this age if a tap has missed a whole renewal.
inline constexpr Duration kOldestUnrenewed = 140s;
// So long before that, it closes the flow as the decoy would.
inline constexpr Duration kTimeToLeave = 5s;
// A gate that has been silent or without its link for so long is away. An owner then gives up each
// flow whose client asks for an answer.
inline constexpr Duration kGateSilence = 2s;
// A tap that sees a client try again, or leave, asks whether the owner still serves the flow. The
// owner's answer waits for a release to make it needless.
inline constexpr Duration kDoubtAnswer = 100ms;
// A tap keeps such a try for an owner that it has not heard for so long.
inline constexpr Duration kKeptAfter = 500ms;
// With no answer for so long, the tap lets a new connection's SYN end the flow.
inline constexpr Duration kDoubtForSyn = 500ms;
// A flow that has had no relay for so long is dead, at every tap.
inline constexpr Duration kOrphanLife = 4200ms;
// Its gate lets no successor speak after this. Taps count in quarters of a second.
inline constexpr Duration kLastSuccession = kOrphanLife - 600ms;

// Strays, stragglers and resets that have waited for longer are dropped.
inline constexpr Duration kLongestQueue = 200ms;

// A shard collects the ACKs that a tap holds for it this often. The tap holds none once it has not
// been asked for the lease.
inline constexpr Duration kCollectInterval = 1ms;
inline constexpr Duration kHoldLease = 20ms;

// Closed flows. For so long at least after its Release, an owner's TCP still answers the client.
inline constexpr Duration kTimeWait = 10s;
// How long an entry outlives the decoy's last packet, once the decoy has been sent a RST.
inline constexpr Duration kLinger = 10s;
// Longer than any TCP waits between two tries.
inline constexpr Duration kLongestBackoff = 130s;
// From the flow's start, for an end that may have missed its RST and has nothing to send again.
inline constexpr Duration kLongLinger = 270s;
// By then a decoy that has missed every RST has given up: Linux tries for 925 s.
inline constexpr Duration kLastRetry = kLongLinger + 925s;
// Linux's initial sequence numbers repeat after this, and a new connection passes for the old one.
inline constexpr Duration kSequenceWrap = 274s;

// A tap that starts empty. Once it hears anyone, it listens for so long to learn who is alive.
inline constexpr Duration kRollCall = kWitnessWait + 2 * kPingInterval;
// It keeps its link down for so long at most for a node that is missing.
inline constexpr Duration kLongestDarkness = 30s;

static_assert(3 * kPingInterval < kOwnerSilence && kOwnerSilence <= kSilence,
              "a few lost pings must not pass for a death");
static_assert(kOldestSyn + kOfferTimeout <= kLongestHandshake, "no offer is awaited for longer");
static_assert(kLongestHandshake + kStaleGrant <= kClaimWindow,
              "a grant is given and used before taps that miss its gate may find its flow plain");
static_assert(kClaimWindow + kTombstone < kWatchLease && kWatchLease < kOwnLease,
              "no watch ends by time while a claim can still win");
static_assert(2 * kOwnRenewal < kOwnLease, "an entry outlasts a lost renewal");
static_assert(kGateSilence + kSilence < kOrphanLife,
              "an owner is silent before a tap has it reset");
static_assert(kDoubtAnswer + kOwnerSilence < kDoubtForSyn && kDoubtForSyn < kOrphanLife,
              "a forged SYN ends no flow that an owner or its successor serves");
static_assert(kTimeWait <= kLinger, "an entry outlasts its owner's TIME-WAIT");
static_assert(kOwnLease < kLongestBackoff && kLongestBackoff < kLongLinger &&
                  kLongLinger < kSequenceWrap,
              "an entry outlasts a pause of either end, but not its sequence numbers");
static_assert(kOldestUnrenewed + 2 * kOwnRenewal < kLongLinger,
              "a flow ends well before a tap that is not told of it forgets it, or stops waiting");
static_assert(kSilence < kRollCall, "a wiped tap hears every live peer before it forwards");

// So often a tap tells crowded shards of room elsewhere.
inline constexpr Duration kRoomInterval = 500ms;

}  // namespace refract::backplane
