#pragma once

#include "tap/path/shared.hpp"

namespace refract::tap {

// Tells the data path when the client's port has no carrier. No handoff then begins, and each pong
// says so to the owners.
class LinkWatch {
 public:
  // The word lapses without a daemon, which alone can see the carrier come back.
  static constexpr Duration kLease = 1s;

  explicit LinkWatch(Shared& shared) : shared_(shared) {}

  void update(bool has_carrier, Instant now) {
    if (!has_carrier) {
      shared_.link_down_until = now + kLease;
      failed_at_ = std::min(failed_at_, now);
    } else if (failed_at_ != kNever) {
      // Any shard may inherit a flow whose first bytes were lost, so each must have had its turn.
      const Duration turn =
          backplane::turn_interval(shared_.taps.view().size() + 1, shared_.relays.view().size());
      shared_.link_down_until = std::exchange(failed_at_, kNever) + std::min(2 * turn, kLease);
    }
  }

 private:
  Shared& shared_;
  Instant failed_at_ = kNever;
};

}  // namespace refract::tap
