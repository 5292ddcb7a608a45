#include "relay/handoff/lost_races.hpp"

#include <cmath>

namespace refract::relay {
namespace {

constexpr Duration kSlow = 2ms;
// On a full link most losses are in such a queue, and on a stalling host fewer than one in ten.
constexpr double kMostLostForOneInQueue = 3;
constexpr Duration kMemory = 1s;
// A few lost races say little, so this many won ones are added.
constexpr double kPrior = 10;
// The share beyond the usual at which users begin to suffer.
constexpr double kTolerable = 0.1;
// Seats shrink, but no turn is cut short and no user is refused.
constexpr double kMostPressure = 1.5;
// The usual share follows quickly when the losses cannot be the load's doing, and else hardly.
constexpr Duration kQuickly = 3s;
constexpr Duration kSlowly = 3min;
// A load is light below this share of the peak.
constexpr double kLight = 0.4;

}  // namespace

void LostRaces::add(bool is_lost, Duration watch, bool met_queue, Instant now) {
  calm_watch_.add(watch, now);
  races_ += 1;
  if (is_lost && watch - calm_watch_.value(watch) > kSlow) {
    lost_ += 1;
    lost_in_queue_ += met_queue ? 1 : 0;
  }
}

double LostRaces::share() const {
  return std::min(lost_, kMostLostForOneInQueue * lost_in_queue_) / (races_ + kPrior);
}

void LostRaces::review(uint64_t bytes, bool are_seats_exhausted, Instant now) {
  const Duration elapsed = now - std::exchange(reviewed_, now);
  const auto kept = [&](Duration memory) { return std::exp(-1.0 * elapsed / memory); };
  races_ *= kept(kMemory);
  lost_ *= kept(kMemory);
  lost_in_queue_ *= kept(kMemory);
  bytes_ =
      bytes_ * kept(kMemory) + static_cast<double>(bytes - std::exchange(counted_bytes_, bytes));
  most_bytes_ = std::max(bytes_, most_bytes_ * kept(kSlowly));
  if (races_ >= 1) {
    const bool is_not_load =
        share() < usual_ || are_seats_exhausted || bytes_ < kLight * most_bytes_;
    usual_ = std::lerp(share(), usual_, kept(is_not_load ? kQuickly : kSlowly));
  }
}

double LostRaces::pressure() const {
  const double chance = 2 * std::sqrt(usual_ * (1 - usual_) / (races_ + kPrior));
  return std::clamp((share() - usual_ - chance) / kTolerable, 0.0, kMostPressure);
}

}  // namespace refract::relay
