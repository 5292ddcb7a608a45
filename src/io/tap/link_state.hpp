#pragma once

#include "io/tap/device.hpp"

namespace refract::io {

// Says which of the two link ports are up, so that they fail together as the cable that the tap
// replaces would, and the router on the far side reroutes at once.
class PortPair {
 public:
  using Flags = std::array<bool, 2>;

  // A port that was raised has so long to negotiate. ixgbe allows itself 13.5 s.
  static constexpr Duration kNegotiation = 30s;

  // `up` is as the ports were found. An earlier daemon may have taken one down for the other.
  PortPair(Flags up, Instant now);

  Flags update(Flags carrier, bool pass_state, Instant now);

 private:
  Flags up_;
  // Until then a port without carrier is still negotiating.
  std::array<Instant, 2> due_{};
  // It doubles whenever a port has missed it, so that no port is too slow for good.
  Duration patience_ = kNegotiation;
};

// Applies that to the devices. One that is gone, or has no data path, is like a pulled cable.
class LinkState {
 public:
  using Indices = std::array<uint32_t, 2>;

  LinkState(const Devices& devices, Instant now);

  // `attached` are the interfaces that the data path is on.
  void update(Indices attached, bool pass_state, Instant now);
  // As of the last update.
  [[nodiscard]] bool reaches_clients() const { return carrier_[0]; }

 private:
  const Devices& devices_;
  Indices indices_;
  PortPair::Flags carrier_{};
  PortPair::Flags up_;
  PortPair ports_;
};

}  // namespace refract::io
