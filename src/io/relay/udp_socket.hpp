#pragma once

#include "io/relay/poller.hpp"
#include "relay/egress/egress.hpp"

namespace refract::io {

// A socket of `peer`'s family on a random port, at the one of `sources` that `key` chooses. With no
// sources the kernel chooses. Null if there can be none.
std::unique_ptr<relay::DatagramSocket> bind_udp(Poller& poller, const IpAddress& peer,
                                                std::span<const IpAddress> sources,
                                                tunnel::ExitKey key,
                                                relay::Socket::Listener& listener);

}  // namespace refract::io
