#pragma once

#include "cover/profile.hpp"

namespace refract::cover {

// A recorded client's short gaps were its work, which takes longer on a slower machine.
class Pace {
 public:
  // `yardstick` is this machine's. If it or the profile's is zero, gaps stay as they are.
  Pace(const Profile& profile, Duration yardstick);

  [[nodiscard]] Duration of(Duration work) const { return duration_cast<Duration>(work * ratio_); }
  // Changes only the client's gaps, which the relay does not use.
  void apply(Visit& visit) const;

 private:
  double ratio_ = 1;
};

}  // namespace refract::cover
