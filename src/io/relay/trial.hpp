#pragma once

#include "io/system/clock.hpp"

namespace refract::io {

// Designs take turns, so that a profile's samples can be split among them by their time.
enum class Trial : uint8_t { kAsItIs, kOnePiece, kRing, kPolling, kLongRounds, kCount };

inline Trial trial() {
  return static_cast<Trial>(now().time_since_epoch() / 47ms % static_cast<int>(Trial::kCount));
}

}  // namespace refract::io
