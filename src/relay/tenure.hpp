#pragma once

#include "wire/backplane/messages.hpp"

namespace refract::relay {

// Whether a shard has run for long enough to know every live flow of its own. One that has just
// restarted does not, and a wiped tap must not take its word for the end of the matter (rule D).
class Tenure {
 public:
  // `all_heard`: every tap has answered by now. `was_starting`: this one has said that it is not
  // ready.
  void note_ready_tap(bool was_starting, bool all_heard) {
    // If the first tap to be ready became so before our eyes, it had settled all that went before.
    saw_station_start_ |= !has_served_ && was_starting && all_heard;
    has_served_ = true;
  }

  // For Ping::memory.
  uint8_t describe(Instant now) {
    began_ = std::min(began_, now);
    const bool is_whole = saw_station_start_ || now - began_ >= backplane::kLongLinger;
    return (is_whole ? backplane::Ping::kWhole : 0) |
           (has_served_ ? backplane::Ping::kHasServed : 0);
  }

 private:
  Instant began_ = kNever;
  bool has_served_ = false;
  bool saw_station_start_ = false;
};

}  // namespace refract::relay
