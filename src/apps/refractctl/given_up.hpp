#pragma once

// `recover --from` gives up another folder's changes, but users may hold what that folder's relays
// handed out. Those relays can be down at the time, so it is whichever change first meets one of
// them that sees to it, before its own edit. Until then nothing overwrites such a relay.

#include "apps/refractctl/delivery.hpp"
#include "config/fleet_text.hpp"

namespace refract::ctl {

// Adds to `text` and `files` the decoys, addresses, profiles and opt-outs of each relay whose state
// was given up, and strikes that state off. Throws Error if such a relay does not hand them over.
void take_in_given_up(const io::FleetFiles& folder, const std::vector<Holding>& nodes,
                      config::FleetText& text, State& state, Contents& files);

// Throws Error if the node is a relay whose state was given up, and is not struck off yet.
void require_taken_in(const State& state, const config::Fleet& fleet, const Holding& held);

}  // namespace refract::ctl
