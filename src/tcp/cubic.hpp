#pragma once

#include "tcp/kernel_clock.hpp"

namespace refract::tcp {

// CUBIC's curve (RFC 9438) in Linux's fixed-point units. Windows are in segments.
class Cubic {
 public:
  explicit Cubic(const KernelClock& clock) : clock_(clock) {}

  // Takes a round-trip sample, unless it is too soon after a reduction to be trusted.
  bool sample(Micros round_trip);
  // How many segments must be acknowledged for the window to grow by one.
  int acks_per_segment(int window, int acked);
  // Ends the epoch and returns the new slow-start threshold.
  int reduce(int window);
  static int reduced(int window);
  // The curve does not climb while the sender is idle.
  void skip(Ticks idle);
  void reset() { state_ = {}; }

  [[nodiscard]] Micros least_delay() const { return state_.least_delay; }

 private:
  void start_epoch(int window, int acked);
  [[nodiscard]] int curve_pace(int window) const;

  struct State {
    Ticks epoch = 0;
    Ticks updated = 0;
    Micros least_delay = 0;
    int64_t time_to_plateau = 0;  // in 1/1024 s
    int plateau = 0;
    int last_max = 0;
    int last_window = 0;
    int pace = 0;
    int reno_window = 0;
    int reno_acks = 0;
  };

  const KernelClock& clock_;
  State state_;
};

// Leaves slow start before the first loss, on a long train of ACKs or on a rising round trip.
class HyStart {
 public:
  struct Sample {
    Micros now;
    Micros round_trip;
    Micros least_delay;
    int64_t pacing_rate;  // bytes a second
    int64_t acked;        // stream offsets
    int64_t sent;
    int window;
  };

  // True once, when slow start should end.
  bool should_exit(const Sample& sample);

 private:
  Micros round_start_ = 0;
  Micros last_ack_ = 0;
  Micros round_least_ = 0;
  int64_t round_end_ = -1;
  int samples_ = 0;
  bool found_ = false;
};

}  // namespace refract::tcp
