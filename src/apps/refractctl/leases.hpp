#pragma once

// Moves each tap through the stages of config::Lease, in an order that is safe whichever nodes miss
// a step. A tap and the relays count majorities of the same list, so no tap is left out while that
// list changes, nor until the tap itself has the new one.

#include "apps/refractctl/change.hpp"

namespace refract::ctl {

// Lowers the stages in the change's text to those that are safe. Returns the taps that relays may
// leave out now, and must not after the change. Throws Error if the change would stop a group.
std::vector<config::Tap> lower_leases(const io::FleetFiles& files, Change& change);

// Returns once no relay can leave those out, or throws Error.
void stop_leaving_out(const io::FleetFiles& files, const Change& change,
                      const std::vector<config::Tap>& taps);

// Whether some tap could be left out, and its stage is not yet that far.
bool has_leases_to_raise(const config::Fleet& fleet);
// Takes those a stage further whose regions' taps all run the fleet file. False if there is none.
bool raise_leases(Change& change);

// Why handoffs would wait for the tap if it fell silent. Nothing if they would not.
std::optional<std::string> why_awaited(const config::Fleet& fleet, const config::Tap& tap);

}  // namespace refract::ctl
