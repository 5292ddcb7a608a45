#include "relay/egress/egress_policy.hpp"

#include "relay/egress/egress.hpp"

namespace refract::relay {
namespace {

std::vector<Prefix> prefixes(std::initializer_list<std::string_view> texts) {
  std::vector<Prefix> parsed;
  for (const std::string_view text : texts) {
    parsed.push_back(Prefix::parse(text).value());
  }
  return parsed;
}

// IPv4 is stored as a part of IPv6, but whoever writes "::/0" does not mean it.
bool any_contains(const std::vector<Prefix>& list, const IpAddress& address) {
  return std::ranges::any_of(list, [&](const Prefix& prefix) {
    return prefix.address.is_v4() == address.is_v4() && prefix.contains(address);
  });
}

bool is_public(const IpAddress& address) {
  // Teredo (in 2001::/23) and 6to4 are here because they can carry a private IPv4 address.
  static const auto kSpecial =
      prefixes({"0.0.0.0/8", "10.0.0.0/8", "100.64.0.0/10", "127.0.0.0/8", "169.254.0.0/16",
                "172.16.0.0/12", "192.0.0.0/24", "192.0.2.0/24", "192.88.99.0/24", "192.168.0.0/16",
                "198.18.0.0/15", "198.51.100.0/24", "203.0.113.0/24", "224.0.0.0/3", "2001::/23",
                "2001:db8::/32", "2002::/16", "3fff::/20"});
  static const auto kGlobalUnicast = prefixes({"0.0.0.0/0", "2000::/3"});
  return any_contains(kGlobalUnicast, address) && !any_contains(kSpecial, address);
}

}  // namespace

// No network numbers its hosts from the ranges for documents and benchmarks, but labs do. A host
// with only a link-local IPv6 address does not reach the internet over IPv6 at all.
bool needs_nat(const IpAddress& address) {
  static const auto kPrivate =
      prefixes({"10.0.0.0/8", "100.64.0.0/10", "169.254.0.0/16", "172.16.0.0/12", "192.0.0.0/24",
                "192.168.0.0/16", "240.0.0.0/4", "fc00::/7", "fec0::/10"});
  return any_contains(kPrivate, address);
}

EgressPolicy::EgressPolicy(std::vector<Prefix> allowed, std::vector<Prefix> denied,
                           std::vector<uint16_t> closed_ports)
    : allowed_(std::move(allowed)),
      denied_(std::move(denied)),
      closed_ports_(std::move(closed_ports)) {}

bool EgressPolicy::permits_port(uint16_t port) const {
  return port != 0 && std::ranges::find(closed_ports_, port) == closed_ports_.end();
}

// Whoever opens loopback, or one single address, means this host. A range means its neighbours.
bool EgressPolicy::permits_own(const IpAddress& address) const {
  static const auto kLoopback = prefixes({"127.0.0.0/8", "::1"});
  return any_contains(kLoopback, address) || std::ranges::count(allowed_, Prefix{address}) > 0;
}

bool EgressPolicy::permits(const Endpoint& destination) const {
  return permits_port(destination.port) && is_open(destination.address);
}

bool EgressPolicy::permits(const IpAddress& address, const Egress& egress) const {
  return is_open(address) && (permits_own(address) || !egress.is_own(address));
}

bool EgressPolicy::is_open(const IpAddress& address) const {
  return !any_contains(denied_, address) && (is_public(address) || any_contains(allowed_, address));
}

}  // namespace refract::relay
