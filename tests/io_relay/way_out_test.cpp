#include "io/relay/way_out.hpp"

#include <gmock/gmock.h>
#include <sched.h>

#include <thread>

namespace refract::io {
namespace {

TEST(WayOut, ARelayBehindANatNeedsAPublicAddressOfThatFamily) {
  std::jthread([] {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    ASSERT_EQ(std::system(R"(set -e
      ip link add out up type veth peer name far
      ip link set far up
      ip address add 10.1.0.2/24 dev out
      ip address add 198.19.1.1/24 dev out
      ip address add fd00::2/64 dev out nodad
      ip route add default dev out src 198.19.1.1)"),
              0);
    config::Relay relay{{.name = "relay0"}};
    EXPECT_THAT(unnamed_nat(relay).value_or(""), testing::HasSubstr("relay0 public_addresses"));
    relay.public_addresses.emplace();
    EXPECT_THAT(unnamed_nat(relay).value_or(""), testing::HasSubstr("relay0 nat64_prefixes"));
    relay.nat64_prefixes.emplace();
    EXPECT_EQ(unnamed_nat(relay), std::nullopt) << "a private backplane is no NAT";
    ASSERT_EQ(std::system("ip route replace default dev out src 10.1.0.2"), 0);
    EXPECT_THAT(unnamed_nat(relay).value_or(""), testing::HasSubstr("from 10.1.0.2"));
    relay.public_addresses = {{*Prefix::parse("10.1.0.2"), *Prefix::parse("2001:db8::7")}};
    EXPECT_TRUE(unnamed_nat(relay));
    relay.public_addresses = {{*Prefix::parse("198.19.252.0/30")}};
    EXPECT_EQ(unnamed_nat(relay), std::nullopt);
    ASSERT_EQ(std::system("ip -6 route add default dev out"), 0);
    EXPECT_THAT(unnamed_nat(relay).value_or(""), testing::HasSubstr("from fd00::2"));
    relay.public_addresses->clear();
    relay.egress_addresses = {*IpAddress::parse("198.19.1.1")};
    EXPECT_EQ(unnamed_nat(relay), std::nullopt);
    relay.egress_addresses.push_back(*IpAddress::parse("10.1.0.2"));
    EXPECT_TRUE(unnamed_nat(relay));
  }).join();
}

TEST(WayOut, AFurtherEgressAddressTakesItsShareOfUsersAndMovesNoOthers) {
  std::vector<IpAddress> before;
  for (const char* text : {"198.19.1.1", "198.19.1.2", "2001:db8::1", "198.19.1.3"}) {
    before.push_back(*IpAddress::parse(text));
  }
  std::vector after = before;
  after.insert(after.begin(), *IpAddress::parse("198.19.1.4"));
  size_t moved = 0;
  for (uint64_t tunnel = 1; tunnel < 8000; tunnel += 2) {
    const tunnel::ExitKey key = tunnel::exit_key(tunnel);
    const size_t index = exit_index(after, relay::Way::kIpv4, key);
    moved += index == 0 ? 1 : 0;
    ASSERT_TRUE(index == 0 || after[index] == before[exit_index(before, relay::Way::kIpv4, key)]);
    ASSERT_TRUE(after[index].is_v4());
  }
  EXPECT_NEAR(moved, 1000, 150);
}

}  // namespace
}  // namespace refract::io
