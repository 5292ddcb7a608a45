#pragma once

#include "io/survey/tls_link.hpp"

namespace refract::io {

// Whether a site's TCP sends as a relay's does.
struct Sending {
  enum class Kind : uint8_t { kCubic, kOther, kUnknown };

  Kind kind = Kind::kUnknown;
  // For an operator.
  std::string text;
};

// Finds out by TLS handshakes in which we report one segment lost (tcp::LossReaction). They ask for
// tiny segments, so that the certificate alone fills two windows, and they answer late, so that any
// site seems far and its pace shows. No request is sent, and one handshake is enough for CUBIC.
// Throws Error if this user may not send and capture packets.
Sending try_loss(const Site& site);

}  // namespace refract::io
