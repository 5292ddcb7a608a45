#pragma once

#include "config/fleet.hpp"
#include "io/station/card.hpp"
#include "io/station/host_check.hpp"

namespace refract::io {

// Throws Error with a line for each thing that this host lacks to be the relay. It changes nothing.
void check_host(const config::Fleet& fleet, const config::Relay& relay);
// Its part about the backplane's card. `kernel` is a release, as `uname -r` prints it.
void check_card(const Card& backplane, std::string_view kernel, HostCheck& host);

}  // namespace refract::io
