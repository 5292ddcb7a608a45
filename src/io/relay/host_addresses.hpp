#pragma once

#include "io/station/descriptor.hpp"
#include "wire/address.hpp"

namespace refract::io {

// Asks the kernel's routing table about each address anew, so it follows every change.
class HostAddresses {
 public:
  HostAddresses();

  // Whether a packet to `address` would be delivered to this host. True if the kernel cannot say.
  [[nodiscard]] bool contains(const IpAddress& address) const;
  // The address that a packet to `address` would come from. Nothing if there is no route.
  [[nodiscard]] std::optional<IpAddress> source_for(const IpAddress& address) const;
  // Its first hop, unless it is on one of this host's links.
  [[nodiscard]] std::optional<IpAddress> router_for(const IpAddress& address) const;

 private:
  Descriptor routing_;
};

}  // namespace refract::io
