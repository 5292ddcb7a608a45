#pragma once

#include <optional>

#include "crypto/random.hpp"
#include "wire/backplane/messages.hpp"

namespace refract::relay {

// How the path between a gate and a decoy loses and reorders packets, as the gate has counted. A
// relay's own packets do not cross that path, so it does the same to them.
class Roughness {
 public:
  explicit Roughness(backplane::Roughness rates = {}) : rates_(rates) {}

  // How much later than the others one packet arrives. Nothing if it is lost.
  [[nodiscard]] std::optional<Duration> draw(crypto::Random& random) const {
    const uint32_t either = rates_.loss + rates_.reordering;
    const uint64_t dice = either > 0 ? random.below(backplane::Roughness::kWhole) : 0;
    if (dice < rates_.loss) {
      return std::nullopt;
    }
    return dice < either ? duration_cast<Duration>(1us * rates_.hold_us * (0.5 + random.unit()))
                         : 0ns;
  }

 private:
  backplane::Roughness rates_;
};

}  // namespace refract::relay
