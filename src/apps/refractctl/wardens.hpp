#pragma once

// The rules for a change that touches a warden, or its taps.

#include "apps/refractctl/change.hpp"

namespace refract::ctl {

// Throws Error if `proposed` gives a warden taps that are not one route group's, or takes a tap
// from a warden that holds its link. Says what the carrier must do if that tap is removed
// altogether.
void require_sound_wardens(const io::FleetFiles& files, const Change& change,
                           const config::Fleet& proposed);

}  // namespace refract::ctl
