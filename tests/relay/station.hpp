#pragma once

#include "relay/settings.hpp"

namespace refract::relay {

inline IpAddress address(std::string_view text) { return IpAddress::parse(text).value(); }

inline constexpr crypto::Key kBackplaneKey{1};
inline constexpr crypto::Key kStationKey{2};
inline constexpr crypto::Key kWillsKey{3};
inline constexpr uint16_t kRelayId = 9;

inline backplane::PairKey key_of(uint16_t tap) {
  return config::NodeKeys{}.pair_key(kRelayId, tap);
}

// Three taps, a decoy, and a relay that may dial the lab's addresses.
inline config::Fleet small_fleet() {
  config::Fleet fleet{.keys = {1}, .egress = {.allow = {*Prefix::parse("198.18.0.0/15")}}};
  for (const uint16_t id : {1, 2, 3}) {
    fleet.taps.push_back({{.id = id, .address = address("198.19.0." + std::to_string(id))}});
  }
  fleet.relays.push_back({{.name = "relay", .id = kRelayId, .address = address("198.19.0.9")}});
  fleet.decoys.push_back({.name = "decoy.example", .addresses = {address("198.18.4.1")}});
  return fleet;
}

inline std::shared_ptr<Settings> settings_of(const config::Fleet& fleet) {
  return std::make_shared<Settings>(fleet, "relay",
                                    config::NodeKeys{kBackplaneKey, {{1, kStationKey}}, kWillsKey});
}

}  // namespace refract::relay
