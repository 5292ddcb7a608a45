#pragma once

#include "io/survey/tls_link.hpp"
#include "tcp/habits.hpp"

namespace refract::io {

// Whether a site's TCP sends as a relay's does.
struct Sending {
  enum class Kind : uint8_t { kNamed, kOther, kUnknown };

  Kind kind = Kind::kUnknown;
  // For an operator.
  std::string text;
  // If it is named. A capture shows the initial window only if a burst fills it after a silence.
  tcp::Control control = tcp::Control::kCubic;
  uint16_t initial_window = 0;

  // Completes habits that were learned from a capture. Throws Error if that spoke against this.
  void apply_to(tcp::Habits& habits) const;
};

// Finds out by TLS handshakes in which we report one segment lost (tcp::LossReaction). They ask for
// tiny segments, so that the certificate alone fills two windows, and they answer late, so that any
// site seems far and its pace shows. No request is sent, and one handshake is enough for stock
// CUBIC. A site that paces must show BBR's pace in two more (tcp::StartupPace). Throws Error if
// this user may not send and capture packets.
Sending try_loss(const Site& site);

}  // namespace refract::io
