#pragma once

#include <span>

#include "tcp/habits.hpp"

namespace refract::tcp {

// What a pacing sender did when its whole first window was acknowledged late, and a byte followed
// that ACK. BBR then still keeps the pace that it took from the handshake's round trip.
struct StartupPace {
  int initial_window = 0;
  // As the sender has measured it.
  Duration round_trip{};
  // Between two segments of its answer.
  Duration gap{};
  // Those that did not acknowledge the byte. Only behind `fq` are several made at once.
  int stale_segments = 0;

  // Of the pace of Linux's BBR. Its third version keeps 96%, and CUBIC behind `fq` over 130%.
  [[nodiscard]] int percent() const;
  // Nothing unless our stack would have done the same.
  [[nodiscard]] std::optional<Control> control() const;
};

// The gap that a pacing sender keeps, from when each segment of a flight arrived. A stall on the
// way delays some, and a card that merges or cuts segments makes others come with the one before.
// Nothing if too few came apart, and on time, to tell.
std::optional<Duration> paced_gap(std::span<const Duration> arrivals);

}  // namespace refract::tcp
