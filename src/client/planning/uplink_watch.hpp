#pragma once

#include <map>

#include "client/fading.hpp"
#include "client/health/outcome_log.hpp"

namespace refract::client {

// Measures an uplink that the client's own flows fill. A full link has a queue, in which SYNs wait.
// While they do, all that the client sends is all that the link carries. See
// journal/decisions/own-line.md.
class UplinkWatch {
 public:
  void sent(size_t bytes, Instant now) { upward_.add(static_cast<float>(bytes), now); }
  void received(size_t bytes, Instant now) {
    upward_.add(kAcknowledgements * static_cast<float>(bytes), now);
  }
  void connected(DecoyId decoy, Duration round_trip, Instant now) {
    Duration& least = least_.try_emplace(decoy, round_trip).first->second;
    const Duration late = round_trip - least;
    least += late < 0ns ? late : std::min(late, kDrift);
    late_in_a_row_ = late > kQueue && late < kRepeatedSyn ? late_in_a_row_ + 1 : 0;
    if (late_in_a_row_ >= kLateInARow) {
      // What waits in the kernel counts as sent, so a lower measure is the better one.
      const float rate = std::max(upward_.at(now) / ratio(kSpan, 1s), kLeastRate);
      seconds_per_byte_ = std::max(seconds_per_byte(now), 1 / rate);
      measured_ = now;
    }
  }

  // What a byte upward costs all that wait behind it. 0 if the link has not been seen full. A link
  // that is spared shows nothing, so the last measure counts less and less.
  [[nodiscard]] float seconds_per_byte(Instant now) const {
    return seconds_per_byte_ * std::exp(-ratio(now - measured_, kMemory));
  }

 private:
  static constexpr Duration kQueue = 150ms;
  static constexpr Duration kRepeatedSyn = 900ms;
  // With each flow, so that a longer route is not taken for a queue for ever.
  static constexpr Duration kDrift = 500us;
  static constexpr int kLateInARow = 3;
  static constexpr Duration kSpan = 4s;
  static constexpr Duration kMemory = 2min;
  // For each byte that arrives.
  static constexpr float kAcknowledgements = 0.03F;
  static constexpr float kLeastRate = 8e3;

  Fading upward_{kSpan};
  // Decoy::round_trip() follows a queue that stands for some dozen flows.
  std::map<DecoyId, Duration> least_;
  int late_in_a_row_ = 0;
  float seconds_per_byte_ = 0;
  Instant measured_{};
};

}  // namespace refract::client
