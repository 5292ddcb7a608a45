#pragma once

#include <algorithm>
#include <deque>

#include "client/planning/forecast.hpp"

namespace refract::client {

// Bounds the flows of downloads. A carrier's NAT gives a subscriber a block of ports, and frees
// each two minutes after its flow. Once they are gone, no program on that line can connect.
//
// A share of the ports may be taken at once. Further flows keep an even pace, so that a download is
// never silent. See journal/decisions/own-line.md.
class PortBudget {
 public:
  explicit PortBudget(unsigned ports)
      : at_once_(kAtOnce * static_cast<float>(ports)), pace_(kPaceOf512 * 512 / ports) {}

  [[nodiscard]] bool allows(Instant now) const { return used(now) < 1 || now >= last_ + pace_; }
  // How much of the first share is taken, from 0 to 1.
  [[nodiscard]] float used(Instant now) const {
    return static_cast<float>(starts_.end() - std::ranges::upper_bound(starts_, now - kHeld)) /
           static_cast<float>(at_once_);
  }
  void spend(Instant now) {
    starts_.erase(starts_.begin(), std::ranges::upper_bound(starts_, now - kHeld));
    if (starts_.size() < at_once_) {
      starts_.push_back(now);
    }
    last_ = now;
  }

 private:
  // RFC 6888, REQ-8
  static constexpr Duration kHeld = 120s;
  // Together they take 79% of the ports. At a slower pace, listening flows fill the gaps.
  static constexpr float kAtOnce = 0.2F;
  static constexpr Duration kPaceOf512 = 400ms;

  size_t at_once_;
  Duration pace_;
  std::deque<Instant> starts_;
  Instant last_{};
};

}  // namespace refract::client
