#pragma once

#include <algorithm>
#include <cstdint>

namespace refract::backplane {

// A ping's `load`, by which taps rank shards. Small differences in load are noise, and a new tunnel
// shows in it only later. So within a step of load, tunnels decide.
struct Load {
  static constexpr uint32_t kSteps = 8;
  // The step of a shard where a new user may get only a small seat.
  static constexpr uint32_t kCrowded = kSteps - 1;
  static constexpr uint32_t kAllTunnels = 1 << 24;

  static Load unpack(uint32_t packed) {
    return {packed >> 24 & 15, packed % kAllTunnels, packed >> 28};
  }
  [[nodiscard]] uint32_t pack() const {
    return std::min(misses, 15U) << 28 | step << 24 | std::min(tunnels, kAllTunnels - 1);
  }
  [[nodiscard]] bool is_less_than(const Load& other) const {
    return step != other.step ? step < other.step : tunnels < other.tunnels;
  }

  // Of the scarcest of time, flows, tunnels and memory.
  uint32_t step = 0;
  // Its limit is kAllTunnels.
  uint32_t tunnels = 0;
  // The binary digits in the count of what its relay was lately asked for in vain.
  uint32_t misses = 0;
};

}  // namespace refract::backplane
