#pragma once

#include <vector>

#include "wire/address.hpp"

namespace refract::relay {

// Where a packet to an IPv6 address ends up, if a translator or a tunnel serves that address.
struct EmbeddedIpv4 {
  IpAddress address;
  // Bits that should be zero in this form are not, or the address ends in .0 or is in 240.0.0.0/4.
  // A translator may ignore that, but many ordinary addresses can be read in this way too.
  bool is_irregular = false;
  // Of the NAT64 that would read it so, or 0.
  uint8_t prefix_bits = 0;
};

// Every reading of `address` as one of a NAT64 (RFC 6052), 6to4, Teredo or ISATAP. A NAT64 may have
// any prefix, so nothing shows which is true, if any. None for an IPv4 address.
std::vector<EmbeddedIpv4> embedded_ipv4(const IpAddress& address);

}  // namespace refract::relay
