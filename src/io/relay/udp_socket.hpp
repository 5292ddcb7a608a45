#pragma once

#include "io/relay/poller.hpp"
#include "relay/egress/egress.hpp"

namespace refract::io {

// A socket of `peer`'s family on a random port, at one of `sources`. With no sources the kernel
// chooses. Null if there can be none.
std::unique_ptr<relay::DatagramSocket> bind_udp(Poller& poller, const IpAddress& peer,
                                                std::span<const IpAddress> sources,
                                                relay::Socket::Listener& listener);

}  // namespace refract::io
