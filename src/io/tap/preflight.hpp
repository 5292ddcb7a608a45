#pragma once

#include "config/fleet.hpp"
#include "io/system/files.hpp"

namespace refract::io {

// Throws Error with a line for each thing that this host lacks to be the tap. It changes nothing.
void check_host(const config::Tap& tap, const Path& pin_folder);
// Loads the data path and attaches it nowhere. Throws Error with the verifier's words if refused.
void check_kernel();

}  // namespace refract::io
