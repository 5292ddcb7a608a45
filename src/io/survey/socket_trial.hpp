#pragma once

#include "cover/profile.hpp"
#include "io/survey/tls_link.hpp"

namespace refract::io {

// Makes up to eight of the profile's WebSockets as a user's plain visits would, which takes as long
// as three of them. If the site treats those otherwise than its visitors', the profile loses its
// sockets, and the result says why. Throws Error if the site cannot be visited, or has no
// other visits.
std::optional<std::string> try_sockets(Site site, cover::Profile& profile);

}  // namespace refract::io
