#pragma once

// `recover --from` gives up another folder's changes, but users may hold what that folder's relays
// handed out. Those relays can be down at the time, so it is whichever change first meets one of
// them that sees to it.

#include "apps/refractctl/change.hpp"

namespace refract::ctl {

// Adds to `text` and `files` the decoys, profiles and opt-outs of each relay whose state was given
// up, and strikes that state off. Throws Error if such a relay does not hand them over.
void take_in_given_up(const io::FleetFiles& folder, const Change& change, config::FleetText& text,
                      State& state, Contents& files);

}  // namespace refract::ctl
