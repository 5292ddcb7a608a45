#pragma once

#include "design_load/part.hpp"
#include "linksim/stalls.hpp"
#include "sim/world/station.hpp"

namespace refract::design_load {

// The least of each, one way. They are the lengths of the station's rounds and of the crowds'.
inline constexpr Duration kBackplaneDelay = 250us;
inline constexpr Duration kDecoyDelay = 10ms;

// Where packets go. It changes only between rounds.
struct Network {
  // Users are dealt out four at a time, so that each group has both address families.
  [[nodiscard]] unsigned group_of(unsigned user) const { return user / 4 % routes.size(); }

  // A flow's two directions cross different taps of its user's group.
  [[nodiscard]] Part& tap_between(const IpAddress& user, const IpAddress& decoy,
                                  Part::Wire from) const {
    const unsigned number = sim::number_of(user);
    const std::vector<Part*>& taps = routes[group_of(number)];
    size_t place = number + sim::number_of(decoy) + (from == Part::Wire::kDecoysSide ? 1 : 0);
    if (taps[place % taps.size()] == avoided) {
      place += 1 + number / taps.size() % (taps.size() - 1);
    }
    return *taps[place % taps.size()];
  }

  [[nodiscard]] Part& crowd_of(const IpAddress& user) const {
    return *crowds[sim::number_of(user) % crowds.size()];
  }

  [[nodiscard]] Duration delay_to(const IpAddress& decoy) const {
    return decoy_delays[sim::number_of(decoy) % decoy_delays.size()];
  }

  Duration backplane_delay = kBackplaneDelay;
  // The decoys take them in turn.
  std::vector<Duration> decoy_delays;
  // Taps and then relays, in the order of their ids.
  std::vector<Part*> nodes;
  std::vector<bool> has_power;
  std::vector<Part*> crowds;
  // Each group's taps.
  std::vector<std::vector<Part*>> routes;
  const Part* avoided = nullptr;
};

}  // namespace refract::design_load
