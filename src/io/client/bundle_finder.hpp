#pragma once

#include "io/system/files.hpp"

namespace refract::io {

// The text of the one .txt or .bundle file in `folder` that has a bundle, if there is one. Its name
// does not matter, since browsers and messengers change names. Throws Error if there are more.
std::optional<std::string> read_bundle_in(const Path& folder);

}  // namespace refract::io
