#pragma once

#include <cmath>
#include <utility>

#include "client/forecast.hpp"

namespace refract::client {

// Estimates the rate of one direction of the user's link from the fastest that it has lately been.
class LinkMeter {
 public:
  // In bytes a second. Below it, a single visit can hold the link for many seconds.
  static constexpr float kSlow = 36e3;
  // A slow link is judged over this long, since one loss holds its bytes up for a second.
  static constexpr Duration kSlowWindow = 2s;

  // `guess` is in bytes a second, and `window` is long enough to smooth bursts.
  LinkMeter(float guess, Duration window) : peak_(guess), window_(window) {}

  void carried(size_t bytes, Instant now) {
    if (const Duration window = is_slow() ? kSlowWindow : window_; now - since_ >= window) {
      const auto total = static_cast<float>(std::exchange(bytes_, 0));
      const float faded = is_slow() ? peak_ : peak_ * std::exp(-total / (kMemorySeconds * peak_));
      peak_ = std::max(faded, total / ratio(window, 1s));
      since_ = now;
    }
    bytes_ += bytes;
  }

  // It has been full at this rate.
  void limit(float rate) {
    peak_ = std::min(peak_, rate);
    was_full_ = true;
  }

  // It errs high, or the scheduler would never find out more.
  [[nodiscard]] float rate() const { return 1.25F * peak_; }
  [[nodiscard]] bool is_slow() const { return was_full_ && peak_ < 1.5F * kSlow; }

 private:
  // The peak fades as bytes pass and not with time, since an idle link says nothing.
  static constexpr float kMemorySeconds = 3;

  float peak_;
  Duration window_;
  size_t bytes_ = 0;
  Instant since_{};
  bool was_full_ = false;
};

// A peak fades too slowly to find a link that is hundreds of times slower than the guess. That
// shows as bytes that keep coming, but far fewer than the flows are due to bring. And they come
// late: behind an outage, or a censor who freezes flows, a flow's bytes come on time or never.
class LinkMeters {
 public:
  void received(size_t bytes, bool late, Instant now) {
    down.carried(bytes, now);
    if (now - std::exchange(last_received_, now) > kLongestGap) {
      begin(now);
    }
    bytes_ += bytes;
    late_bytes_ += late ? bytes : 0;
  }

  // The flows that are being heard would bring `due` in the next second.
  void review(float due, Instant now) {
    least_due_ = std::min(least_due_, due);
    if (least_due_ < LinkMeter::kSlow || now - last_received_ > kLongestGap) {
      begin(now);
    } else if (now - since_ >= LinkMeter::kSlowWindow) {
      const float rate = static_cast<float>(bytes_) / ratio(now - since_, 1s);
      if (rate < LinkMeter::kSlow && rate * kShortfall < least_due_ && 10 * late_bytes_ > bytes_) {
        down.limit(std::max(rate, kLeastRate));
        // Writes show too little, and hardly any link is faster upward.
        up.limit(std::max(rate, kLeastRate));
      }
      begin(now);
    }
  }

  // Only writes can be seen, and the kernel takes those in gulps.
  LinkMeter up{1.2e6F, 2s};
  LinkMeter down{6e6F, 200ms};

 private:
  static constexpr Duration kLongestGap = 700ms;
  static constexpr float kShortfall = 4;
  static constexpr float kLeastRate = 4000;

  void begin(Instant now) {
    since_ = now;
    bytes_ = late_bytes_ = 0;
    least_due_ = INFINITY;
  }

  Instant last_received_{};
  // Of the span that is being watched.
  Instant since_{};
  size_t bytes_ = 0;
  size_t late_bytes_ = 0;
  float least_due_ = INFINITY;
};

}  // namespace refract::client
