#pragma once

// UDP and ICMP in IP packets. TCP is in tcp/segment.hpp.

#include "wire/address.hpp"

namespace refract::device {

struct UdpPacket {
  Endpoint source;
  Endpoint destination;
  ByteView payload;

  // Fails on fragments and extension headers. Checksums are not checked: there was no wire.
  static std::optional<UdpPacket> parse(ByteView packet);
  // Both ends are of one family.
  [[nodiscard]] Bytes encode() const;
};

enum class Unreachable : uint8_t { kHost, kPort };

// The ICMP error for `packet`, which went from `source` to `destination`.
Bytes unreachable(Unreachable what, const IpAddress& source, const IpAddress& destination,
                  ByteView packet);

}  // namespace refract::device
