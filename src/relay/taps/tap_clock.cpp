#include "relay/taps/tap_clock.hpp"

namespace refract::relay {
namespace {

constexpr Duration kLongestOverload = 5min;
// Two clocks drift apart by microseconds in this time.
constexpr Duration kMeasurementLife = 500ms;
constexpr unsigned kLeastSamples = 4;
// Only a silence makes a period last so long.
constexpr Duration kLongestPeriod = 2500ms;

// By as much as two clocks may have drifted apart: Linux steers each by 500 ppm at most.
void loosen(TapClock::Ways& ways, Duration age) {
  if (ways.there != Duration::max()) {
    ways = {ways.there + age / 1000, ways.back + age / 1000};
  }
}

}  // namespace

void CalmRoundTrip::add(Duration round_trip, Instant now) {
  if (period_began_ + kLongestOverload < now) {
    period_began_ = now;
    least_before_ = std::exchange(least_, Duration::max());
  }
  least_ = std::min(least_, round_trip);
}

void Drift::add(Duration ahead, Duration error, Instant now) {
  constexpr Duration kCalm = 1ms;
  if (error < older_.error - kCalm) {
    older_ = newer_ = {ahead, error, now};
  } else if (error < older_.error + kCalm && older_.at < now) {
    const Duration moved = ahead - older_.ahead;
    const Duration doubt = error + older_.error;
    rate_ = 1.0 * (moved - std::clamp(moved, -doubt, doubt)) / (now - older_.at);
    if (newer_.at + 1min < now) {
      older_ = std::exchange(newer_, {ahead, error, now});
    }
  }
}

TapClock::Reading TapClock::add(Ways ping, Instant now) {
  if (period_began_ != Instant::min() && period_began_ + kLongestPeriod < now) {
    const Duration age = now - std::exchange(period_began_, now);
    loosen(quickest_, age);
    loosen(quickest_before_, age);
  }
  const bool are_recent = period_before_began_ + 3 * kMeasurementLife > now;
  const Duration most_drifted = are_recent ? (now - period_before_began_) / 1000 : kMostDrifted;
  // No round trip is negative, so one of the clocks has stood still, and older pings mislead.
  const bool has_stood =
      std::min({ping.there + std::min({ping.back, quickest_.back, quickest_before_.back}),
                ping.back + std::min({ping.there, quickest_.there, quickest_before_.there})}) <
      -most_drifted;
  const Duration before = ahead_;
  if (has_stood) {
    quickest_ = quickest_before_ = {};
    drift_ = {};
  }
  if (++samples_ > kLeastSamples && period_began_ + kMeasurementLife < now) {
    samples_ = 1;
    quickest_before_ = std::exchange(quickest_, {});
    period_before_began_ = std::exchange(period_began_, now);
  }
  quickest_ = {std::min(quickest_.there, ping.there), std::min(quickest_.back, ping.back)};
  calm_.add(ping.there + ping.back, now);
  const Duration there = std::min(quickest_.there, quickest_before_.there);
  const Duration back = std::min(quickest_.back, quickest_before_.back);
  // Each way takes at least half the calm round trip. Nothing tells in which of them the rest was
  // spent, so the offset moves only as far as it must.
  const Duration way = calm_.value(there + back) / 2;
  ahead_ += drift_.over(now - std::exchange(read_at_, now));
  drift_.add((ping.there - ping.back) / 2, abs(ping.there + ping.back) / 2, now);
  ahead_ = std::min(std::max(ahead_, way - back), there - way);
  return {std::max(there + back, 0ns),
          ahead_,
          has_stood ? ahead_ - before : 0ns,
          {ping.there - ahead_ - way, ping.back + ahead_ - way}};
}

}  // namespace refract::relay
