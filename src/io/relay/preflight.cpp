#include "io/relay/preflight.hpp"

#include <linux/capability.h>

#include "io/station/descriptor.hpp"
#include "io/station/host_check.hpp"
#include "io/station/socket_address.hpp"
#include "wire/backplane/messages.hpp"

namespace refract::io {
namespace {

// Nothing if there is no route. Connecting a UDP socket only looks it up.
std::optional<int> route_mtu(const Endpoint& to) {
  const SocketAddress address = SocketAddress::of(to);
  const Descriptor probe(socket(address.any.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const bool v4 = to.address.is_v4();
  int mtu = 0;
  socklen_t size = sizeof mtu;
  const bool found =
      connect(probe.get(), &address.any, address.size()) == 0 &&
      getsockopt(probe.get(), v4 ? SOL_IP : SOL_IPV6, v4 ? IP_MTU : IPV6_MTU, &mtu, &size) == 0;
  return found ? std::optional(mtu) : std::nullopt;
}

// Only a default route leads to the addresses that are kept for documents.
void check_way_out(HostCheck& host) {
  if (!route_mtu(*Endpoint::parse("203.0.113.1:443")) &&
      !route_mtu(*Endpoint::parse("[2001:db8::1]:443"))) {
    host.caution("there is no default route, so users may reach no site");
  }
}

void check_route(const config::Tap& tap, HostCheck& host) {
  const std::optional<int> mtu = route_mtu({tap.address, tap.port});
  if (!mtu) {
    host.lacks(fmt::format("there is no route to {} at {}", tap.name, tap.address.to_string()));
  } else if (std::cmp_less(*mtu, backplane::kLeastMtu)) {
    host.lacks(fmt::format("the route to {} has MTU {}, and the backplane needs at least {}",
                           tap.name, *mtu, backplane::kLeastMtu));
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
  check_way_out(host);
  host.finish(relay.name);
}

}  // namespace refract::io
