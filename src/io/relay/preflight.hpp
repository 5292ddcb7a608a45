#pragma once

#include "config/fleet.hpp"

namespace refract::io {

// Throws Error with a line for each thing that this host lacks to be the relay. It changes nothing.
void check_host(const config::Fleet& fleet, const config::Relay& relay);

}  // namespace refract::io
