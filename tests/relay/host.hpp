#pragma once

#include "relay/handoff/lag.hpp"

namespace refract::relay {

// Plays the time that a shard gets, and how late it is.
class Host {
 public:
  explicit Host(Lag& lag) : lag_(lag) { lag_.look(0s, now_); }

  // The shard runs, and its timers are `late` throughout.
  void run(Duration span, Duration late = 0s) {
    for (const Instant end = now_ + span; now_ < end;) {
      step(1ms, late);
    }
  }
  // It is stopped, and then works off what is due. `use` is the share of a core that it needs.
  // Returns the time that this takes.
  Duration stall(Duration length, double use = 0, Duration at_most = 1min) {
    const Instant resumed = now_ + length;
    step(length, behind_ += length);
    while (behind_ > 0s && now_ < resumed + at_most) {
      const Duration gain = use > 0 ? duration_cast<Duration>(1ms * (1 / use - 1)) : behind_;
      step(1ms, behind_ -= std::min(gain, behind_));
    }
    return now_ - resumed;
  }
  // For ten seconds.
  void stall_often(Duration length, Duration period, double use = 0) {
    for (const Instant end = now_ + 10s; now_ < end;) {
      run(period - length - stall(length, use, period - length));
    }
  }

 private:
  void step(Duration span, Duration late) {
    lag_.look(late, now_ += span);
    if (now_ >= review_at_) {
      lag_.review(0s);
      review_at_ = now_ + 15ms;
    }
  }

  Lag& lag_;
  Instant now_{100s};
  Instant review_at_;
  Duration behind_{};
};

}  // namespace refract::relay
