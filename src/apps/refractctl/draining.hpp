#pragma once

// The first steps of a drain, which `drain` and `roll` share.

#include "io/station/fleet_files.hpp"
#include "wire/error.hpp"

namespace refract::ctl {

// The node stays in service.
struct CannotDrain : Error {
  using Error::Error;
};

// Returns whether every node has taken the change.
bool set_draining(const io::FleetFiles& files, const std::string& name, bool draining);

// A draining tap starts no handoff, so users who stayed on its link would be left with none.
// Waits until its warden has closed the link, or no tag comes. Otherwise it undoes the drain, and
// throws CannotDrain. `fleet` is from before the drain.
void move_users_off(const io::FleetFiles& files, const config::Fleet& fleet,
                    const config::Tap& tap);

}  // namespace refract::ctl
