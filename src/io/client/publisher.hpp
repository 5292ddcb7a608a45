#pragma once

// Whether a bundle is from the publisher that the user means. Throws Error if it is not.

#include "config/bundle.hpp"

namespace refract::io {

// `expected` is a fingerprint as a person copies one: in any letter case, with any separators.
void check_publisher(const config::Bundle& bundle, std::string_view expected);

}  // namespace refract::io
