#pragma once

#include <absl/container/flat_hash_map.h>

#include "wire/backplane/durations.hpp"

namespace refract::relay {

// How long datagrams wait for a shard, on its link or in its socket. That wait is in every tap's
// datagrams alike. What only some of them show is those taps' own trouble. A lone tap has
// none to compare with, but a full link delays all its datagrams, and jitter spares some.
class Backlog {
 public:
  // The tap's datagram took so much longer than its quickest.
  void note(uint16_t tap, Duration lag, Instant now) {
    latest_[tap] = {lag, now};
    quickest_ = std::min(quickest_, lag);
    is_fresh_ = true;
  }

  // Zero if nothing has come since the last call.
  Duration take(Instant now) {
    absl::erase_if(latest_,
                   [&](const auto& each) { return each.second.at < now - backplane::kSilence; });
    Duration least = latest_.size() == 1 ? std::min(quickest_, quickest_before_) : Duration::max();
    if (period_began_ + backplane::kSilence <= now) {
      period_began_ = now;
      quickest_before_ = std::exchange(quickest_, Duration::max());
    }
    for (const auto& [tap, sample] : latest_) {
      least = std::min(least, sample.lag);
    }
    return std::exchange(is_fresh_, false) && !latest_.empty() ? least : 0s;
  }

 private:
  struct Sample {
    Duration lag{};
    Instant at;
  };

  absl::flat_hash_map<uint16_t, Sample> latest_;
  Instant period_began_ = Instant::min();
  Duration quickest_ = Duration::max();
  Duration quickest_before_ = Duration::max();
  bool is_fresh_ = false;
};

}  // namespace refract::relay
