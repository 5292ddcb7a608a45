#pragma once

// A flow's first request must be valid HTTP, since the decoy gets it. What the offer leaves of its
// cookie carries early frames, in base64url, which the decoy cannot tell from the random characters
// that stand there otherwise.

#include "tunnel/lane.hpp"

namespace refract::tunnel {

// Four characters hold three bytes, and the offer counts such groups in one byte.
inline constexpr size_t kGroupChars = 4;
inline constexpr size_t kGroupBytes = 3;

// How many groups to use of so many characters. None if no frame would fit.
constexpr uint8_t frame_groups(size_t characters) {
  constexpr size_t kLeastFrame = 8;
  const size_t groups = std::min<size_t>(characters / kGroupChars, UINT8_MAX);
  return groups * kGroupBytes < Lane::kEarlyOverhead + kLeastFrame ? 0 : groups;
}

// The bytes of frames that so many characters hold.
constexpr size_t cookie_room(size_t characters) {
  return std::max(frame_groups(characters) * kGroupBytes, Lane::kEarlyOverhead) -
         Lane::kEarlyOverhead;
}

// `groups` are random characters of base64url, and stay so if the lane is in no tunnel. `end` is
// the offset after their record. Call these before the lane gets a body in that record.
void seal_cookie(Lane& lane, uint64_t end, MutableBytes groups, Instant now);
void open_cookie(Lane& lane, uint64_t end, ByteView groups, Instant now);

}  // namespace refract::tunnel
