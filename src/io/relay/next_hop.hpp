#pragma once

#include <optional>

#include "wire/address.hpp"

namespace refract::io {

// Where the kernel would send a frame for some IPv4 address.
struct NextHop {
  int interface = 0;
  ByteArray<6> ethernet{};

  // Nothing if the way there is not Ethernet, or the kernel has yet to find the neighbour.
  static std::optional<NextHop> to(const IpAddress& address);
};

}  // namespace refract::io
