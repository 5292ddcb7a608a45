#pragma once

// SOCKS5's addresses, and the header that it puts before each datagram (RFC 1928, 5 and 7).

#include "tunnel/types.hpp"

namespace refract::client {

// Nothing if its type is unknown. If it is cut short, `in` fails.
std::optional<tunnel::Destination> read_socks_address(Reader& in);
Bytes socks_address(const tunnel::Destination& address);

struct SocksDatagram {
  tunnel::Destination peer;
  ByteView payload;

  // Nothing if it is malformed, or a fragment.
  static std::optional<SocksDatagram> parse(ByteView bytes);
  [[nodiscard]] Bytes encode() const;
};

}  // namespace refract::client
