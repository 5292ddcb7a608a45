#pragma once

// A user who was away knows only a decoy's older profiles, so none is lost by the way.

#include "apps/refractctl/delivery.hpp"
#include "config/fleet_text.hpp"

namespace refract::ctl {

// Where the folder keeps the profile that has this hash, whatever else it is called.
std::string archive_name(std::string_view hash);

// Throws Error if that file is such a copy, which must stay as it is.
void require_not_archive(const io::Path& path);

// Merges two lists of hashes that are newest first, so that a cut spares the newest of each.
std::vector<std::string> interleaved(std::vector<std::string> ours,
                                     const std::vector<std::string>& theirs);

// However a decoy's profile has been replaced since `state`, even within its file, this lists the
// old one in `text` as an earlier one, also if the site had no table in between. It notes the
// present and former profiles in `state`, and adds to `files` those that the folder has not
// archived yet. Throws Error if an old one is lost.
void keep_replaced_profiles(const io::FleetFiles& folder, const std::vector<Holding>& nodes,
                            config::FleetText& text, State& state, Contents& files);

}  // namespace refract::ctl
