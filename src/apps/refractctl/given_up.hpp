#pragma once

// `recover --from` gives up another folder's changes, but users may hold what that folder's relays
// handed out. So the folder takes in the union of the two, and what has no union is lost only on
// the operator's word. Those relays can be down at the time, so it is whichever change first meets
// one of them that sees to it, before its own edit. Until then such a relay is neither overwritten,
// exported nor removed.

#include "apps/refractctl/delivery.hpp"
#include "changes/branches.hpp"
#include "config/fleet_text.hpp"

namespace refract::ctl {

// A file of a state, from the folder if it is right there, or else from any node that has it.
std::optional<std::string> find_file(const io::FleetFiles& files, const std::vector<Holding>& nodes,
                                     const std::string& name, const std::string& hash);

// That state, migrated, with its files from there.
Branch branch_of(const io::FleetFiles& files, const std::vector<Holding>& nodes,
                 const State& state);

// Notes in `state` which relays, of `fleet` or of another branch, hold a state that it has given
// up, or did not say.
void note_unheard(const config::Fleet& fleet, const std::vector<Holding>& nodes, State& state);

// Adds to `state` what each node has refused whose state was given up, and its former profiles.
void heed_given_up(const io::FleetFiles& folder, const std::vector<Holding>& nodes, State& state);

// Adds to `text` and `files` the decoys, addresses and profiles of each such relay, and strikes its
// state off. It lists no site that has been refused. Throws Error if something cannot be taken in,
// unless its node is among the `forgone`.
void take_in_given_up(const io::FleetFiles& folder, const std::vector<Holding>& nodes,
                      const std::set<std::string>& forgone, config::FleetText& text, State& state,
                      Contents& files, News& news);

// Throws Error if the node is a relay whose state was given up, and is not struck off yet.
void require_taken_in(const State& state, const config::Fleet& fleet, const Holding& held);

// Throws Error if the relay may hold such a state.
void require_heard(const State& state, const std::string& relay);

}  // namespace refract::ctl
