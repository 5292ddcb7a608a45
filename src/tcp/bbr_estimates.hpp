#pragma once

// What BBR makes of the DeliveryMeter's readings. A round is the time in which one flight arrives.

#include <array>

#include "tcp/delivery_meter.hpp"

namespace refract::tcp {

// The best rate of the last ten rounds. Like Linux it keeps only three candidates, so after a fall
// it may name a lower one than the true best.
class BestRate {
 public:
  void add(int64_t round, Bandwidth rate);
  [[nodiscard]] Bandwidth get() const { return kept_[0].rate; }

 private:
  struct Candidate {
    int64_t round = 0;
    Bandwidth rate = 0;
  };

  // Each is newer and lower than the one before, or the same.
  std::array<Candidate, 3> kept_;
};

// By how many segments ACKs have lately run ahead of the rate, as they do where they come in
// bunches.
class AckSurplus {
 public:
  void restart(Micros now);
  void next_round();
  void add(int delivered, Micros now, Bandwidth rate, int window);
  [[nodiscard]] int get() const { return std::max(recent_, earlier_); }

 private:
  Micros since_ = 0;
  int64_t delivered_ = 0;
  int rounds_ = 0;
  int recent_ = 0;
  int earlier_ = 0;
};

// Takes two lossy spells in a row with the same rate for the work of a policer.
class PolicerWatch {
 public:
  // Totals since the connection began.
  struct Tally {
    Micros at = 0;
    int64_t delivered = 0;
    int64_t lost = 0;
  };

  void observe(const Tally& tally, bool new_round, bool new_loss, bool starved);
  // Whether the rate has been kept to for so long that the policer may be gone.
  bool count_round();
  [[nodiscard]] std::optional<Bandwidth> rate() const {
    return found_ ? std::optional(rate_) : std::nullopt;
  }

 private:
  std::optional<Tally> spell_began_;
  int rounds_ = 0;
  Bandwidth rate_ = 0;
  bool found_ = false;
};

}  // namespace refract::tcp
