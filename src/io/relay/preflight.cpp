#include "io/relay/preflight.hpp"

#include <fmt/format.h>
#include <linux/capability.h>

#include <fstream>

#include "io/relay/way_out.hpp"
#include "io/station/host_check.hpp"
#include "wire/backplane/messages.hpp"

namespace refract::io {
namespace {

void check_way_out(const config::Relay& relay, HostCheck& host) {
  if (sources_of({}).empty()) {
    host.caution("there is no default route, so users may reach no site");
  }
  if (const auto cause = unnamed_nat(relay)) {
    host.lacks(*cause);
  }
}

// No socket option overrides it for bytes that cannot leave the host.
void check_retries(HostCheck& host) {
  constexpr int kLinuxDefault = 15;
  int retries = kLinuxDefault;
  std::ifstream("/proc/sys/net/ipv4/tcp_retries2") >> retries;
  if (retries < kLinuxDefault) {
    host.caution(fmt::format(
        "net.ipv4.tcp_retries2 is {}, and streams need {} to outlast an outage of 15 minutes",
        retries, kLinuxDefault));
  }
}

void check_route(const config::Relay& relay, const config::Tap& tap, HostCheck& host) {
  const auto route = route_to({tap.address, tap.port}, relay.address);
  if (!route) {
    host.lacks(fmt::format("there is no route to {} at {}", tap.name, tap.address.to_string()));
  } else if (std::cmp_less(route->mtu, backplane::kLeastMtu)) {
    host.lacks(fmt::format("the route to {} has MTU {}, and the backplane needs at least {}",
                           tap.name, route->mtu, backplane::kLeastMtu));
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
    check_route(relay, tap, host);
  }
  check_way_out(relay, host);
  check_retries(host);
  host.finish(relay.name);
}

}  // namespace refract::io
