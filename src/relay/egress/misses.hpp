#pragma once

#include <atomic>
#include <cmath>

#include "wire/time.hpp"

namespace refract::relay {

// A fading count of what a relay was asked for and could not give. The fault is either the users'
// or the relay's; a tap can tell which, by comparing relays. Any thread may call it, and of two
// misses at once one may be lost.
class Misses {
 public:
  void add(uint64_t count, Instant now) {
    if (count > 0) {
      const double sum = std::exp2(doublings(now)) + static_cast<double>(count);
      one_left_at_ = now + duration_cast<Duration>(std::log2(sum) * kHalfLife);
    }
  }

  void clear() { one_left_at_ = Instant::min(); }

  // The number of binary digits in the count.
  [[nodiscard]] uint32_t digits(Instant now) const {
    return static_cast<uint32_t>(std::max(0.0, doublings(now) + 1));
  }

 private:
  static constexpr Duration kHalfLife = 30s;

  [[nodiscard]] double doublings(Instant now) const {
    const Instant one_left_at = one_left_at_;
    return one_left_at == Instant::min() ? -HUGE_VAL : (one_left_at - now) / (1.0 * kHalfLife);
  }

  std::atomic<Instant> one_left_at_ = Instant::min();
};

}  // namespace refract::relay
