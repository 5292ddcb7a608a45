#include "relay/taps/tap.hpp"

namespace refract::relay {

Standing Tap::standing(Instant now) const {
  if (is_new()) {
    return Standing::kNew;
  }
  if (now >= pings.live_until()) {
    return Standing::kSilent;
  }
  if (pings.latency() > backplane::kSilence) {
    return Standing::kLate;
  }
  return long_datagrams.has_failed() ? Standing::kNarrow : Standing::kPrompt;
}

// Heavy loss and queues are signs of congestion, which repeats would make worse.
bool Tap::is_lossy() const {
  constexpr double kMostLoss = 0.1;
  return losses.share() > kLeastLoss && losses.share() < kMostLoss && !is_congested();
}

bool Tap::may_be_lossy() const { return losses.share() > kLeastLoss / 2; }

}  // namespace refract::relay
