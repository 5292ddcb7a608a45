#pragma once

// Designs under trial. With EXP_SIDES="0 1 3" they take turns of 53 ms by the boot clock, so that
// one run's samples can be split by side. Each number is a set of the bits below.

#include <cstdlib>
#include <sstream>
#include <vector>

#include "wire/time.hpp"

namespace refract::experiment {

enum Bit : uint8_t {
  kBuildAhead = 1,
  kFewerReads = 2,
  kQuietSocket = 4,
  kLongRounds = 8,
  kNoPolling = 16,
  kHugeText = 32,
  kSpin = 64
};

inline const std::vector<unsigned> sides = [] {
  const char* text = getenv("EXP_SIDES");
  std::istringstream words(text != nullptr ? text : "0");
  std::vector<unsigned> all;
  for (unsigned side = 0; words >> side;) {
    all.push_back(side);
  }
  return all;
}();
inline unsigned side = sides[0];

inline unsigned side_at(Instant now) { return sides[now.time_since_epoch() / 53ms % sides.size()]; }
inline bool has(Bit bit) { return (side & bit) != 0; }

}  // namespace refract::experiment
