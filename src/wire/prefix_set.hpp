#pragma once

#include <span>
#include <vector>

#include "wire/address.hpp"

namespace refract {

// A list of prefixes that is searched in logarithmic time. IPv4 is stored as a part of IPv6, but
// whoever writes "::/0" does not mean it, so a prefix covers only addresses of its own family.
class PrefixSet {
 public:
  explicit PrefixSet(std::span<const Prefix> prefixes);

  [[nodiscard]] bool contains(const IpAddress& address) const;

 private:
  // For IPv6 and IPv4. Each starts at its first address. They are sorted, and none is in another.
  std::array<std::vector<Prefix>, 2> families_;
};

}  // namespace refract
