#pragma once

#include <vector>

#include "wire/address.hpp"

namespace refract::relay {

class Egress;

// Whether a host with this address can reach the internet only through a NAT.
[[nodiscard]] bool needs_nat(const IpAddress& address);

// Says which addresses a relay may dial for a user. It is asked about the address that is about
// to be dialled, never about a name, so a resolver cannot talk its way around it.
class EgressPolicy {
 public:
  // `allowed` opens parts of the special-purpose ranges. Nothing opens `denied`.
  EgressPolicy(std::vector<Prefix> allowed, std::vector<Prefix> denied,
               std::vector<uint16_t> closed_ports);

  [[nodiscard]] bool permits_port(uint16_t port) const;
  [[nodiscard]] bool permits(const Endpoint& destination) const;
  // An address of the relay's own host must pass this too. The host's services may trust it.
  [[nodiscard]] bool permits_own(const IpAddress& address) const;
  // Both tests of an address, for the host that `egress` runs on.
  [[nodiscard]] bool permits(const IpAddress& address, const Egress& egress) const;

 private:
  [[nodiscard]] bool is_open(const IpAddress& address) const;

  std::vector<Prefix> allowed_;
  std::vector<Prefix> denied_;
  std::vector<uint16_t> closed_ports_;
};

}  // namespace refract::relay
