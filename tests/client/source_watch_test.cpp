#include "io/client/source_watch.hpp"

#include <gtest/gtest.h>

namespace refract::io {
namespace {

// The kernel reaches all of 127.0.0.0/8 from this address.
const IpAddress kRouted = *IpAddress::parse("127.0.0.1");
const IpAddress kOther = *IpAddress::parse("127.0.0.9");
const Endpoint kOneDecoy = *Endpoint::parse("127.0.0.2:443");
const Endpoint kAnotherDecoy = *Endpoint::parse("127.0.0.3:443");

TEST(SourceWatch, ASecondSourceForAnotherDecoyIsNoChangeOfNetwork) {
  asio::io_context io;
  SourceWatch watch(io);
  EXPECT_FALSE(watch.shows_change(kRouted, kOneDecoy));
  EXPECT_FALSE(watch.shows_change(kOther, kAnotherDecoy));
}

TEST(SourceWatch, ASourceThatHasLostItsDecoyIsOneChange) {
  for (const Endpoint& next : {kOneDecoy, kAnotherDecoy}) {
    asio::io_context io;
    SourceWatch watch(io);
    EXPECT_FALSE(watch.shows_change(kOther, kOneDecoy));
    EXPECT_FALSE(watch.shows_change(*IpAddress::parse("::1"), *Endpoint::parse("[::1]:443")));
    EXPECT_TRUE(watch.shows_change(kRouted, next));
    EXPECT_FALSE(watch.shows_change(kRouted, kOneDecoy));
  }
}

}  // namespace
}  // namespace refract::io
