#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <set>

#include "linksim/packet_socket.hpp"
#include "wire/address.hpp"

namespace refract::linksim {
namespace {

constexpr unsigned kShares = 8;

Bytes segment(const Endpoint& from, const Endpoint& to) {
  Writer frame;
  frame.u64(0).u32(0);
  if (from.address.is_v4()) {
    frame.u16(0x0800).u32(0x45000028).u32(0).u8(64).u8(IPPROTO_TCP).u16(0);
  } else {
    frame.u16(0x86dd).u32(0x60000000).u16(20).u8(IPPROTO_TCP).u8(64);
  }
  frame.bytes(from.address.raw()).bytes(to.address.raw()).u16(from.port).u16(to.port).u64(0).u64(0);
  return std::move(frame).take();
}

bool keeps(const Share& share, ByteView frame) {
  std::array<int, 2> ends{};
  checked(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, ends.data()), "open sockets");
  keep_share(ends[1], share);
  send(ends[0], frame.data(), frame.size(), 0);
  const bool has_come = recv(ends[1], nullptr, 0, 0) == 0;
  std::ranges::for_each(ends, close);
  return has_come;
}

// By many connections, each of which must lie whole in just one share.
size_t shares_used(const char* host, const char* server, bool spreads_relays) {
  std::set<unsigned> used;
  for (uint16_t port = 40'000; port < 40'064; ++port) {
    const Endpoint near{IpAddress::parse(host).value(), port};
    const Endpoint far{IpAddress::parse(server).value(), 443};
    unsigned keepers = 0;
    for (Share share{0, kShares, false, spreads_relays}; share.index < kShares; ++share.index) {
      const bool is_kept = keeps(share, segment(near, far));
      EXPECT_EQ(keeps(share, segment(far, near)), is_kept);
      if (is_kept) {
        used.insert(share.index);
        ++keepers;
      }
    }
    EXPECT_EQ(keepers, 1);
  }
  return used.size();
}

TEST(Share, ARelaysConnectionsCanBeSpreadOverAllThreads) {
  for (const bool spreads : {false, true}) {
    EXPECT_EQ(shares_used("198.19.1.1", "198.19.5.10", spreads), spreads ? kShares : 1);
    EXPECT_EQ(shares_used("2001:db8:2:1::1", "2001:db8:2:5::10", spreads), spreads ? kShares : 1);
  }
}

TEST(Share, ALinkWithARateLimitStaysOnOneThread) {
  EXPECT_EQ(shares_used("198.18.1.22", "198.19.4.10", true), 1);
  EXPECT_EQ(shares_used("198.19.2.10", "198.19.5.10", true), 1);
  EXPECT_EQ(shares_used("2001:db8:1:3::c03:80", "2001:db8:2:4::10", true), 1);
  EXPECT_EQ(shares_used("2001:db8:2:2::10", "2001:db8:2:5::10", true), 1);
}

}  // namespace
}  // namespace refract::linksim
