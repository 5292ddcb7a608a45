#pragma once

#include "relay/taps/tap_clock.hpp"

namespace refract::relay {

// Pressure from handoffs that came too late. It shows whatever has filled on their way, also where
// nothing else measures it: a tap, a switch, or a backplane that ignores priority.
//
// Rationing cures only losses that come with load. So a loss counts only if the station itself was
// slow, which no client can fake, and only beyond the share that is lost at a light load too.
//
// A host that stalls loses races at any load, so many of them must also have met a StandingQueue.
// See journal/decisions/stalls-are-not-load.md.
class LostRaces {
 public:
  // `watch` is the time from the hello's passing until the last tap had stored the watch.
  void add(bool is_lost, Duration watch, bool met_queue, Instant now);
  // Call it many times a second, with the count of bytes that the shard's flows have carried.
  void review(uint64_t bytes, bool are_seats_exhausted, Instant now);

  // As Admission::pressure().
  [[nodiscard]] double pressure() const;

 private:
  [[nodiscard]] double share() const;

  CalmRoundTrip calm_watch_;
  // These four fade in about a second.
  double races_ = 0;
  double lost_ = 0;
  double lost_in_queue_ = 0;
  double bytes_ = 0;
  double most_bytes_ = 0;
  uint64_t counted_bytes_ = 0;
  // The share that is lost whatever the load.
  double usual_ = 0;
  Instant reviewed_;
};

}  // namespace refract::relay
