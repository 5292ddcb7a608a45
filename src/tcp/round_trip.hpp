#pragma once

#include "tcp/kernel_clock.hpp"

namespace refract::tcp {

inline constexpr Duration kMinTimeout = 200ms;
inline constexpr Duration kMaxTimeout = 120s;

// RFC 6298 as Linux bends it: the floor applies to the variance and not to the sum, a falling
// round trip barely raises the variance, and the variance decays once per flight.
class RoundTrip {
 public:
  explicit RoundTrip(const KernelClock& clock) : clock_(clock), timeout_(clock.to_ticks(1s)) {}

  // `acked` and `sent` are stream offsets, which tell when a flight has passed.
  void sample(Micros oldest, Micros newest, int64_t acked, int64_t sent);
  void set_timeout(Ticks timeout) { timeout_ = timeout; }
  void back_off() { timeout_ = std::min(2 * timeout_, clock_.to_ticks(kMaxTimeout)); }
  void undo_backoff(int times) {
    timeout_ = std::max(timeout_ >> std::min(times, 10), clock_.to_ticks(kMinTimeout));
  }

  [[nodiscard]] Micros smoothed() const { return smoothed8_ >> 3; }
  // In eighths of a microsecond.
  [[nodiscard]] int64_t smoothed8() const { return smoothed8_; }
  [[nodiscard]] Micros least() const { return least_; }
  [[nodiscard]] Ticks timeout() const { return timeout_; }

 private:
  const KernelClock& clock_;
  int64_t smoothed8_ = 0;
  // These three are four times the mean deviation.
  Micros deviation_ = 0;
  Micros flight_deviation_ = 0;
  Micros margin_ = 0;
  int64_t flight_end_ = 0;
  Micros least_ = UINT32_MAX;
  Ticks timeout_;
};

}  // namespace refract::tcp
