#pragma once

// What a signature covers, in a bundle and in an invitation alike: all fields but the publisher.

#include "config/bundle.hpp"

namespace refract::config {

Bytes write_body(const Bundle& bundle);
// Throws Error.
Bundle read_body(ByteView body);

}  // namespace refract::config
