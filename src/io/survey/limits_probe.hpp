#pragma once

#include "cover/profile.hpp"
#include "io/survey/tls_link.hpp"

namespace refract::io {

// Sets the profile's limits, and its keep-alive and MTU probing if the wait can tell. Makes up to
// five of its visits and falls silent in each, and sends each kind of odd record on a connection
// without a request. A timeout that outlasts `patience` is taken to be three times that. Throws
// Error if the site cannot be visited, or the way to it fails meanwhile.
void probe_limits(Site site, cover::Profile& profile, Duration patience);

// Whether two probes of one timer could differ so much.
bool is_alike(Duration seen, const cover::Timeout& usual);

// Whether the server ends one of its visits' idle connections when the profile says. True if
// `patience` is too short to tell. Throws likewise.
bool keeps_idle_timeout(Site site, const cover::Profile& profile, Duration patience);

}  // namespace refract::io
