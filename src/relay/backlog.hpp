#pragma once

#include <absl/container/flat_hash_map.h>

#include "wire/backplane/durations.hpp"

namespace refract::relay {

// How long datagrams wait for a shard, on its link or in its socket. That wait is in every tap's
// datagrams alike. What only some of them show is those taps' own trouble.
class Backlog {
 public:
  // The tap's datagram took so much longer than its quickest.
  void note(uint16_t tap, Duration lag, Instant now) {
    latest_[tap] = {lag, now};
    is_fresh_ = true;
  }

  // Zero if nothing has come since the last call.
  Duration take(Instant now) {
    absl::erase_if(latest_,
                   [&](const auto& each) { return each.second.at < now - backplane::kSilence; });
    Duration least = Duration::max();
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
  bool is_fresh_ = false;
};

}  // namespace refract::relay
