#pragma once

#include <vector>

#include "wire/address.hpp"

namespace refract::io {

// The addresses in the first few records of a DNS answer. The resolver has followed the aliases, so
// their names, which may hold any byte, are not looked at. Nothing if it is malformed.
std::optional<std::vector<IpAddress>> addresses_in(ByteView answer);

}  // namespace refract::io
