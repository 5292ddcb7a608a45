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

// How fast an offset grows, by calm pings of the last minute or two. It is the least rate that
// they prove, so noise gives none.
class Drift {
 public:
  // The true offset is within `error` of `ahead`.
  void add(Duration ahead, Duration error, Instant now);
  [[nodiscard]] Duration over(Duration span) const { return duration_cast<Duration>(span * rate_); }

 private:
  struct Sample {
    Duration ahead{};
    Duration error = Duration::max();
    Instant at;
  };

  Sample older_;
  Sample newer_;
  double rate_ = 0;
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
    // How far that has just jumped: forward if our clock has stood still, back if the tap's has.
    Duration step{};
    // How much longer this ping took than on a calm way.
    Ways late;
  };
  // A greater error is no drift.
  static constexpr Duration kMostDrifted = 2ms;

  Reading add(Ways ping, Instant now);

 private:
  // The least since `period_began_`, and in the period before.
  Ways quickest_;
  Ways quickest_before_;
  Instant period_began_ = Instant::min();
  Instant period_before_began_ = Instant::min();
  unsigned samples_ = 0;
  CalmRoundTrip calm_;
  Drift drift_;
  Duration ahead_{};
  Instant read_at_;
};

}  // namespace refract::relay
