#pragma once

#include "client/forecast.hpp"

namespace refract::client {

// A station that refuses flows is short of something, and each refused flow that is replaced adds
// to its load. So each refusal doubles the time between flows, until the client starts fewer than a
// user who is served does. Flows that are taken over bring it down again, and it does not outlast
// the refusals: a user who comes back a little later finds nothing of it.
class BackOff {
 public:
  void refused(float flows, Instant now) {
    doublings_ = std::min(doublings(now) + flows, kMostDoublings);
    refused_at_ = now;
    relief_ = 0;
  }
  void taken_over(Instant now) {
    relief_ = std::min(relief_ + kRelief, 1.0F);
    doublings_ -= relief_ * doublings(now);
  }

  [[nodiscard]] Duration pause(Instant now) const {
    return kLeastPause * (1 << static_cast<int>(doublings(now)));
  }

 private:
  static constexpr Duration kLeastPause = 3ms;
  static constexpr float kMostDoublings = 10.9F;
  // For each flow in a row that has been taken over.
  static constexpr float kRelief = 0.02F;
  // This long after the last refusal, the pause begins to halve.
  static constexpr Duration kHold = 4s;
  static constexpr Duration kHalfLife = 500ms;
  static_assert(kHold > kLeastPause * (1 << static_cast<int>(kMostDoublings)));

  [[nodiscard]] float doublings(Instant now) const {
    const float halvings = std::max(ratio(now - refused_at_ - kHold, kHalfLife), 0.0F);
    return std::max(doublings_ - halvings, 0.0F);
  }

  float doublings_ = 0;
  Instant refused_at_{};
  float relief_ = 0;
};

}  // namespace refract::client
