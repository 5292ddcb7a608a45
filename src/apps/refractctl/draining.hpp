#pragma once

#include "changes/maintenance.hpp"
#include "io/station/fleet_files.hpp"

namespace refract::ctl {

// Returns whether every node has taken the change.
bool set_draining(const io::FleetFiles& files, const std::vector<std::string>& names, bool drains,
                  bool by_roll = false);

}  // namespace refract::ctl
