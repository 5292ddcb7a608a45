#include "tcp/cubic.hpp"

#include <cmath>

namespace refract::tcp {
namespace {

constexpr int kOne = 1024;
constexpr int kBeta = 717;
constexpr int64_t kC = 410;
// Eight times the ACKs, per segment of window, that add one segment to Reno's estimate.
constexpr int kRenoScale = 8 * (kOne + kBeta) / 3 / (kOne - kBeta);

}  // namespace

bool Cubic::sample(Micros round_trip) {
  if (state_.epoch != 0 && clock_.ticks() - state_.epoch < clock_.to_ticks(1s)) {
    return false;
  }
  if (state_.least_delay == 0 || round_trip < state_.least_delay) {
    state_.least_delay = std::max<Micros>(round_trip, 1);
  }
  return true;
}

int Cubic::acks_per_segment(int window, int acked) {
  State& s = state_;
  s.reno_acks += acked;
  const Ticks age = clock_.ticks() - s.updated;
  if (s.last_window == window && age <= clock_.to_ticks(1s) / 32) {
    return s.pace;
  }
  if (s.epoch == 0 || age != 0) {
    s.last_window = window;
    s.updated = clock_.ticks();
    if (s.epoch == 0) {
      start_epoch(window, acked);
    }
    s.pace = curve_pace(window);
  }
  for (const int step = window * kRenoScale / 8; s.reno_acks > step; s.reno_acks -= step) {
    ++s.reno_window;
  }
  if (s.reno_window > window) {
    s.pace = std::min(s.pace, window / (s.reno_window - window));
  }
  s.pace = std::max(s.pace, 2);
  return s.pace;
}

void Cubic::start_epoch(int window, int acked) {
  State& s = state_;
  s.epoch = clock_.ticks();
  s.reno_acks = acked;
  s.reno_window = window;
  s.plateau = std::max(s.last_max, window);
  const int64_t cube = (int64_t{1} << 40) / kC * (s.plateau - window);
  s.time_to_plateau = static_cast<int64_t>(std::cbrt(static_cast<double>(cube)));
}

int Cubic::curve_pace(int window) const {
  const State& s = state_;
  const Ticks elapsed = clock_.ticks() - s.epoch + clock_.to_ticks(s.least_delay);
  const int64_t past_plateau = elapsed * kOne / clock_.to_ticks(1s) - s.time_to_plateau;
  // The bound keeps the cube in range, long after the curve has stopped mattering.
  const int64_t span = std::min<int64_t>(std::abs(past_plateau), 1 << 18);
  const int64_t rise = kC * span * span * span >> 40;
  const int64_t target = s.plateau + (past_plateau < 0 ? -rise : rise);
  const int pace = target > window ? static_cast<int>(window / (target - window)) : 100 * window;
  return s.last_max == 0 ? std::min(pace, 20) : pace;
}

int Cubic::reduce(int window) {
  state_.epoch = 0;
  state_.last_max = window < state_.last_max ? window * (kOne + kBeta) / (2 * kOne) : window;
  return reduced(window);
}

int Cubic::reduced(int window) { return std::max(window * kBeta / kOne, 2); }

void Cubic::skip(Ticks idle) {
  if (state_.epoch != 0) {
    state_.epoch = std::min(state_.epoch + idle, clock_.ticks());
  }
}

bool HyStart::should_exit(const Sample& sample) {
  constexpr int kLeastWindow = 16;
  constexpr int kSamplesPerRound = 8;
  constexpr Micros kTrainGap = 2000;
  if (found_) {
    return false;
  }
  if (sample.acked > round_end_) {
    round_start_ = last_ack_ = sample.now;
    round_end_ = sample.sent;
    round_least_ = INT64_MAX;
    samples_ = 0;
  }
  if (sample.window < kLeastWindow) {
    return false;
  }
  if (sample.now - last_ack_ <= kTrainGap) {
    last_ack_ = sample.now;
    // Allows for the time that four of the largest bursts take.
    const Micros cushion =
        std::min<Micros>(1000, 4 * 65215 * Micros{1'000'000} / (sample.pacing_rate + 1));
    found_ = sample.now - round_start_ > (sample.least_delay + cushion) / 2;
  }
  round_least_ = std::min(round_least_, sample.round_trip);
  if (samples_ < kSamplesPerRound) {
    ++samples_;
  } else {
    found_ |=
        round_least_ > sample.least_delay + std::clamp<Micros>(sample.least_delay / 8, 4000, 16000);
  }
  return found_;
}

}  // namespace refract::tcp
