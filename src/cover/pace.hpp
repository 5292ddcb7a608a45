#pragma once

// A recorded client's short gap was work and a wait for a core. Work takes longer on a slower
// machine, and a wait on a busier one, so both are brought to the machine that plays the visit.

#include "cover/profile.hpp"
#include "crypto/random.hpp"

namespace refract::cover {

// How a machine runs just now.
struct Machine {
  // As a profile's. If either is zero, work takes as long as it did.
  Duration yardstick{};
  // The microseconds for which its programs wait for a core when they wake. No points if ours
  // waits as they do, so that nothing need be added.
  Quantiles waits;
};

class Pace {
 public:
  // `profile` must outlive it.
  Pace(const Profile& profile, Machine machine);

  [[nodiscard]] Duration of(Duration work) const { return duration_cast<Duration>(work * ratio_); }
  // How much longer than the recorded program one here waits at a wake-up.
  [[nodiscard]] Duration draw_wait(crypto::Random& random) const;
  // How long the program waits for a core when bytes come: mostly not at all.
  [[nodiscard]] Duration draw_wake_up(crypto::Random& random) const;
  // Changes only the client's gaps, which the relay does not use.
  void apply(Visit& visit, crypto::Random& random) const;

 private:
  [[nodiscard]] Duration recorded_wait(uint16_t rank) const;
  [[nodiscard]] Duration added_wait(uint16_t rank) const;

  const Profile* profile_;
  double ratio_ = 1;
  Quantiles waits_;
};

// Where a time stands among the last few of its kind.
class RecentTimes {
 public:
  // Adds it. Even dice give even ranks, however many times are equal.
  uint16_t rank_of(Duration taken, uint16_t dice);

 private:
  std::vector<Duration> latest_;
};

// A flight cannot leave before our own work on it is done, and the longer of that time and a drawn
// gap would be longer than either. So the gap is drawn at the rank that our time has among the last
// ones: a flight that has been held up plays one that was.
class OwnTimes {
 public:
  uint16_t rank_of(Flight flight, Duration taken, crypto::Random& random);

  // An offer takes a quarter of a browser's gap to spell, so its request is begun that much sooner.
  void add_offer(Duration taken);
  [[nodiscard]] Duration offer() const { return offer_; }

 private:
  std::array<RecentTimes, kFlights> flights_;
  Duration offer_{};
};

}  // namespace refract::cover
