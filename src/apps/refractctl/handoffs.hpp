#pragma once

#include "io/station/fleet_files.hpp"

namespace refract::ctl {

// Each has every node change that one setting of the fleet file that it runs, and then notes it in
// the folder. So neither the folder's age nor a flaw in it can hold them up, or reach a node.
void stop_handoffs(const io::FleetFiles& files);
void start_handoffs(const io::FleetFiles& files);

}  // namespace refract::ctl
