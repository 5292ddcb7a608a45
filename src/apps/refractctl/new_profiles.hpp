#pragma once

// What a profile must be to be newly listed. One that users have already stays, with a warning,
// since refusing it would hold up every other change.
//
// A new one needs the evidence of cover::Vetting: that relays can pass for the site's TCP, that
// they end its flows as it does, and that it publishes nobody's secret.

#include "apps/refractctl/folder.hpp"

namespace refract::ctl {

// Throws Error if the profile at `path` lacks that evidence, unless `host` is listed with it
// already.
void require_vetted(const io::FleetFiles& files, const config::Fleet& fleet, std::string_view host,
                    const io::Path& path);

// Throws Error if a profile that was not listed at `last` lacks it, is too large to send, or is
// too new for users' clients.
void check_new_profiles(const io::FleetFiles& files, const config::Fleet& fleet, const State& last);

// Names the listed decoys whose profiles are too large or were never probed, on standard error.
void warn_of_old_profiles(const io::FleetFiles& files, const config::Fleet& fleet);

}  // namespace refract::ctl
