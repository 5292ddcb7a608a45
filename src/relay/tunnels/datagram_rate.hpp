#pragma once

#include <array>

#include "relay/rate_limit.hpp"

namespace refract::relay {

// One rate for a tunnel's datagrams both ways. Each way is sure of half, and may take what the
// other leaves.
class DatagramRate {
 public:
  enum Way : uint8_t { kUp, kDown };

  // None may pass that way before this.
  [[nodiscard]] Instant next(Way way) const {
    return std::min(whole_.paid_until(), halves_[way].paid_until());
  }
  void spend(Way way, Duration cost, Duration burst, Instant now) {
    whole_.spend(cost, burst, now);
    if (halves_[way].paid_until() <= now) {
      halves_[way].spend(2 * cost, way == kUp ? kUpwardBurst : burst, now);
    }
  }

 private:
  // Upward ones come a record at a time, and no socket's buffer holds those that must wait.
  static constexpr Duration kUpwardBurst = 1s;

  RateLimit whole_;
  std::array<RateLimit, 2> halves_;
};

}  // namespace refract::relay
