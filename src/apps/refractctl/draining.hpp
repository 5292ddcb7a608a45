#pragma once

#include "changes/maintenance.hpp"
#include "io/station/fleet_files.hpp"

namespace refract::ctl {

// Under the folder's lock. Throws Error while a roll's command may be running for that node.
void require_no_command_for(const io::FleetFiles& files, const std::string& name);

// Returns whether every node has taken the change.
bool set_draining(const io::FleetFiles& files, const std::vector<std::string>& names, bool drains,
                  bool by_roll = false);

}  // namespace refract::ctl
