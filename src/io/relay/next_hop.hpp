#pragma once

#include <optional>

#include "wire/address.hpp"

namespace refract::io {

// Where the kernel would send a frame for some IPv4 address.
struct NextHop {
  int interface = 0;
  // Nothing if the way is not Ethernet, or the kernel has yet to find the neighbour.
  std::optional<ByteArray<6>> ethernet;
  // The interface's, or zeros if it is not Ethernet.
  ByteArray<6> own_ethernet{};
  uint32_t mtu = 0;
  // Of the narrowest route that has led by this interface.
  uint8_t prefix_length = 0;
  // Of the last such route that was not in the main table, or 0.
  uint32_t table = 0;
  // The kernel has forgotten it, as it does when the port loses its carrier. It asks only once a
  // second, so a cut would last that much longer for one who waited.
  bool is_from_memory = false;

  // A wider route by another port never replaces the last, nor does one from outside its `table`. A
  // port that is down takes its routes with it, and users' packets would then leave by the uplink.
  static std::optional<NextHop> to(const IpAddress& address, const IpAddress& source,
                                   const std::optional<NextHop>& last);
};

}  // namespace refract::io
