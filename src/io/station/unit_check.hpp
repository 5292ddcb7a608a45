#pragma once

#include <set>

#include "io/station/fleet_files.hpp"

namespace refract::io {

// `--check` runs as root, and a node's systemd unit does not: it runs as the owner of the node's
// folder, cannot override a file's mode or take a low port, and sees no home or temporary folder.
// Throws Error with a line for each thing that would fail there.
void check_as_unit(const FleetFiles& files, const config::Fleet& fleet, const config::Node& node,
                   std::set<Path> own_files = {});

}  // namespace refract::io
