#pragma once

#include <ctime>

#include "wire/time.hpp"

namespace refract::io {

// The clock of taps and relays, which XDP reads too. Unlike now() it runs while the machine is
// suspended, so no entry outlasts that. Readings of the two must not be compared.
inline Instant boot_now() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Instant(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

}  // namespace refract::io
