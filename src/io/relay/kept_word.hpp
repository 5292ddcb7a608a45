#pragma once

#include <memory>

#include "io/system/files.hpp"
#include "relay/taps/route_group.hpp"

namespace refract::io {

// Maps a relay's file in `folder`, and makes it if need be. The folder must be in memory, as /run
// is: a write then never waits, outlasts the process, and no older one is found after a power cut.
// Throws Error.
std::shared_ptr<relay::RouteGroup::KeptWord> map_kept_word(const Path& folder, uint16_t relay);

}  // namespace refract::io
