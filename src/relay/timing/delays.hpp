#pragma once

#include <array>

#include "wire/time.hpp"

namespace refract::relay {

// Counts reactions by how much longer than a handshake's round trip they took.
class Delays {
 public:
  // Between the bounds, in microseconds, which are fine for jitter, double for a program's work,
  // and then follow the ticks after which a delayed ACK leaves.
  static constexpr std::array kBounds{-600,  -300,  -150,  -75,   0,     75,    150,   300,
                                      600,   1200,  2400,  4800,  9600,  19200, 38400, 40000,
                                      42000, 44000, 46000, 48000, 52000, 76800};

  void add(Duration excess);
  // Keeps this share of the counts, and no more than `most` in all.
  void fade(double share, double most);

  // Each limit is one of kBounds.
  [[nodiscard]] double below(Duration limit) const;
  [[nodiscard]] double between(Duration low, Duration high) const {
    return below(high) - below(low);
  }
  // Of those between the limits, in microseconds. Zero if there are none.
  [[nodiscard]] double mean(Duration low, Duration high) const;

 private:
  // Each is of the delays below its bound, and the last of all longer ones.
  std::array<float, kBounds.size() + 1> counts_{};
};

// A rising function from the delays in a profile to those of the decoy as it is now.
class Stretch {
 public:
  Stretch();

  [[nodiscard]] Duration operator()(Duration recorded) const;
  // Moves `gain` of the way towards what would make `own` like `real`, below `longest`.
  void correct(const Delays& own, const Delays& real, Duration longest, double gain);

 private:
  static constexpr size_t kKnots = 8;
  static constexpr Duration kFirstKnot = 150us;

  void keep_rising();

  // The recorded delay that becomes the first knot, twice that, and so on.
  std::array<Duration, kKnots> sources_{};
};

}  // namespace refract::relay
