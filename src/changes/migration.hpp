#pragma once

// Reads what earlier releases stored. They kept no log of refusals: the state had lists of removed
// nodes, replaced keys and ended consents, the fleet file had the opt-outs, and a site's record
// said whether a survey had unlisted it. Version 0.5.0 and earlier noted only the opt-outs.

#include <functional>

#include "changes/state.hpp"

namespace refract::ctl {

// `state` has been read from `body`.
void migrate_state(const nlohmann::json& body, State& state);

// A file of the folder. Nothing if it is missing or out of reach.
using ReadFile = std::function<std::optional<std::string>(const std::string& name)>;

// Adds the refusals that only the state's fleet and the sites' records tell of. A site that is
// unlisted for no stated reason counts as unlisted by hand.
void migrate_sites(const config::Fleet& fleet, const ReadFile& read, State& state);

// Gives each opt-out a mark that follows from its table. A copy of the fleet file that has no state
// beside it thus merges as the state would have.
void note_opted_out_tables(const config::Fleet& fleet, Refusals& refusals);

}  // namespace refract::ctl
