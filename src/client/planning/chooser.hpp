#pragma once

// Picks the visit that best meets a goal for its price. It never changes a visit, and keeps no
// state.

#include "client/planning/need.hpp"
#include "client/planning/scheduler.hpp"

namespace refract::client {

// What visits cost. Every goal that weighs one decoy's room against another's goes by these.
struct Prices {
  // As in Scheduler.
  float thrift = Scheduler().thrift;
  // A flow costs the station as much as this many bytes more.
  float flow_bytes = 36e3;
  // The seconds for which a byte of cover upward holds up all else. 0 unless the uplink is slow.
  float upward = 0;
  // What a port of the user's NAT is worth to a download, in bytes.
  float port = 0;

  // That is for one of up to 16 s, the mean life that a station has room for. A longer one costs so
  // many bytes more, since the client's own flows are limited too.
  [[nodiscard]] float holding(const Decoy& decoy) const {
    constexpr float kUsualLife = 16;
    return flow_bytes * std::max(decoy.deck().mean_life() / kUsualLife - 1, 0.0F);
  }
  // Of a mean visit, in bytes.
  [[nodiscard]] float of(const Decoy& decoy) const {
    return decoy.deck().mean_wire_bytes() + flow_bytes + holding(decoy);
  }
};

// None if no visit helps, or none is worth its price.
std::optional<Pick> choose(const Goal& goal, const Decoys& decoys, const Prices& prices = {});

// The fewest bytes on the wire that a byte upward costs by any of `decoys` that is counted on. 0 if
// none has room.
float price_upward(const Decoys& decoys, const Prices& prices);

}  // namespace refract::client
