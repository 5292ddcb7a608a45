#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "wire/time.hpp"

namespace refract::sim {

// How long a shard's work would take on a real core, with the kernel's part. A page of the lab then
// takes the 22 ms that it does there.
class Work {
 public:
  static constexpr Duration kPerFlow = 400us;
  static constexpr Duration kPerMessage = 3500ns;

  // Returns how long the shard must now stand still.
  Duration settle(double slowness, Instant now) {
    const auto takes = std::chrono::round<Duration>(std::exchange(owed, {}) * slowness);
    const Duration since = now - std::exchange(settled_, now);
    busy_ = busy_ * std::exp(-since / (1.0 * kBusyMemory)) + takes / (1.0 * kBusyMemory);
    return takes;
  }

  // The share of its recent time.
  [[nodiscard]] double busy() const { return std::min(busy_, 1.0); }

  // What it has done and not yet taken the time for.
  Duration owed{};

 private:
  static constexpr Duration kBusyMemory = 200ms;

  Instant settled_;
  double busy_ = 0;
};

}  // namespace refract::sim
