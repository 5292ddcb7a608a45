#pragma once

#include "config/bundle.hpp"
#include "config/fleet.hpp"
#include "config/keys.hpp"
#include "cover/profile.hpp"
#include "rehearsal/tls_server/tls_server.hpp"
#include "sim/world/scenario.hpp"

namespace refract::sim {

inline constexpr WallTime kWallStart{1'800'000'000s};

// Every address ends in its host's number. A quarter of the users have IPv6.
IpAddress user_address(unsigned user, unsigned group);
IpAddress decoy_address(unsigned decoy, bool v4);
IpAddress node_address(unsigned id);
// A stream's destination names the stream.
IpAddress origin_address(unsigned stream);
unsigned number_of(const IpAddress& address);

// What an operator would have made for a scenario: the fleet, its keys, profiles and bundle.
struct Station {
  struct Site {
    Credentials credentials;
    cover::Protocol protocol{};
    size_t tickets = 0;
    Bytes profile;
  };

  explicit Station(const Scenario& scenario);

  config::Fleet fleet;
  // All nodes have the same private key, so they need no public ones. Each pair's key still
  // differs.
  config::NodeKeys tap_keys;
  config::NodeKeys relay_keys;
  config::Bundle bundle;
  std::vector<Site> sites;
};

}  // namespace refract::sim
