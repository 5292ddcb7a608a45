#pragma once

// The migration of a folder that has no state, as 0.3.0 and earlier stored it. Its last fleet file
// and its copies of profiles tell what a state would. changes/migration.hpp reads older states.

#include "apps/refractctl/holding.hpp"

namespace refract::ctl::stateless {

std::vector<uint8_t> live_keys(const io::FleetFiles& files);

// By host, the files of the profiles that users may have.
std::map<std::string, std::string> listed_files(const io::FleetFiles& files);

// Notes the former profiles in the folder's first state, whose sites are `kept`.
// Returns the hashes of the profiles that were last sent, and archives those.
io::Hashes note_history(const io::FleetFiles& files, const std::vector<Holding>& nodes,
                        const std::vector<config::Decoy>& kept, State& state);

// Once the first state has its profiles.
void note_starters(const io::FleetFiles& files, State& state);

}  // namespace refract::ctl::stateless
