#pragma once

#include <cmath>
#include <utility>

#include "client/planning/forecast.hpp"

namespace refract::client {

// Estimates the rate of one direction of the user's link from the fastest that it has lately been.
class LinkMeter {
 public:
  // `guess` is in bytes a second, and `window` is long enough to smooth bursts.
  LinkMeter(float guess, Duration window) : peak_(guess), window_(window) {}

  void carried(size_t bytes, Instant now) {
    if (now - since_ >= window_) {
      const auto total = static_cast<float>(std::exchange(bytes_, 0));
      const float faded = peak_ * std::exp(-total / (kMemorySeconds * peak_));
      peak_ = std::max(faded, total / ratio(window_, 1s));
      since_ = now;
    }
    bytes_ += bytes;
  }

  // It errs high, or the scheduler would never find out more.
  [[nodiscard]] float rate() const { return 1.25F * peak_; }

 private:
  // The peak fades as bytes pass and not with time, since an idle link says nothing.
  static constexpr float kMemorySeconds = 3;

  float peak_;
  Duration window_;
  size_t bytes_ = 0;
  Instant since_{};
};

struct LinkMeters {
  // Only writes can be seen, and the kernel takes those in gulps.
  LinkMeter up{1.2e6F, 2s};
  LinkMeter down{6e6F, 200ms};
};

}  // namespace refract::client
