#include "io/relay/preflight.hpp"

#include <linux/capability.h>

#include "io/station/descriptor.hpp"
#include "io/station/host_check.hpp"
#include "io/station/socket_address.hpp"
#include "wire/backplane/messages.hpp"

namespace refract::io {
namespace {

// Connecting a UDP socket only looks up the route.
void check_route(const config::Tap& tap, HostCheck& host) {
  const Descriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const SocketAddress address = SocketAddress::of({tap.address, tap.port});
  int mtu = 0;
  socklen_t size = sizeof mtu;
  if (connect(probe.get(), &address.any, address.size()) != 0 ||
      getsockopt(probe.get(), SOL_IP, IP_MTU, &mtu, &size) != 0) {
    host.lacks(fmt::format("there is no route to {} at {}", tap.name, tap.address.to_string()));
  } else if (std::cmp_less(mtu, backplane::kLeastMtu)) {
    host.lacks(fmt::format("the route to {} has MTU {}, and the backplane needs at least {}",
                           tap.name, mtu, backplane::kLeastMtu));
  }
}

}  // namespace

void check_host(const config::Fleet& fleet, const config::Relay& relay) {
  HostCheck host;
  host.need_capability(CAP_NET_ADMIN, "CAP_NET_ADMIN");
  host.need_capability(CAP_NET_RAW, "CAP_NET_RAW");
  host.need_address(relay.address);
  for (const IpAddress& address : relay.egress_addresses) {
    host.need_address(address);
  }
  for (const config::Tap& tap : fleet.taps) {
    check_route(tap, host);
  }
  host.finish(relay.name);
}

}  // namespace refract::io
