#include "io/client/wait_probe.hpp"

#include <asio/post.hpp>
#include <thread>

#include "io/system/clock.hpp"
#include "io/system/os.hpp"

namespace refract::io {
namespace {

constexpr size_t kRemembered = 256;
constexpr size_t kQuantiles = 64;
constexpr int kSamplesPerRead = 8;
constexpr Duration kSleep = 5ms;

}  // namespace

WaitProbe::WaitProbe() { asio::post(thread_, os::block_signals); }

cover::Quantiles WaitProbe::read() {
  if (!measuring_.exchange(true)) {
    asio::post(thread_, [this] { measure(); });
  }
  std::unique_lock lock(mutex_);
  std::vector samples(latest_.begin(), latest_.end());
  lock.unlock();
  cover::Quantiles waits = cover::Quantiles::of(std::move(samples), kQuantiles);
  // On a machine that is full, even the median has waited.
  const uint32_t usual = std::min(waits.at(UINT16_MAX / 2), 2 * waits.at(UINT16_MAX / 10));
  for (uint32_t& micros : waits.points) {
    micros -= std::min(micros, usual);
  }
  return waits;
}

void WaitProbe::measure() {
  for (int i = 0; i < kSamplesPerRead; ++i) {
    const Instant due = now() + kSleep;
    std::this_thread::sleep_for(kSleep);
    const auto late = static_cast<uint32_t>(std::clamp<Duration>(now() - due, 0s, 1s) / 1us);
    const std::lock_guard lock(mutex_);
    latest_.resize(std::min(latest_.size(), kRemembered - 1));
    latest_.push_front(late);
  }
  measuring_ = false;
}

}  // namespace refract::io
