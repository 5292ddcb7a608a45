#pragma once

#include "tls/persona.hpp"

namespace refract::sim {

// Chromium, with its two-segment hello, but accepting TlsServer's Ed25519 signatures.
const tls::Persona& persona();

}  // namespace refract::sim
