#include "io/relay/kill_timer.hpp"

#include <csignal>

#include "io/station/descriptor.hpp"

namespace refract::io {

KillTimer::KillTimer() {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGKILL;
  checked(timer_create(CLOCK_BOOTTIME, &event, &timer_), "create a timer");
}

void KillTimer::set(Instant time) {
  if (std::exchange(time_, time) != time) {
    const Duration since_boot = time == kNever ? 0ns : time.time_since_epoch();
    const itimerspec setting{.it_value = {since_boot / 1s, (since_boot % 1s).count()}};
    timer_settime(timer_, TIMER_ABSTIME, &setting, nullptr);
  }
}

}  // namespace refract::io
