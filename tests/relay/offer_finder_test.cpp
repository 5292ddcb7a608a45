#include "relay/handoff/offer_finder.hpp"

#include <gtest/gtest.h>

namespace refract::relay {
namespace {

bool gives_up_after(const std::string& records) {
  OfferFinder finder({});
  finder.search(from_hex(records + "1403030001 01").value(), {});
  return finder.exhausted();
}

TEST(OfferFinder, TakesAHelloInManyRecordsButNoStrayFragment) {
  std::string hello = "1603010004 01000014";
  for (int i = 0; i < 20; ++i) {
    hello += "1603010001 00";
  }
  EXPECT_FALSE(gives_up_after(hello));
  EXPECT_TRUE(gives_up_after(hello + "1603010001 01"));
}

}  // namespace
}  // namespace refract::relay
