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
