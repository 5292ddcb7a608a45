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

// A core has one speed alone and another beside a busy sibling. A profile's reading is taken after
// its browser has stopped, and a client's in service, so only the quick ones compare.
Duration Yardstick::read() {
  constexpr size_t kQuickShare = 10;
  times_.at(count_++ % kSamples) = time_key_exchange();
  std::array sorted = times_;
  const std::span latest = std::span(sorted).first(std::min<size_t>(count_, kSamples));
  std::ranges::sort(latest);
  return latest[latest.size() / kQuickShare];
}

}  // namespace refract::io
