#pragma once

// Other people's traffic on a link, as the time that it makes a frame wait.

#include <cmath>
#include <cstdint>

#include "wire/time.hpp"

namespace refract::linksim {

// The queue builds and drains in straight lines, between lengths that are drawn for every 100 ms.
// Three in ten of those are zero, and the rest exponential. It is a function of the time alone, so
// all who share a link and its seed meet the same queue.
struct CrossTraffic {
  Duration mean{};
  uint64_t seed = 0;

  [[nodiscard]] Duration wait_at(Instant time) const {
    if (mean == 0ns) {
      return 0ns;
    }
    constexpr Duration kStep = 100ms;
    const int64_t step = time.time_since_epoch() / kStep;
    const double part = time.time_since_epoch() % kStep / (1.0 * kStep);
    return duration_cast<Duration>(mean * std::lerp(length(step), length(step + 1), part));
  }

 private:
  // In units of the mean. The mixer is SplitMix64's.
  [[nodiscard]] double length(uint64_t step) const {
    constexpr double kBusy = 0.7;
    uint64_t bits = seed + step * 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    const double even = std::ldexp((bits >> 11) + 1, -53);
    return even < kBusy ? -std::log(even / kBusy) / kBusy : 0;
  }
};

}  // namespace refract::linksim
