#pragma once

// Other people's traffic on a link, as the time that it makes a frame wait.

#include <cmath>
#include <cstdint>

#include "wire/time.hpp"

namespace refract::linksim {

// It is a function of the time alone, so all who share a link and its seed meet the same queue.
struct CrossTraffic {
  Duration mean{};
  uint64_t seed = 0;
  bool is_sawtooth = false;

  [[nodiscard]] Duration wait_at(Instant time) const {
    return mean == 0ns
               ? 0ns
               : duration_cast<Duration>(mean * (is_sawtooth ? sawtooth(time) : bursts(time)));
  }

 private:
  // Many short flows: straight lines between lengths that are drawn for every 100 ms. Three in ten
  // of those are zero, and the rest exponential.
  [[nodiscard]] double bursts(Instant time) const {
    constexpr Duration kStep = 100ms;
    constexpr double kBusy = 0.7;
    const auto length = [&](uint64_t step) {
      return std::max(-std::log(even(step) / kBusy), 0.0) / kBusy;
    };
    const int64_t step = time.time_since_epoch() / kStep;
    return std::lerp(length(step), length(step + 1),
                     time.time_since_epoch() % kStep / (1.0 * kStep));
  }

  // A few long flows: the queue grows for 2 s, to between one and three times its mean, and drains
  // at once when they back off.
  [[nodiscard]] double sawtooth(Instant time) const {
    constexpr Duration kPeriod = 2200ms;
    constexpr double kRising = 0.9;
    const Duration since = time.time_since_epoch() + duration_cast<Duration>(kPeriod * even(0));
    const double part = since % kPeriod / (1.0 * kPeriod);
    return (1 + 2 * even(since / kPeriod)) * std::min(part / kRising, (1 - part) / (1 - kRising));
  }

  // In (0, 1]. The mixer is SplitMix64's.
  [[nodiscard]] double even(uint64_t step) const {
    uint64_t bits = seed + step * 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return std::ldexp((bits >> 11) + 1, -53);
  }
};

}  // namespace refract::linksim
