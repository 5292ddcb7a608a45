#include "cover/pace.hpp"

namespace refract::cover {

Pace::Pace(const Profile& profile, Duration yardstick) {
  constexpr double kWidest = 10;
  if (profile.yardstick_ns > 0 && yardstick > 0ns) {
    ratio_ = std::clamp<double>(yardstick / (1.0ns * profile.yardstick_ns), 1 / kWidest, kWidest);
  }
}

void Pace::apply(Visit& visit) const {
  for (Step& step : visit.steps.client) {
    if (step.gap < kLongGap) {
      step.gap = of(step.gap);
    }
    if (1us * step.busy_gap < kLongGap) {
      step.busy_gap = of(1us * step.busy_gap) / 1us;
    }
  }
}

}  // namespace refract::cover
