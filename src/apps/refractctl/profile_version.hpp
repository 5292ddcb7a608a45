#pragma once

// Which version of the profile format a station hands out. A client refuses a whole bundle for one
// profile that is too new for it, and the operator cannot upgrade users' clients. So a station
// stays with the version that its users have, until the operator says otherwise.

#include "io/station/fleet_files.hpp"

namespace refract::ctl {

// The fleet file's `profile_version`, or else that of the last bundle, or else the newest.
uint8_t profile_version_of(const io::FleetFiles& files, const config::Fleet& fleet);

// Throws Error if `version` is newer than that. `subject` names what has it.
void require_readable(const io::FleetFiles& files, const config::Fleet& fleet, uint8_t version,
                      std::string_view subject);

// Says on standard error what the station forgoes, if it has only stayed with an older version.
void note_older_version(const io::FleetFiles& files, const config::Fleet& fleet);

}  // namespace refract::ctl
