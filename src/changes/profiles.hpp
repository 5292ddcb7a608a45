#pragma once

// How a fleet file and a state name a site's profiles.

#include "changes/state.hpp"

namespace refract::ctl {

// The files of its present profile and its earlier ones, newest first.
std::vector<std::string> profiles_of(const config::Decoy& decoy);

// Where the folder keeps the profile that has this hash, whatever else it is called.
std::string archive_name(std::string_view hash);

// Merges two lists of hashes that are newest first, so that a cut spares the newest of each.
std::vector<std::string> interleaved(std::vector<std::string> ours,
                                     const std::vector<std::string>& theirs);

// Passes over a profile that is damaged, or another site's, since that must hold up no opt-out.
void note_starter(State& state, const std::string& host, std::string_view profile);

}  // namespace refract::ctl
