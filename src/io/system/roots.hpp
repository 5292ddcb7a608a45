#pragma once

#include <cstdlib>

#include "io/system/files.hpp"
#include "io/system/os.hpp"

namespace refract::io {

// The system's root certificates, in PEM form. SSL_CERT_FILE may name others.
inline std::string system_roots() {
  const char* chosen = std::getenv("SSL_CERT_FILE");
  return chosen != nullptr ? read_file(chosen) : os::root_certificates();
}

}  // namespace refract::io
