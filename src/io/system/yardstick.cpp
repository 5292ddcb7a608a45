#include "io/system/yardstick.hpp"

#include <algorithm>
#include <span>
#include <thread>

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

}  // namespace

Yardstick::Yardstick(Duration span) {
  for (int i = 0; i < kSamples; ++i) {
    std::this_thread::sleep_for(span / kSamples);
    read();
  }
}

// A core has one speed alone and another beside a busy sibling, between which a median would flip.
// Anything slower than that was interrupted.
Duration Yardstick::read() {
  const Duration time = time_key_exchange();
  times_.at(count_++ % kSamples) = time;
  const std::span latest = std::span(times_).first(std::min<size_t>(count_, kSamples));
  const Duration longest = 2 * std::ranges::min(latest);
  Duration sum{};
  for (const Duration each : latest) {
    sum += std::min(each, longest);
  }
  return sum / std::ssize(latest);
}

}  // namespace refract::io
