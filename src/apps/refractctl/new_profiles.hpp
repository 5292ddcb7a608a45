#pragma once

// What a profile must be to be newly listed. One that users have already stays, with a warning,
// since refusing it would hold up every other change.
//
// A relay ends a flow as its profile says. One that was never probed says what nginx would do, so
// a censor who holds a close back, or adds an odd record, can tell its flows from the decoy's.

#include "apps/refractctl/state.hpp"

namespace refract::ctl {

// Throws Error if the profile at `path` was never probed, unless `host` is listed with it already.
void require_probed(const io::FleetFiles& files, const config::Fleet& fleet, std::string_view host,
                    const io::Path& path);

// Throws Error if a profile that was not listed at `last` was never probed, or is too large to
// send.
void check_new_profiles(const io::FleetFiles& files, const config::Fleet& fleet, const State& last);

// Names the listed decoys whose profiles would not pass as new ones, on standard error.
void warn_of_old_profiles(const io::FleetFiles& files, const config::Fleet& fleet);

}  // namespace refract::ctl
