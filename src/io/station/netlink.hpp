#pragma once

#include <map>

#include "wire/bytes.hpp"

namespace refract::io {

// Asks the kernel about one link or route, and returns the answer's attributes by type: none if it
// knows no such thing. `request` is a header of `header_size` bytes, and any attributes. The
// answer's own such header comes as type 0.
std::map<uint16_t, Bytes> ask_rtnetlink(uint16_t type, ByteView request, size_t header_size);

}  // namespace refract::io
