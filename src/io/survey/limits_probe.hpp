#pragma once

#include "cover/profile.hpp"
#include "io/survey/tls_link.hpp"

namespace refract::io {

// Makes two of the profile's visits and falls silent in each, and sends each kind of odd record on
// a connection without a request. A timer that outlasts `patience` is taken to be three times that.
// Throws Error if the site cannot be visited, or the way to it fails meanwhile.
cover::Limits probe_limits(const Site& site, const cover::Profile& profile, Duration patience);

}  // namespace refract::io
