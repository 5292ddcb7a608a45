#pragma once

#include "tap/path/shared.hpp"

namespace refract::tap {

// Tells the data path when the client's port has long had no carrier. Its owners are then deposed,
// so that their flows end by the taps to which the routes have moved.
class LinkWatch {
 public:
  static constexpr Duration kLongestLoss = 1s;

  explicit LinkWatch(Shared& shared) : shared_(shared) {}

  // The word lapses without a daemon, which alone can see the carrier come back.
  void update(bool has_carrier, Instant now) {
    lost_at_ = has_carrier ? kNever : std::min(lost_at_, now + kLongestLoss);
    const Instant until = lost_at_ <= now ? now + kLongestLoss : Instant{};
    if (shared_.link_lost_until != until) {
      shared_.link_lost_until = until;
    }
  }

 private:
  Shared& shared_;
  Instant lost_at_ = kNever;
};

}  // namespace refract::tap
