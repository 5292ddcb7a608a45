#include "io/relay/host_addresses.hpp"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

namespace refract::io {
namespace {

TEST(HostAddresses, KnowsTheSourceOfARoute) {
  std::jthread([] {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    ASSERT_EQ(std::system(R"(set -e
      ip link add out up type veth peer name far
      ip link set far up
      ip address add 2001:db8::2/64 dev out nodad
      ip route add 2001:db8:64::/48 dev out)"),
              0);
    const HostAddresses host;
    EXPECT_EQ(host.source_for(*IpAddress::parse("2001:db8:64::1")),
              IpAddress::parse("2001:db8::2"));
    EXPECT_EQ(host.source_for(*IpAddress::parse("2001:db8:65::1")), std::nullopt);
  }).join();
}

}  // namespace
}  // namespace refract::io
