#pragma once

// The daemon's part in leases. The data path has the rules (path/lease.hpp).

#include "config/fleet.hpp"
#include "tap/path/lease.hpp"

namespace refract::tap {

// Once the fleet's taps have their places among the peers.
void list_leases(Shared& shared, const config::Fleet& fleet, const config::Tap& self);

// Call it before anything that depends on Shared::is_informed().
void tend_own_lease(Shared& shared, Instant now);

// Never 0.
uint32_t digest_of(const DecoyFilter& decoys);

// Keeps Shared::decoys_of_all. A silent tap may have missed a decoy's listing, and its fence would
// then let that decoy be heard.
void compare_decoys(Shared& shared, Instant now);

// A tap that its peers hear may still be too slow for the shards, or out of their reach. It gets no
// lease while most of them say so. Call it at every tick.
void hear_accusations(Shared& shared, Instant now);

// Ping::lease_from. A tap whose daemon is dead asks for no lease, and gets them this way.
Instant offer_lease(Shared& shared, Peer& tap, Instant now);

// By node.
std::vector<uint16_t> seen_in_series(const Shared& shared);

}  // namespace refract::tap
