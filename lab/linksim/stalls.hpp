#pragma once

// When one machine stands still. The lab and both simulators share this schedule.

#include <algorithm>
#include <cstdint>
#include <utility>

#include "wire/time.hpp"

namespace refract::linksim {

// Time is cut into equal turns, and each turn has one stall at a place that the seed draws. So
// stalls of 40 ms for 30% of the time come 133 ms apart on average, and two can nearly touch.
struct Stalls {
  struct Span {
    Instant start = kNever;
    Instant end = kNever;
  };

  // The first stall that ends after `time`. It starts at kNever if there is none.
  [[nodiscard]] Span next(Instant time) const {
    if (share <= 0 || time >= until) {
      return {};
    }
    const auto turn = std::chrono::round<Duration>(length / share);
    // So that the turns of two machines do not begin together.
    const Instant first = from + draw(-1, turn);
    for (int64_t number = (std::max(time, first) - first) / turn;; ++number) {
      const Instant start = first + number * turn + draw(number, turn - length);
      if (start + length > time) {
        return start < until ? Span{start, std::min(start + length, until)} : Span{};
      }
    }
  }

  // When work that is due at `time` can be done.
  [[nodiscard]] Instant resumes(Instant time) const {
    const Span stall = next(time);
    return stall.start <= time && time != kNever ? stall.end : time;
  }

  // For how long the machine has stood still within its last `running` of work before `time`.
  [[nodiscard]] Duration stood_within(Duration running, Instant time) const {
    Duration stood{};
    for (Duration before = -1ns; stood != before;) {
      before = std::exchange(stood, 0ns);
      const Instant since = time - running - before;
      for (Span stall = next(since); stall.start < time; stall = next(stall.end)) {
        stood += std::min(stall.end, time) - std::max(stall.start, since);
      }
    }
    return stood;
  }

  // SplitMix64's finaliser.
  static uint64_t mix(uint64_t bits) {
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
    return bits ^ bits >> 31;
  }

  [[nodiscard]] Duration draw(int64_t number, Duration below) const {
    return Duration(mix(mix(seed) + static_cast<uint64_t>(number)) % below.count());
  }

  Duration length{};
  // Of the time: 0 for no stalls, and under 1.
  double share = 0;
  uint64_t seed = 0;
  Instant from;
  Instant until = kNever;
};

}  // namespace refract::linksim
