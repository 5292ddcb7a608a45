#pragma once

#include <algorithm>
#include <utility>

#include "wire/time.hpp"

namespace refract::client {

// Tells, once it is over, whether a run of failed handshakes was the user's own network's. A
// decoy that is blocked fails too, but then the next one answers at once.
class Outage {
 public:
  // Failures that are all `excused` are no outage, however far apart an idle tunnel's answers are.
  void handle_unreachable(bool excused, Instant now) {
    since_ = std::min(since_, now);
    is_evident_ |= !excused;
  }
  // Some decoy has been heard, past its handshake. Returns whether that ends an outage.
  bool handle_answer(Instant now) {
    const bool lasted = std::exchange(since_, kNever) < now - kShortest;
    return std::exchange(is_evident_, false) && lasted;
  }
  // None has been since a handshake failed.
  [[nodiscard]] bool is_suspected() const { return since_ != kNever; }

 private:
  static constexpr Duration kShortest = 1500ms;

  Instant since_ = kNever;
  bool is_evident_ = false;
};

}  // namespace refract::client
