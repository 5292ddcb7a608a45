#include "io/relay/way_out.hpp"

#include "io/station/descriptor.hpp"
#include "io/station/socket_address.hpp"
#include "relay/egress/egress_policy.hpp"

namespace refract::io {

// Connecting a UDP socket only looks the route up.
std::optional<Route> route_to(const Endpoint& to, const std::optional<IpAddress>& from) {
  const SocketAddress address = SocketAddress::of(to);
  const int fd = socket(address.any.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (fd < 0 && errno == EAFNOSUPPORT) {
    return std::nullopt;
  }
  const Descriptor probe(checked(fd, "look a route up"));
  if (from) {
    const SocketAddress local = SocketAddress::of({*from});
    if (bind(fd, &local.any, local.size()) != 0) {
      return std::nullopt;
    }
  }
  const bool v4 = to.address.is_v4();
  int mtu = 0;
  socklen_t mtu_size = sizeof mtu;
  SocketAddress source;
  socklen_t source_size = sizeof source;
  const bool found =
      connect(fd, &address.any, address.size()) == 0 &&
      getsockopt(fd, v4 ? SOL_IP : SOL_IPV6, v4 ? IP_MTU : IPV6_MTU, &mtu, &mtu_size) == 0 &&
      getsockname(fd, &source.any, &source_size) == 0;
  return found ? std::optional(Route{source.endpoint().address, mtu}) : std::nullopt;
}

std::vector<IpAddress> sources_of(const config::Relay& relay) {
  if (!relay.egress_addresses.empty()) {
    return relay.egress_addresses;
  }
  std::vector<IpAddress> sources;
  // Only a default route leads to the addresses that are kept for documents.
  for (const char* anywhere : {"203.0.113.1:443", "[2001:db8::1]:443"}) {
    if (const auto route = route_to(*Endpoint::parse(anywhere))) {
      sources.push_back(route->source);
    }
  }
  return sources;
}

// Rendezvous hashing.
size_t exit_index(std::span<const IpAddress> sources, relay::Way way, tunnel::ExitKey key) {
  ByteArray<18> both{};
  both[16] = static_cast<uint16_t>(key) >> 8;
  both[17] = static_cast<uint8_t>(key);
  const auto weight = [&](const IpAddress& source) {
    std::ranges::copy(source.bytes, both.begin());
    return std::pair(relay::way_to(source) == way, std::hash<std::string_view>()(as_text(both)));
  };
  return std::ranges::max_element(sources, {}, weight) - sources.begin();
}

std::optional<std::string> unnamed_nat(const config::Relay& relay) {
  if (!relay.public_addresses || !relay.nat64_prefixes) {
    return fmt::format(
        "users could reach private hosts through a NAT, so it serves nobody until you run "
        "`refractctl set {} {}`, with a list or `none`",
        relay.name, relay.public_addresses ? "nat64_prefixes" : "public_addresses");
  }
  const std::vector<Prefix>& addresses = *relay.public_addresses;
  for (const IpAddress& source : sources_of(relay)) {
    const auto stands_for_it = [&](const Prefix& named) {
      return named.address.is_v4() == source.is_v4() && !relay::needs_nat(named.address);
    };
    if (relay::needs_nat(source) && std::ranges::none_of(addresses, stands_for_it)) {
      return fmt::format(
          "it reaches the internet from {}, so behind a NAT, and serves nobody until that NAT's "
          "public {} address is named: `refractctl set {} public_addresses ADDRESS`",
          source.to_string(), source.is_v4() ? "IPv4" : "IPv6", relay.name);
    }
  }
  return std::nullopt;
}

}  // namespace refract::io
