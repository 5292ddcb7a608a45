#pragma once

#include <optional>
#include <string>

#include "config/fleet.hpp"
#include "relay/egress/way.hpp"
#include "tunnel/exit_key.hpp"

namespace refract::io {

struct Route {
  IpAddress source;
  int mtu = 0;
};

// Nothing if there is none. It sends no packet. Throws Error if the kernel cannot be asked.
std::optional<Route> route_to(const Endpoint& to, const std::optional<IpAddress>& from = {});

// The addresses that the relay's connections to the internet come from, as its host has them now.
std::vector<IpAddress> sources_of(const config::Relay& relay);

// The place in `sources` of the key's address in that family, if they have any. A change of
// the list moves only the keys that gain or lose the changed address, and a restart moves none.
size_t exit_index(std::span<const IpAddress> sources, relay::Way way, tunnel::ExitKey key);

// Why the relay must not serve, if one of those is private. A NAT then holds an address for its
// host, at which users would reach that host's services unless the operator has named it.
std::optional<std::string> unnamed_nat(const config::Relay& relay);

}  // namespace refract::io
