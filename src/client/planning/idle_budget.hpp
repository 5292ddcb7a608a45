#pragma once

#include <algorithm>

#include "client/planning/forecast.hpp"

namespace refract::client {

// Bounds what is spent on visits that no page or transfer needs: listening, small talk, and tries
// that keep failing. Where only heavy decoys work, each of those costs about a megabyte.
//
// A visit is paid off in time. Until then it is a debt, and a visit may start only if the debt
// stays small.
class IdleBudget {
 public:
  IdleBudget(float bytes_per_hour, Duration most_debt)
      : bytes_per_hour_(kAim * bytes_per_hour), most_debt_(most_debt) {}

  [[nodiscard]] Duration time_for(float bytes) const {
    return std::chrono::round<Duration>(1h * (bytes / bytes_per_hour_));
  }
  [[nodiscard]] float bytes_in(Duration time) const { return bytes_per_hour_ * ratio(time, 1h); }
  [[nodiscard]] bool allows(float bytes, Instant now) const {
    return paid_until_ <= now || paid_until_ + time_for(bytes) <= now + most_debt_;
  }
  void spend(float bytes, Instant now) { paid_until_ = paid_off(bytes, now); }
  // When the next listening visit is due, if one of `bytes` is about to be paid for. They wait for
  // no debt, or an answer would be later than its line was. They slow to half the budget instead.
  [[nodiscard]] Instant next_listener(float bytes, float mean_bytes, Instant now) const {
    const Instant paid = paid_off(bytes, now);
    return paid_until_ > now ? std::min(now + 2 * time_for(mean_bytes), paid) : paid;
  }
  void forgive() { paid_until_ = {}; }

 private:
  // The rest is for the debt, and for what packets cost beyond their estimate.
  static constexpr float kAim = 0.85F;
  // Visits that a tunnel cannot live without may run up more, but not for ever.
  static constexpr Duration kOverdraft = 3min;

  [[nodiscard]] Instant paid_off(float bytes, Instant now) const {
    return std::min(std::max(paid_until_, now) + time_for(bytes), now + most_debt_ + kOverdraft);
  }

  float bytes_per_hour_;
  Duration most_debt_;
  Instant paid_until_{};
};

}  // namespace refract::client
