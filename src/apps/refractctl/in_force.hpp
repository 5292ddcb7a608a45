#pragma once

// The rules for a change that need the folder or the nodes. changes/edits.hpp has the others.

#include "apps/refractctl/change.hpp"

namespace refract::ctl {

// The fleet that was last saved for the nodes. Empty for a new station. Where neither the folder
// nor a node has a copy of it, the fleet file is taken to be in force as it stands.
config::Fleet fleet_in_force(const io::FleetFiles& files, const State& last,
                             const std::vector<Holding>& nodes);

// Writes the statement about source filters into each tap's table that lacks it: false for a new
// tap, which then only observes, and true for one that is in service.
void hold_new_taps_back(const io::FleetFiles& files, const Change& change, config::FleetText& text);

// Throws Error if the release's fleet file would cut off a node that is in use, undo its removal,
// or disarm a warden, or if a running node could not read it.
void require_safe(const io::FleetFiles& files, const Change& change, const Release& release);

// Sets the record of each site aside that has lost its table, or the next survey would list it
// again. An edit that brings the table back brings the record back too.
void follow_removed_sites(const io::FleetFiles& files, const config::Fleet& in_force,
                          const config::Fleet& proposed, Contents& changed);

// Whether the nodes have yet to hear of them, or the folder has.
enum class Moves : uint8_t { kProposed, kRecovered };

// A node key belongs to one machine, which may have been stolen since it was last heard. So a key
// stays only if both fleets list its node alike, or the node still answers to it. This adds the
// deletions of the others to `changed`.
void revoke_node_keys(const io::FleetFiles& files, const config::Fleet& in_force,
                      const config::Fleet& proposed, Moves moves, Contents& changed);

}  // namespace refract::ctl
