#include "io/relay/preflight.hpp"

#include <ifaddrs.h>
#include <linux/capability.h>
#include <sys/utsname.h>

#include "io/station/descriptor.hpp"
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

std::optional<std::string> interface_with(const IpAddress& address) {
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "list the interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> all(first, freeifaddrs);
  const in_addr_t wanted = SocketAddress::of({address, 0}).v4.sin_addr.s_addr;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    const auto* own = reinterpret_cast<const sockaddr_in*>(each->ifa_addr);
    if (own != nullptr && own->sin_family == AF_INET && own->sin_addr.s_addr == wanted) {
      // An alias is named as in "eth0:1".
      return std::string(each->ifa_name, strcspn(each->ifa_name, ":"));
    }
  }
  return std::nullopt;
}

}  // namespace

void check_card(const Card& backplane, std::string_view kernel, HostCheck& host) {
  const bool has_checksums =
      backplane.offload("tx-checksum-ipv4").on || backplane.offload("tx-checksum-ip-generic").on;
  if (!has_checksums && strverscmp(std::string(kernel).c_str(), "6.11") < 0) {
    host.lacks(fmt::format(
        "Linux before 6.11 segments UDP only with checksum offload (ethtool -K {} tx on)",
        backplane.name));
  }
}

void check_host(const config::Fleet& fleet, const config::Relay& relay) {
  HostCheck host;
  host.need_capability(CAP_NET_ADMIN, "CAP_NET_ADMIN");
  host.need_capability(CAP_NET_RAW, "CAP_NET_RAW");
  host.need_address(relay.address);
  if (const auto backplane = interface_with(relay.address)) {
    utsname system{};
    uname(&system);
    check_card(Card::of(*backplane), system.release, host);
  }
  for (const IpAddress& address : relay.egress_addresses) {
    host.need_address(address);
  }
  for (const config::Tap& tap : fleet.taps) {
    check_route(tap, host);
  }
  host.finish(relay.name);
}

}  // namespace refract::io
