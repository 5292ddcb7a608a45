#include "wire/prefix_set.hpp"

#include <algorithm>

namespace refract {
namespace {

size_t family_of(const IpAddress& address) { return address.is_v4() ? 1 : 0; }

Prefix without_host_bits(Prefix prefix) {
  for (int left = prefix.bits; uint8_t& byte : prefix.address.bytes) {
    byte &= 0xff00 >> std::clamp(left, 0, 8);
    left -= 8;
  }
  return prefix;
}

}  // namespace

PrefixSet::PrefixSet(std::span<const Prefix> prefixes) {
  for (const Prefix& prefix : prefixes) {
    families_[family_of(prefix.address)].push_back(without_host_bits(prefix));
  }
  for (std::vector<Prefix>& family : families_) {
    std::ranges::sort(family);
    for (const Prefix& prefix : std::exchange(family, {})) {
      if (family.empty() || !family.back().contains(prefix.address)) {
        family.push_back(prefix);
      }
    }
  }
}

bool PrefixSet::contains(const IpAddress& address) const {
  const std::vector<Prefix>& family = families_[family_of(address)];
  const auto after = std::ranges::upper_bound(family, address, {}, &Prefix::address);
  return after != family.begin() && std::prev(after)->contains(address);
}

}  // namespace refract
