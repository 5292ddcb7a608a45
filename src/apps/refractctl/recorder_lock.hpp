#pragma once

#include "apps/refractctl/change.hpp"

namespace refract::ctl {

// Held for as long as `decoy record` runs. A second recorder would double the load on the sites.
// Throws Error if another has it.
io::Descriptor lock_recorder(const io::FleetFiles& files);

// Throws Error if a recorder of 0.5.0 or earlier runs here. Each of its rounds saves the folder by
// that release's rules, under which an edit can end an opt-out.
void require_no_old_recorder(const io::FleetFiles& files, const FolderLock& lock);

}  // namespace refract::ctl
