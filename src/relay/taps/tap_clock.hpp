#pragma once

#include <algorithm>
#include <utility>

#include "wire/time.hpp"

namespace refract::relay {

// A round trip without queues: the least of the last five to ten minutes. So a slower backplane is
// believed only once it has lasted for longer than an overload does.
class CalmRoundTrip {
 public:
  void add(Duration round_trip, Instant now);
  // `latest` is a round trip that may not have been added.
  [[nodiscard]] Duration value(Duration latest) const {
    return std::min({latest, least_, least_before_});
  }

 private:
  Duration least_ = Duration::max();
  Duration least_before_ = Duration::max();
  Instant period_began_ = Instant::min();
};

// Measures how far a tap's clock is ahead of ours. An error would show in the time of every packet,
// so neither one slow ping nor a queue that stands in one direction may move it.
class TapClock {
 public:
  // Each way's time, on the two clocks.
  struct Ways {
    Duration there = Duration::max();
    Duration back = Duration::max();
  };
  struct Reading {
    // Of the quickest recent way there and the quickest way back.
    Duration round_trip{};
    Duration ahead{};
  };

  Reading add(Ways ping, Instant now);

 private:
  // The least since `period_began_`, and in the period before.
  Ways quickest_;
  Ways quickest_before_;
  Instant period_began_ = Instant::min();
  unsigned samples_ = 0;
  CalmRoundTrip calm_;
  Duration ahead_{};
};

}  // namespace refract::relay
