#pragma once

// A relay ends a flow as its profile says. One that was never probed says what nginx would do, so
// a censor who holds a close back, or adds an odd record, can tell its flows from the decoy's.

#include "io/station/fleet_files.hpp"

namespace refract::ctl {

// Throws Error if the profile at `path` was never probed, unless `host` is listed with it already.
void require_probed(const io::FleetFiles& files, const config::Fleet& fleet, std::string_view host,
                    const io::Path& path);

// Names the listed decoys whose profiles were never probed, on standard error.
void warn_of_unprobed(const io::FleetFiles& files, const config::Fleet& fleet);

}  // namespace refract::ctl
