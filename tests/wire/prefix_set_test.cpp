#include "wire/prefix_set.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace refract {
namespace {

IpAddress host(uint8_t number) { return IpAddress::from_bytes(ByteArray<4>{10, 0, number, 7}); }

RC_GTEST_PROP(PrefixSet, AgreesWithAWalkOfItsList,
              (const std::vector<std::pair<uint8_t, uint8_t>>& drawn)) {
  std::vector<Prefix> list;
  std::ranges::transform(drawn, std::back_inserter(list), [](const auto& each) {
    return Prefix{host(each.first), static_cast<uint8_t>(128 - each.second % 14)};
  });
  const PrefixSet set(list);
  for (int number = 0; number < 256; ++number) {
    const auto covers = [&](const Prefix& prefix) { return prefix.contains(host(number)); };
    RC_ASSERT(set.contains(host(number)) == std::ranges::any_of(list, covers));
  }
}

}  // namespace
}  // namespace refract
