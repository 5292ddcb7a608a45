#pragma once

#include "tap/path/shared.hpp"

namespace refract::tap {

// For a new tunnel: the less loaded of two near shards that accept one, and show no more signs
// than others of refusing it after all. Null if there is none. Taps that see the same hello pass
// the same `draw`, so they tend to agree.
//
// It is one of those dealt to the tap's route group, unless that is clearly the worse choice. Pings
// and batches cost by the pair of tap and shard, so each tap should talk to few.
Peer* choose_relay(Shared& shared, uint64_t draw, Instant now);

// The crowded shards, if a new tunnel would go to one that has room.
std::vector<Peer*> shards_to_relieve(Shared& shared, uint64_t draw, Instant now);

// For a flow whose tunnel's shard is gone: as for a new tunnel, or else one that is full. Its
// greeting needs no place.
Peer* choose_greeter(Shared& shared, uint64_t draw, Instant now);

// For a dead shard's flow: one that was just heard, and none unless shards have been heard
// steadily. So a stall of the tap's own backplane, which silences them all, deposes nobody.
Peer* choose_successor(Shared& shared, uint64_t draw, Instant now);

// Whether the last word from a shard's machine was that nothing listens on its control port.
bool has_refused(const Peer& shard);

// Its relay was last started with fewer shards, and the first of those answers for all.
bool does_not_run(Shared& shared, const Peer& shard);

// Whether a shard is dead. Silence may be a cut, so only its kernel's reset shows that, or its
// relay's running without it. A firewall can reset too, so no tap may have heard the shard lately.
// Only time in which this one heard other shards counts.
bool is_gone(Shared& shared, const Peer& shard, Instant now);

}  // namespace refract::tap
