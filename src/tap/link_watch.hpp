#pragma once

#include "tap/path/shared.hpp"

namespace refract::tap {

// Tells the data path when the client's port has no carrier. No handoff then begins. If it lasts,
// owners are deposed, so that their flows end by the taps to which the routes have moved.
class LinkWatch {
 public:
  static constexpr Duration kLongestLoss = 1s;

  explicit LinkWatch(Shared& shared) : shared_(shared) {}

  // The word lapses without a daemon, which alone can see the carrier come back.
  void update(bool has_carrier, Instant now) {
    if (!has_carrier) {
      shared_.link_lost_at = was_down_ ? shared_.link_lost_at : now + kLongestLoss;
      raw::fence();
      shared_.link_down_until = now + kLongestLoss;
    } else if (was_down_) {
      shared_.link_down_until = Instant{};
    }
    was_down_ = !has_carrier;
  }

 private:
  Shared& shared_;
  bool was_down_ = false;
};

}  // namespace refract::tap
