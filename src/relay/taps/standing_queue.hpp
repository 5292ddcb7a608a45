#pragma once

#include "wire/time.hpp"

namespace refract::relay {

// Whether a queue stands on one leg of the way between a shard and a tap.
//
// Late messages keep coming out of a queue. Those that a stall has held come out together, and the
// next is prompt, or follows after another stall. Stalls of several machines can add up to look
// like a queue, so each leg needs one of these to itself.
class StandingQueue {
 public:
  // A message took `late` longer than on an empty way, and came out at `out`.
  void add(Duration late, Instant out) {
    if (late <= kLate) {
      since_ = kNever;
    } else if (since_ == kNever || last_out_ + kLongestGap < out) {
      since_ = out;
    } else if (since_ + kStanding <= out) {
      stood_at_ = out;
    }
    last_out_ = out;
  }

  // When one last stood.
  [[nodiscard]] Instant stood_at() const { return stood_at_; }

 private:
  static constexpr Duration kLate = 10ms;
  static constexpr Duration kStanding = 25ms;
  // Pings are 15 ms apart, and a full link may drop one.
  static constexpr Duration kLongestGap = 35ms;

  Instant since_ = kNever;
  Instant last_out_ = Instant::min();
  Instant stood_at_ = Instant::min();
};

}  // namespace refract::relay
