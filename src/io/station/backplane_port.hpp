#pragma once

#include "io/station/descriptor.hpp"
#include "wire/address.hpp"

namespace refract::io {

// A node's UDP socket on the backplane. It does not block, and what it sends is urgent: it has the
// mark, and no checksum (backplane::is_urgent).
Descriptor bind_backplane(const Endpoint& local);

}  // namespace refract::io
