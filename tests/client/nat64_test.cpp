#include "io/client/nat64.hpp"

#include <gtest/gtest.h>

namespace refract::io {
namespace {

IpAddress address(std::string_view text) { return *IpAddress::parse(text); }

// The examples of RFC 6052, section 2.4.
const std::pair<const char*, const char*> kExamples[] = {
    {"2001:db8::/32", "2001:db8:c000:221::"},
    {"2001:db8:100::/40", "2001:db8:1c0:2:21::"},
    {"2001:db8:122::/48", "2001:db8:122:c000:2:2100::"},
    {"2001:db8:122:300::/56", "2001:db8:122:3c0:0:221::"},
    {"2001:db8:122:344::/64", "2001:db8:122:344:c0:2:2100:0"},
    {"2001:db8:122:344::/96", "2001:db8:122:344::192.0.2.33"},
};

TEST(Nat64, EmbedsAnAddressBehindAPrefixOfEachLength) {
  for (const auto& [prefix, result] : kExamples) {
    EXPECT_EQ(embed(*Prefix::parse(prefix), address("192.0.2.33")), address(result)) << prefix;
  }
}

TEST(Nat64, FindsEachPrefixInEitherWellKnownAddress) {
  for (const auto& example : kExamples) {
    const auto prefix = Prefix::parse(example.first);
    for (const char* known : {"192.0.0.170", "192.0.0.171"}) {
      EXPECT_EQ(nat64_prefix(embed(*prefix, address(known))), prefix) << example.first;
    }
  }
}

TEST(Nat64, FindsNoPrefixInOtherAnswers) {
  for (const char* answer : {"2001:db8::1", "::ffff:192.0.0.170", "64:ff9b::192.0.0.172"}) {
    EXPECT_FALSE(nat64_prefix(address(answer))) << answer;
  }
}

}  // namespace
}  // namespace refract::io
