#pragma once

#include <ctime>

#include "wire/time.hpp"

namespace refract::io {

// Has the kernel kill this process at a set time, even if it is stopped or stuck by then.
class KillTimer {
 public:
  // Throws Error if the kernel has no timer to spare.
  KillTimer();
  KillTimer(const KillTimer&) = delete;
  KillTimer& operator=(const KillTimer&) = delete;
  ~KillTimer() { timer_delete(timer_); }

  // Replaces the time, which is one of boot_now(). kNever stops the timer.
  void set(Instant time);

 private:
  timer_t timer_{};
  Instant time_ = kNever;
};

}  // namespace refract::io
