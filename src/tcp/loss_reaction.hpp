#pragma once

#include <optional>
#include <string>

#include "wire/time.hpp"

namespace refract::tcp {

// What a sender did when the first segment of its first window was reported lost, and all others
// received. That names its congestion control, which no ordinary visit need show: CUBIC goes on
// with 70% of the window at once, Reno with half, and BBR with all of it at a pace.
struct LossReaction {
  // Below this, the shares of different senders round to the same count.
  static constexpr int kLeastWindow = 8;

  // In segments: the first window, and those that answered the report.
  int window = 0;
  int answer = 0;
  // From the first of the answer to its last.
  Duration spread{};
  // As the sender has measured it.
  Duration round_trip{};
  // Without SACK, Linux answers with one segment fewer.
  bool sack = true;

  // BBR, the fastest to pace, spreads such an answer over a quarter of the round trip.
  [[nodiscard]] bool is_paced() const { return spread > round_trip / 8; }
  // How CUBIC would have differed, in words for an operator. Nothing if it would not.
  [[nodiscard]] std::optional<std::string> difference() const;
};

}  // namespace refract::tcp
