#pragma once

// What the first segment of a TLS hello tells. The rest of it may be missing.

#include "wire/bytes.hpp"

namespace refract::census {

// In lower case. Nothing unless it is whole, and could be a site's.
std::optional<std::string> name_asked_for(ByteView client_hello);

bool chooses_tls13(ByteView server_hello);

}  // namespace refract::census
