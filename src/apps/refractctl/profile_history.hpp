#pragma once

// A user who was away knows only a decoy's older profiles, so none is lost by the way.

#include "apps/refractctl/change.hpp"
#include "changes/profiles.hpp"

namespace refract::ctl {

// A relay's copy if there is one to be had, since the folder's may have been replaced already.
std::optional<std::string> as_sent(const io::FleetFiles& folder, const std::vector<Holding>& nodes,
                                   const std::string& name);

// Throws Error if that file is such a copy, which must stay as it is.
void require_not_archive(const io::Path& path);

// For a folder whose last change is given up: notes among the former profiles of `state` those that
// it last listed, so that the next change keeps them. Adds their copies to `files`.
void note_sent_profiles(const io::FleetFiles& folder, const config::Fleet& sent, State& state,
                        Contents& files);

// However a decoy's profile has been replaced since `state`, even within its file, this lists the
// old one in `text` as an earlier one, also if the site had no table in between. It notes the
// present and former profiles in `state`, and adds to `files` those that the folder has not
// archived yet. Returns the sites that are thus listed anew. Throws Error if an old one is lost.
std::set<std::string> keep_replaced_profiles(const io::FleetFiles& folder, const Change& change,
                                             config::FleetText& text, State& state,
                                             Contents& files);

}  // namespace refract::ctl
