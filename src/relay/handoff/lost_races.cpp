#include "relay/handoff/lost_races.hpp"

#include <cmath>

namespace refract::relay {
namespace {

constexpr Duration kSlow = 2ms;
// A queue stands if every watch has been `kQueued` late for `kStanding`.
constexpr Duration kQueued = 10ms;
constexpr Duration kStanding = 25ms;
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

void LostRaces::add(bool is_lost, Duration watch, Instant stored) {
  calm_watch_.add(watch, stored);
  const Duration late = watch - calm_watch_.value(watch);
  races_ += 1;
  lost_ += is_lost && late > kSlow ? 1 : 0;
  if (late <= kQueued) {
    unqueued_at_ = std::max(unqueued_at_, stored);
    queued_since_ = queued_since_ > stored ? queued_since_ : kNever;
  } else if (stored > unqueued_at_) {
    queued_since_ = std::min(queued_since_, stored);
    lost_in_queue_ += is_lost && stored - queued_since_ >= kStanding ? 1 : 0;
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
