#pragma once

#include "client/fading.hpp"

namespace refract::client {

// A station that refuses flows is short of something, and each refused flow that is replaced adds
// to its load. So each refusal doubles the time between flows, until the client starts fewer than a
// user who is served does. Flows that are taken over, and time, bring it down again.
class BackOff {
 public:
  void refused(float flows, Instant now) {
    relief_ = 0;
    doublings_.add(std::min(flows, kMostDoublings - doublings_.at(now)), now);
  }
  void taken_over(Instant now) {
    relief_ = std::min(relief_ + kRelief, 1.0F);
    doublings_.add(-relief_ * doublings_.at(now), now);
  }

  [[nodiscard]] Duration pause(Instant now) const {
    return 3ms * (1 << static_cast<int>(doublings_.at(now)));
  }

 private:
  static constexpr float kMostDoublings = 10.9F;
  // For each flow in a row that has been taken over.
  static constexpr float kRelief = 0.02F;

  Fading doublings_{30s};
  float relief_ = 0;
};

}  // namespace refract::client
