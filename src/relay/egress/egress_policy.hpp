#pragma once

#include <memory>
#include <vector>

#include "wire/prefix_set.hpp"

namespace refract::relay {

class Egress;

// Whether a host with this address can reach the internet only through a NAT.
[[nodiscard]] bool needs_nat(const IpAddress& address);

// Says which addresses a relay may dial for a user. It is asked about the address that is about
// to be dialled, never about a name, so a resolver cannot talk its way around it. An IPv6 address
// must also pass as each IPv4 address that it may stand for. Copies share their lists.
class EgressPolicy {
 public:
  // `allowed` opens parts of the special-purpose ranges. Nothing opens `denied`. `own` has the
  // addresses that the relay's settings give it, and `translators` the fleet's NAT64 prefixes.
  EgressPolicy(const std::vector<Prefix>& allowed, const std::vector<Prefix>& denied,
               std::vector<uint16_t> closed_ports, std::vector<Prefix> own = {},
               std::vector<Prefix> translators = {});

  [[nodiscard]] bool permits_port(uint16_t port) const;
  // By the lists alone.
  [[nodiscard]] bool permits(const Endpoint& destination) const;
  // An address of the relay's own host must pass this too. The host's services may trust it.
  [[nodiscard]] bool permits_own(const IpAddress& address) const;
  // All tests of an address, for the host that `egress` runs on.
  [[nodiscard]] bool permits(const IpAddress& address, const Egress& egress) const;

 private:
  struct Lists {
    PrefixSet allowed;
    // Those that `allowed` names one by one.
    PrefixSet singled_out;
    PrefixSet denied;
    PrefixSet own_networks;
    std::vector<Prefix> translators;
    // Sorted.
    std::vector<uint16_t> closed_ports;
  };

  [[nodiscard]] bool is_open(const IpAddress& address) const;

  std::shared_ptr<const Lists> lists_;
};

}  // namespace refract::relay
