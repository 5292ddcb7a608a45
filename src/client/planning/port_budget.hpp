#pragma once

#include <algorithm>
#include <deque>

#include "client/planning/forecast.hpp"

namespace refract::client {

// Counts the client's flows, and says when a download may have another. A carrier's NAT gives a
// subscriber a block of ports, and frees each two minutes after its flow. Once they are gone, no
// program on that line can connect.
//
// Most of the ports may be taken at once, so that most downloads are over before they meet the
// bound. The rest go at an even pace, so that none is ever silent. See
// journal/decisions/own-line.md.
class PortBudget {
 public:
  explicit PortBudget(unsigned ports)
      : at_once_(kAtOnce * static_cast<float>(ports)), pace_(kPaceOf512 * 512 / ports) {}

  [[nodiscard]] bool allows(Instant now) const { return used(now) < 1 || is_on_pace(now); }
  // How much a port is worth saving, from 0 to 1. Saving costs wire and time, and most downloads
  // end long before the bound, so this rises slowly at first.
  [[nodiscard]] float scarcity(Instant now) const { return used(now) * used(now); }
  void spend(Instant now) {
    if (is_on_pace(now)) {
      last_paced_ = now;
      return;
    }
    starts_.push_back(now);
    while (starts_.size() > at_once_) {
      starts_.pop_front();
    }
  }

 private:
  // RFC 6888, REQ-8
  static constexpr Duration kHeld = 120s;
  // Together they take 90% of the ports.
  static constexpr float kAtOnce = 0.7F;
  static constexpr Duration kPaceOf512 = 1200ms;

  // How much of the first share is taken.
  [[nodiscard]] float used(Instant now) const {
    return static_cast<float>(starts_.end() - std::ranges::upper_bound(starts_, now - kHeld)) /
           static_cast<float>(at_once_);
  }
  [[nodiscard]] bool is_on_pace(Instant now) const { return now - pace_ >= last_paced_; }

  size_t at_once_;
  Duration pace_;
  // The latest of the flows that were not on pace.
  std::deque<Instant> starts_;
  Instant last_paced_ = Instant::min();
};

}  // namespace refract::client
