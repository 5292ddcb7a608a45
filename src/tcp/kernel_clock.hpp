#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "tcp/habits.hpp"

namespace refract::tcp {

// Linux measures in whole microseconds and waits in whole ticks, and the rounding shows on the
// wire.
using Micros = int64_t;
using Ticks = int64_t;

// The decoy kernel's three clocks: microseconds, the millisecond timestamp, and the timer tick.
class KernelClock {
 public:
  // The timestamp became `stamp` at `stamp_at`. `draw` settles what no handshake reveals: where in
  // its cycles the timer wheel stands at each timestamp, and which ticks will be late.
  KernelClock(const Habits& habits, uint32_t stamp, Instant stamp_at, uint64_t draw)
      : ticks_per_second_(habits.ticks_per_second),
        late_timers_(habits.late_timers),
        salt_(draw),
        origin_(stamp_at - kHeadStart - static_cast<int>((stamp - draw) % kPhases) * 1ms),
        origin_stamp_(stamp - kHeadStart.count() - (stamp - draw) % kPhases),
        now_(origin_) {}

  // Time never goes back.
  void advance(Instant to) {
    if (to > now_) {
      now_ = to;
      micros_ = (now_ - origin_) / 1us;
      ticks_ = micros_ * ticks_per_second_ / kSecond;
    }
  }

  [[nodiscard]] Instant now() const { return now_; }
  [[nodiscard]] Micros micros() const { return micros_; }
  [[nodiscard]] Ticks ticks() const { return ticks_; }
  [[nodiscard]] uint32_t stamp(Micros ahead = 0) const {
    return origin_stamp_ + (micros_ + ahead) / 1000;
  }
  [[nodiscard]] uint32_t stamp_at(Instant time) const {
    return origin_stamp_ + (time - origin_) / 1ms;
  }
  // The nearest, since a timer's packet leaves as a tick begins.
  [[nodiscard]] Ticks ticks_at(Instant time) const {
    return ((time - origin_) / 1us * ticks_per_second_ + kSecond / 2) / kSecond;
  }
  // How long ago the timestamp was `stamp`.
  [[nodiscard]] Micros since(uint32_t stamp) const {
    return static_cast<int32_t>(this->stamp() - stamp) * Micros{1000};
  }

  // Rounds up.
  [[nodiscard]] Ticks to_ticks(Micros span) const {
    return (span * ticks_per_second_ + kSecond - 1) / kSecond;
  }
  [[nodiscard]] Ticks to_ticks(Duration span) const { return to_ticks(span / 1us); }
  [[nodiscard]] Micros to_micros(Ticks span) const {
    return tick_ > 0 ? span * tick_ : (span * kSecond + ticks_per_second_ - 1) / ticks_per_second_;
  }

  // When a timer set now for `delay` ticks fires. The wheel is never early, and each of its levels
  // is eight times coarser than the last.
  [[nodiscard]] Instant timer(Ticks delay) const { return timer(delay, ticks_); }
  [[nodiscard]] Instant timer(Ticks delay, Ticks set_at) const {
    const int shift = coarseness(delay);
    const Ticks due = (((set_at + delay) >> shift) + 1) << shift;
    return origin_ + to_micros(due + is_late(due)) * 1us;
  }
  // The likeliest delay of a timer that fired after so long.
  static Ticks delay_of(Ticks took) { return took - (Ticks{1} << coarseness(took)) / 2; }

  // Stands for a random number that the kernel draws just now.
  [[nodiscard]] uint32_t draw() const { return hash(micros_) >> 32; }

 private:
  static constexpr Micros kSecond = 1'000'000;
  static constexpr uint64_t kPhases = 1 << 16;
  // Keeps every reading positive, so that zero can mean "never".
  static constexpr std::chrono::milliseconds kHeadStart = 1h;

  static int coarseness(Ticks delay) {
    int shift = 0;
    while (delay >= Ticks{63} << shift) {
      shift += 3;
    }
    return shift;
  }

  [[nodiscard]] uint64_t hash(int64_t time) const {
    constexpr uint64_t kMixer = 0x9e3779b97f4a7c15;
    const uint64_t mixed = (time ^ salt_) * kMixer;
    return (mixed ^ mixed >> 32) * kMixer;
  }
  // A hash and not a draw, because timers are set again on every ACK and seldom fire.
  [[nodiscard]] bool is_late(Ticks tick) const { return hash(tick) >> 56 < late_timers_; }

  int32_t ticks_per_second_;
  // It saves a division for each timer. Zero if a tick is no whole number of microseconds.
  uint16_t tick_ = kSecond % ticks_per_second_ == 0 ? kSecond / ticks_per_second_ : 0;
  uint8_t late_timers_;
  uint64_t salt_;
  Instant origin_;
  uint32_t origin_stamp_;
  Instant now_;
  Micros micros_ = 0;
  Ticks ticks_ = 0;
};

}  // namespace refract::tcp
