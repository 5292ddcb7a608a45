#pragma once

#include "io/station/fleet_files.hpp"

namespace refract::ctl {

// Nodes of 0.5.0 work with later ones only once their leases are off. This turns off any that the
// fleet file has, and throws Error if it cannot. `copied` is the operator's word that the nodes
// that take no orders have that file.
void end_leases(const io::FleetFiles& files, bool copied);

}  // namespace refract::ctl
