#pragma once

#include "client/host.hpp"

namespace refract::io {

// The state in English, with what the user can do about it.
std::string_view describe(client::Status status);

}  // namespace refract::io
