#pragma once

#include "io/relay/poller.hpp"
#include "io/relay/source_ports.hpp"
#include "relay/egress/egress.hpp"
#include "wire/absence.hpp"

namespace refract::io {

struct TcpAttempt {
  // Null if the attempt could not start.
  std::unique_ptr<relay::Socket> socket;
  // That was because the destination has too many connections from this host.
  bool lacks_ports = false;
};

// Starts connecting to a destination, from the one of `sources` that `key` chooses. With no sources
// the kernel chooses. `router` is the first hop on the way there.
TcpAttempt connect_tcp(Poller& poller, const Endpoint& to, std::span<const IpAddress> sources,
                       tunnel::ExitKey key, SourcePorts& ports, crypto::Random& random,
                       relay::Socket::Listener& listener,
                       const std::optional<IpAddress>& router = {},
                       Duration patience = kLongestSilenceOfADestination);

}  // namespace refract::io
