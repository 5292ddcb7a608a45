#include "relay/egress/egress_policy.hpp"

#include "relay/egress/egress.hpp"
#include "relay/egress/embedded_ipv4.hpp"

namespace refract::relay {
namespace {

// The block that a registry gives a carrier with no questions asked.
constexpr uint8_t kCarrierBits = 29;

PrefixSet prefixes(std::initializer_list<std::string_view> texts) {
  std::vector<Prefix> parsed;
  for (const std::string_view text : texts) {
    parsed.push_back(Prefix::parse(text).value());
  }
  return PrefixSet(parsed);
}

bool is_in_own_network(const IpAddress& address, const Egress& egress) {
  const auto source = egress.source_for(address);
  return source && Prefix{*source, kCarrierBits}.contains(address);
}

bool is_public(const IpAddress& address) {
  // Teredo (in 2001::/23) and 6to4 are here because they can carry a private IPv4 address.
  static const auto kSpecial =
      prefixes({"0.0.0.0/8", "10.0.0.0/8", "100.64.0.0/10", "127.0.0.0/8", "169.254.0.0/16",
                "172.16.0.0/12", "192.0.0.0/24", "192.0.2.0/24", "192.88.99.0/24", "192.168.0.0/16",
                "198.18.0.0/15", "198.51.100.0/24", "203.0.113.0/24", "224.0.0.0/3", "2001::/23",
                "2001:db8::/32", "2002::/16", "3fff::/20"});
  static const auto kGlobalUnicast = prefixes({"0.0.0.0/0", "2000::/3"});
  return kGlobalUnicast.contains(address) && !kSpecial.contains(address);
}

}  // namespace

// No network numbers its hosts from the ranges for documents and benchmarks, but labs do. A host
// with only a link-local IPv6 address does not reach the internet over IPv6 at all.
bool needs_nat(const IpAddress& address) {
  static const auto kPrivate =
      prefixes({"10.0.0.0/8", "100.64.0.0/10", "169.254.0.0/16", "172.16.0.0/12", "192.0.0.0/24",
                "192.168.0.0/16", "240.0.0.0/4", "fc00::/7", "fec0::/10"});
  return kPrivate.contains(address);
}

EgressPolicy::EgressPolicy(const std::vector<Prefix>& allowed, const std::vector<Prefix>& denied,
                           std::vector<uint16_t> closed_ports, std::vector<Prefix> own,
                           std::vector<Prefix> translators) {
  std::erase_if(own, [](const Prefix& prefix) { return prefix.address.is_v4(); });
  for (Prefix& prefix : own) {
    prefix.bits = kCarrierBits;
  }
  std::vector<Prefix> singles = allowed;
  std::erase_if(singles, [](const Prefix& prefix) { return prefix != Prefix{prefix.address}; });
  std::ranges::sort(closed_ports);
  lists_ = std::make_shared<Lists>(PrefixSet(allowed), PrefixSet(singles), PrefixSet(denied),
                                   PrefixSet(own), std::move(translators), std::move(closed_ports));
}

bool EgressPolicy::permits_port(uint16_t port) const {
  return port != 0 && !std::ranges::binary_search(lists_->closed_ports, port);
}

// Whoever opens loopback, or one single address, means this host. A range means its neighbours.
bool EgressPolicy::permits_own(const IpAddress& address) const {
  static const auto kLoopback = prefixes({"127.0.0.0/8", "::1"});
  return kLoopback.contains(address) || lists_->singled_out.contains(address);
}

bool EgressPolicy::permits(const Endpoint& destination) const {
  return permits_port(destination.port) && is_open(destination.address);
}

// Judging irregular readings everywhere would close much of the IPv6 internet. They count where a
// translator is known, or where one to this network's private hosts would be.
bool EgressPolicy::permits(const IpAddress& address, const Egress& egress) const {
  const auto passes = [&](const IpAddress& each) {
    return is_open(each) && (permits_own(each) || !egress.is_own(each));
  };
  if (!passes(address)) {
    return false;
  }
  const std::vector<EmbeddedIpv4> readings = embedded_ipv4(address);
  if (readings.empty() || lists_->singled_out.contains(address)) {
    return true;
  }
  static const auto kWellKnown = prefixes({"64:ff9b::/96"});
  const bool is_near = kWellKnown.contains(address) || lists_->own_networks.contains(address) ||
                       is_in_own_network(address, egress);
  return std::ranges::all_of(readings, [&](const EmbeddedIpv4& reading) {
    const auto reads_it_so = [&](const Prefix& translator) {
      return translator.bits == reading.prefix_bits && translator.contains(address);
    };
    const bool counts = !reading.is_irregular || is_near ||
                        std::ranges::any_of(lists_->translators, reads_it_so) ||
                        egress.is_translated({address, reading.prefix_bits});
    return !counts || passes(reading.address);
  });
}

bool EgressPolicy::is_open(const IpAddress& address) const {
  return !lists_->denied.contains(address) &&
         (is_public(address) || lists_->allowed.contains(address));
}

}  // namespace refract::relay
