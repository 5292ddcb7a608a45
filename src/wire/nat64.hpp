#pragma once

#include <optional>

#include "wire/address.hpp"

namespace refract {

// It has only IPv4 addresses, unless a resolver makes others for its NAT64.
inline constexpr const char* kNat64Name = "ipv4only.arpa.";

// The IPv6 address that stands for `v4` behind a NAT64 with this prefix (RFC 6052).
IpAddress embed(const Prefix& prefix, const IpAddress& v4);
// The prefix that an IPv6 address of ipv4only.arpa shows, if it is a NAT64's (RFC 7050).
std::optional<Prefix> nat64_prefix(const IpAddress& answer);

}  // namespace refract
