#pragma once

#include "lab/linksim/cross_traffic.hpp"
#include "sim/world/dice.hpp"
#include "sim/world/timeline.hpp"

namespace refract::sim {

// One direction of a path. Jitter keeps packets in order.
struct Link {
  Duration delay{};
  Duration jitter{};
  // The share of packets that are lost. Half as many are doubled, and as many are held back.
  double loss = 0;
  Duration longest_hold{};
  Instant last_arrival;
  linksim::CrossTraffic others;

  // False if the packet is lost.
  bool carry(Timeline& timeline, Dice& dice, Timeline::Action arrive) {
    const Instant leaves = timeline.now() + others.wait_at(timeline.now());
    last_arrival = std::max(last_arrival, leaves + delay + dice.between({}, jitter));
    const double luck = loss > 0 ? dice.unit() / loss : 3;
    if (luck < 1) {
      return false;
    }
    if (luck < 2.5) {
      timeline.at(last_arrival + dice.between({}, longest_hold), arrive);
    }
    if (luck >= 2) {
      timeline.at(last_arrival, std::move(arrive));
    }
    return true;
  }
};

}  // namespace refract::sim
