#pragma once

#include "relay/distances.hpp"
#include "tcp/habits.hpp"

namespace refract::relay {

// How often a decoy's server now waits for a core, beyond what its profile holds. Its kernel
// acknowledges a hello at once and its program answers later, so every handshake shows a wake-up.
class WakeUps {
 public:
  void add(const tcp::Trace& full_handshake);
  [[nodiscard]] tcp::Stalls stalls(const tcp::Habits& recorded) const;

 private:
  Median usual_{255};
  // Running means over the latest handshakes.
  double samples_ = 0;
  double share_ = 0;
  std::chrono::duration<double> lost_{};
};

}  // namespace refract::relay
