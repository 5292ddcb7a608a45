#pragma once

#include "io/survey/tls_link.hpp"

namespace refract::io {

// Whether a site's TCP shrinks its segments when long ones are lost (tcp::MtuSearch). Finds out by
// a TLS handshake whose long segments we drop, as a black hole would. That takes 7 s, or twice as
// long for each halving if the handshake is shorter than the first size that Linux falls to.
// Nothing if it would outlast `patience`, or the server hangs up first. Throws as TlsLink does.
std::optional<bool> try_black_hole(const Site& site, Duration patience);

}  // namespace refract::io
