#pragma once

#include <algorithm>
#include <array>

#include "wire/time.hpp"

namespace refract::relay {

// The share of recent pings to one tap that went unanswered, alone or in twos. A longer run is an
// outage, which repeating a datagram at once would not bridge.
class LossMeter {
 public:
  void note_ping(Instant now) {
    if (open_ == 0 || sent_[(open_ - 1) % sent_.size()] != now) {
      sent_[open_++ % sent_.size()] = now;
    }
  }

  void note_pong(Instant echo) {
    const auto answered = std::ranges::find(sent_, echo);
    if (answered == sent_.end()) {
      closed_ = open_;
      return;
    }
    const size_t later = std::ranges::count_if(sent_, [&](Instant at) { return at > echo; });
    const size_t end = open_ - later;
    lost_at_ = end > closed_ + 1 ? echo : lost_at_;
    if (end > closed_ && end - closed_ - 1 <= kLongestRun) {
      share_ += (static_cast<double>(end - closed_ - 1) - share_) / kMemory;
    }
    closed_ = end;
  }

  void limit_to(double most) { share_ = std::min(share_, most); }

  [[nodiscard]] double share() const { return share_; }
  // When the ping was sent whose pong last showed a loss.
  [[nodiscard]] Instant lost_at() const { return lost_at_; }

 private:
  static constexpr size_t kLongestRun = 2;
  static constexpr double kMemory = 512;  // pings

  std::array<Instant, 4> sent_{};
  // How many pings have been sent, and how many of them are answered or lost.
  size_t open_ = 0;
  size_t closed_ = 0;
  double share_ = 0;
  Instant lost_at_ = Instant::min();
};

}  // namespace refract::relay
