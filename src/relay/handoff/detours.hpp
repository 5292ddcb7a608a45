#pragma once

#include "wire/time.hpp"

namespace refract::relay {

// Whether a shard asks gates to send a decoy's early answer round (tap/path/detour.hpp). That costs
// a message for each flow, and may delay a flow that stays plain, so a calm station does without.
//
// A watch goes the same way as a claim: from a tap to the shard and back. So watches show how often
// a claim would be late, whether or not detours rescue it, and no client can fake that.
class Detours {
 public:
  // The time from a hello's passing until the gate had its watch, and the round trips from that
  // flow's taps to its decoy and to this shard.
  void add(Duration watch, Duration to_decoy, Duration to_shard) {
    if (has_slack(to_decoy, to_shard)) {
      late_ += ((watch > to_decoy ? 1 : 0) - late_) / kMemory;
    }
  }

  [[nodiscard]] bool are_wanted(Duration to_decoy, Duration to_shard) const {
    return late_ > kTolerable && has_slack(to_decoy, to_shard);
  }

  // With a nearer decoy, every packet of the relay's would be later than the decoy's.
  static bool has_slack(Duration to_decoy, Duration to_shard) {
    return to_decoy > to_shard + kLeastSlack;
  }

 private:
  // In watches. One that is late is not enough.
  static constexpr double kMemory = 128;
  static constexpr double kTolerable = 0.01;

  // For the shard's own work.
  static constexpr Duration kLeastSlack = 1ms;

  double late_ = 0;
};

}  // namespace refract::relay
