#include "relay/timing/delays.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace refract::relay {
namespace {

size_t bounds_up_to(Duration delay) {
  return std::ranges::upper_bound(Delays::kBounds, delay / 1us) - Delays::kBounds.begin();
}

}  // namespace

void Delays::add(Duration excess) { ++counts_.at(bounds_up_to(excess)); }

void Delays::fade(double share, double most) {
  share = std::min(share, most / std::max(std::reduce(counts_.begin(), counts_.end()), 1.0F));
  for (float& count : counts_) {
    count *= static_cast<float>(share);
  }
}

double Delays::below(Duration limit) const {
  return std::reduce(counts_.begin(), counts_.begin() + bounds_up_to(limit));
}

double Delays::mean(Duration low, Duration high) const {
  double sum = 0;
  for (size_t i = bounds_up_to(low); i < bounds_up_to(high); ++i) {
    sum += counts_.at(i) * (kBounds.at(i - 1) + kBounds.at(i)) / 2.0;
  }
  return sum == 0 ? 0 : sum / between(low, high);
}

Stretch::Stretch() {
  for (size_t i = 0; i < kKnots; ++i) {
    sources_.at(i) = kFirstKnot * (1 << i);
  }
}

Duration Stretch::operator()(Duration recorded) const {
  // From here on nothing changes.
  constexpr Duration kEnd = kFirstKnot * (4 << kKnots);
  if (recorded >= kEnd) {
    return recorded;
  }
  const size_t next = std::ranges::upper_bound(sources_, recorded) - sources_.begin();
  const Duration from = next == 0 ? 0ns : sources_.at(next - 1);
  const Duration low = next == 0 ? 0ns : kFirstKnot * (1 << (next - 1));
  const Duration to = next == kKnots ? kEnd : sources_.at(next);
  const Duration high = next == kKnots ? kEnd : kFirstKnot * (1 << next);
  return low + (high - low) * (recorded - from).count() / (to - from).count();
}

// Each knot compares the shares below it among delays of up to four times its own. Much longer ones
// are another kind of work, and real visitors may ask for more or less of that.
void Stretch::correct(const Delays& own, const Delays& real, Duration longest, double gain) {
  // Where a doubling of the delay spans a smaller share than this, the counts are mostly chance.
  constexpr double kLeastDensity = 0.015;
  // A difference that no stretch can remove must not wind one up, so each is drawn back to none.
  constexpr double kPull = 0.1;
  constexpr double kMostDoublings = 2;
  for (size_t i = 0; i < kKnots; ++i) {
    const Duration knot = kFirstKnot * (1 << i);
    Duration& source = sources_.at(i);
    const double all_own = own.below(4 * knot);
    const double all_real = real.below(4 * knot);
    double doublings = kPull * std::log2(1.0 * knot / source);
    if (4 * knot <= longest && all_own > 0 && all_real >= 1) {
      const double error = real.below(knot) / all_real - own.below(knot) / all_own;
      const double density = (real.between(knot / 2, 2 * knot) + own.between(knot / 2, 2 * knot)) /
                             (all_real + all_own) / 2;
      doublings += error * density / (density * density + kLeastDensity * kLeastDensity);
    }
    const double step = std::exp2(gain * std::clamp(doublings, -kMostDoublings, kMostDoublings));
    source = std::clamp(duration_cast<Duration>(source * step), knot / 8, 4 * knot);
  }
  keep_rising();
}

// Two knots that have come too close each give way, or an idle one would hold its neighbour up.
void Stretch::keep_rising() {
  for (size_t i = 1; i < kKnots; ++i) {
    sources_.at(i) = std::max(sources_.at(i), (sources_.at(i) + sources_.at(i - 1) * 8 / 7) / 2);
  }
  for (size_t i = kKnots - 1; i-- > 0;) {
    sources_.at(i) = std::min(sources_.at(i), sources_.at(i + 1) * 7 / 8);
  }
}

}  // namespace refract::relay
