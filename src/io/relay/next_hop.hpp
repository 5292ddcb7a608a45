#pragma once

#include <optional>

#include "wire/address.hpp"

namespace refract::io {

// Where the kernel would send a frame for some IPv4 address.
struct NextHop {
  int interface = 0;
  ByteArray<6> ethernet{};
  // The kernel has forgotten it, as it does when the port loses its carrier. It asks only once a
  // second, so a cut would last that much longer for one who waited.
  bool is_from_memory = false;

  // Nothing if the way there is not Ethernet, or the kernel has yet to find the neighbour.
  static std::optional<NextHop> to(const IpAddress& address, const std::optional<NextHop>& last);
};

}  // namespace refract::io
