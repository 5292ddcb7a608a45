#include "io/system/yardstick.hpp"

#include <algorithm>
#include <array>

#include "crypto/key.hpp"
#include "io/system/clock.hpp"

namespace refract::io {
namespace {

// The first exchange only warms the caches.
Duration time_key_exchange() {
  constexpr crypto::Key kAny{9};
  Instant start;
  for (int i = 0; i < 2; ++i) {
    start = now();
    static_cast<void>(crypto::agree(kAny, kAny));
  }
  return now() - start;
}

Duration median_time() {
  std::array<Duration, 101> times{};
  std::ranges::generate(times, time_key_exchange);
  std::ranges::sort(times);
  return times[times.size() / 2];
}

}  // namespace

Yardstick::Yardstick() : usual_(median_time()) {}

// Equal steps up and down settle at the median, whatever interrupts a measurement.
Duration Yardstick::read() {
  constexpr int kSteps = 100;
  usual_ += (time_key_exchange() > usual_ ? usual_ : -usual_) / kSteps;
  return usual_;
}

}  // namespace refract::io
