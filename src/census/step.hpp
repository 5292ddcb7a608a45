#pragma once

// The packets that a census reads: four of each HTTPS connection, and all that the clients of a few
// send. The kernel picks them out with this code too.

#include "wire/frame.hpp"

namespace refract::census {

inline constexpr uint16_t kPort = 443;

enum class Step : uint8_t { kNone, kSyn, kSynAck, kClientHello, kServerHello, kLater };

// One port in 32. Linux gives clients the even ones, so the lowest bit is passed over.
inline bool is_followed(uint16_t client_port) { return (client_port >> 1) % 32 == 21; }

// Whichever way the frame goes, `layout` gets its source as the decoy and its target as the client.
inline Step step_of(const Head& head, Layout& layout) {
  constexpr uint8_t kHandshake = 22, kClientHello = 1, kServerHello = 2;
  if (!locate_frame(head, Side::kDecoy, layout)) {
    return Step::kNone;
  }
  const bool from_server = layout.flow.key.decoy.port == kPort;
  if (from_server == (layout.flow.key.client.port == kPort)) {
    return Step::kNone;
  }
  if (layout.has(Layout::kSyn) && layout.has(Layout::kAck) == from_server) {
    return from_server ? Step::kSynAck : Step::kSyn;
  }
  const uint8_t* record = frame::at(head, layout.payload);
  if (layout.payload_size() > 5 && record[0] == kHandshake && record[1] == 3 &&
      record[5] == (from_server ? kServerHello : kClientHello)) {
    return from_server ? Step::kServerHello : Step::kClientHello;
  }
  return !from_server && is_followed(layout.flow.key.decoy.port) ? Step::kLater : Step::kNone;
}

inline Side sender_of(Step step) {
  return step == Step::kSynAck || step == Step::kServerHello ? Side::kDecoy : Side::kClient;
}

}  // namespace refract::census
