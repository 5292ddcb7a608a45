#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "crypto/random.hpp"
#include "wire/backplane/messages.hpp"

namespace refract::relay {

// How the path between a gate and a decoy loses and reorders packets, as the gate has counted. A
// relay's own packets do not cross that path, so it does the same to them.
class Roughness {
 public:
  // `bursts` is as in a WatchReply.
  void update(backplane::Roughness told, uint8_t bursts = 0) {
    bursts_ = bursts;
    // The gate tells the same hold until it has seen another.
    if (told.hold_us != std::exchange(rates_, told).hold_us && told.hold_us > 0) {
      std::shift_right(holds_us_.begin(), holds_us_.end(), 1);
      holds_us_.front() = told.hold_us;
      holds_ = std::min<size_t>(holds_ + 1, holds_us_.size());
    }
  }

  // How much later than the others one packet arrives. Nothing if it is lost.
  [[nodiscard]] std::optional<Duration> draw(crypto::Random& random) const {
    const uint32_t either = rates_.loss + rates_.reordering;
    const uint64_t dice = either > 0 ? random.below(backplane::Roughness::kWhole) : 0;
    if (dice < rates_.loss) {
      return std::nullopt;
    }
    return dice < either && holds_ > 0 ? 1us * holds_us_.at(random.below(holds_)) : 0us;
  }

  // Whether the packet directly behind a lost one is lost with it.
  [[nodiscard]] bool draw_burst(crypto::Random& random) const {
    return bursts_ > 0 && random.below(backplane::WatchReply::kEveryLoss) < bursts_;
  }

 private:
  backplane::Roughness rates_;
  // The last few that the gate has seen, newest first.
  std::array<uint16_t, 16> holds_us_{};
  uint8_t holds_ = 0;
  uint8_t bursts_ = 0;
};

}  // namespace refract::relay
