// Dials on a host that runs out of ports or descriptors.

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <set>
#include <thread>

#include "io/relay/tcp_socket.hpp"
#include "io/relay/udp_socket.hpp"
#include "io_relay/loopback.hpp"

namespace refract::io {
namespace {

struct Scarcity : testing::Test, relay::Socket::Listener {
  // Of the 64 ephemeral ports, 8 are left to the host and 3 more are reserved.
  static constexpr size_t kPorts = 53;

  void handle_socket(Instant /*now*/) override {}

  void on_a_small_host(const std::function<void()>& test) {
    std::jthread([&] {
      ASSERT_EQ(unshare(CLONE_NEWNET), 0);
      ASSERT_EQ(std::system(R"(set -e
        ip link set lo up
        cd /proc/sys/net/ipv4
        echo 0 >tcp_tw_reuse
        echo 40000 40063 >ip_local_port_range
        echo 40001,40010-40011 >ip_local_reserved_ports)"),
                0);
      ports.emplace(random);
      server = bound_socket(SOCK_STREAM, 443);
      listen(server.get(), 1000);
      test();
    }).join();
  }

  TcpAttempt dial() {
    return connect_tcp(poller, local_endpoint(server.get()), sources, key, *ports, random, *this);
  }
  // The server's end of the oldest connection, and where that came from.
  std::pair<Descriptor, Endpoint> take() {
    SocketAddress from;
    socklen_t size = sizeof from;
    Descriptor theirs(accept(server.get(), &from.any, &size));
    return {std::move(theirs), from.endpoint()};
  }

  Poller poller;
  crypto::Random random{1};
  std::optional<SourcePorts> ports;
  std::vector<IpAddress> sources;
  tunnel::ExitKey key{};
  Descriptor server;
  std::vector<std::unique_ptr<relay::Socket>> held;
};

TEST_F(Scarcity, ConnectionsInTimeWaitTakeNoPort) {
  on_a_small_host([&] {
    std::set<uint16_t> used;
    for (size_t count = 0; count < 4 * kPorts; ++count) {
      const auto ours = dial().socket;
      ASSERT_TRUE(ours) << count;
      const auto [theirs, from] = take();
      // Whoever ends first has the TIME-WAIT.
      ours->finish();
      ours->close();
      uint8_t byte = 0;
      ASSERT_EQ(recv(theirs.get(), &byte, 1, 0), 0);
      shutdown(theirs.get(), SHUT_WR);
      ASSERT_TRUE(poll_until(poller, [&] { return ours->has_finished(); }));
      used.insert(from.port);
      ASSERT_EQ(used.size(), std::min(count + 1, kPorts)) << "each port rests as long as it can";
    }
    EXPECT_FALSE(used.contains(40'001) || used.contains(40'010) || used.contains(40'011));
  });
}

TEST_F(Scarcity, AnOlderConnectionWithinTheHostIsNotTakenForALoop) {
  on_a_small_host([&] {
    // The host's own service ends first, and so keeps a TIME-WAIT for each of these ports.
    for (int count = 0; count < 10; ++count) {
      const auto ours = dial().socket;
      ASSERT_TRUE(ours);
      take();
      ASSERT_TRUE(poll_until(poller, [&] { return ours->has_finished(); }));
      ours->finish();
      ours->close();
    }
    const Endpoint site{IpAddress::parse("127.0.0.2").value(), 443};
    const auto address = SocketAddress::of(site);
    server = Descriptor(socket(AF_INET, SOCK_STREAM, 0));
    ASSERT_EQ(bind(server.get(), &address.any, address.size()), 0);
    listen(server.get(), 1000);
    for (size_t count = 0; count < kPorts; ++count) {
      const auto ours = dial().socket;
      ASSERT_TRUE(ours);
      using State = relay::Socket::State;
      ASSERT_TRUE(poll_until(poller, [&] { return ours->state() != State::kConnecting; }));
      ASSERT_EQ(ours->state(), State::kOpen);
    }
  });
}

TEST_F(Scarcity, AFullDestinationIsKnownAsSuchAndLeavesPortsToOthers) {
  on_a_small_host([&] {
    while (held.size() < kPorts) {
      ASSERT_TRUE(held.emplace_back(dial().socket));
    }
    EXPECT_TRUE(dial().lacks_ports);
    const auto address = SocketAddress::of(local_endpoint(server.get()));
    const Descriptor another_programs(socket(AF_INET, SOCK_STREAM, 0));
    EXPECT_EQ(connect(another_programs.get(), &address.any, address.size()), 0);
    server = bound_socket(SOCK_STREAM, 444);
    EXPECT_TRUE(dial().socket);
  });
}

TEST_F(Scarcity, OneKeyLeavesByOneAddressForEveryDestinationAndForUdp) {
  on_a_small_host([&] {
    for (const char* text : {"127.0.0.2", "::1", "127.0.0.3", "127.0.0.4", "127.0.0.5"}) {
      sources.push_back(*IpAddress::parse(text));
    }
    server = Descriptor(socket(AF_INET, SOCK_STREAM, 0));
    const auto everywhere = SocketAddress::of(*Endpoint::parse("0.0.0.0:444"));
    ASSERT_EQ(bind(server.get(), &everywhere.any, everywhere.size()), 0);
    listen(server.get(), 10);
    const Descriptor callee = bound_socket(SOCK_DGRAM, 3478);
    std::set<IpAddress> used;
    for (uint64_t tunnel = 1; tunnel < 100; tunnel += 2) {
      key = tunnel::exit_key(tunnel);
      const Endpoint peer = local_endpoint(callee.get());
      bind_udp(poller, peer.address, sources, key, *this)->send(peer, Bytes(1));
      SocketAddress caller;
      socklen_t size = sizeof caller;
      recvfrom(callee.get(), nullptr, 0, 0, &caller.any, &size);
      for (const char* site : {"127.0.1.1:444", "127.0.1.2:444", "127.0.1.3:444"}) {
        const auto ours =
            connect_tcp(poller, *Endpoint::parse(site), sources, key, *ports, random, *this).socket;
        ASSERT_TRUE(ours);
        ASSERT_EQ(take().second.address, caller.endpoint().address);
      }
      used.insert(caller.endpoint().address);
    }
    EXPECT_EQ(used.size(), 4);
  });
}

TEST_F(Scarcity, ADestinationSeesASecondAddressOnlyWhenTheFirstIsFull) {
  on_a_small_host([&] {
    sources = {*IpAddress::parse("127.0.0.2"), *IpAddress::parse("::1"),
               *IpAddress::parse("127.0.0.3")};
    std::set<IpAddress> seen;
    std::vector<Descriptor> theirs;
    while (held.size() < kPorts + 20) {
      ASSERT_TRUE(held.emplace_back(dial().socket)) << held.size();
      auto [far_end, from] = take();
      theirs.push_back(std::move(far_end));
      seen.insert(from.address);
      ASSERT_EQ(seen.size(), held.size() <= kPorts ? 1 : 2);
    }
  });
}

TEST_F(Scarcity, StreamsLeaveDescriptorsForTheOperator) {
  on_a_small_host([&] {
    rlimit before{};
    getrlimit(RLIMIT_NOFILE, &before);
    const absl::Cleanup restore = [&] { setrlimit(RLIMIT_NOFILE, &before); };
    const rlimit few{.rlim_cur = 48, .rlim_max = before.rlim_max};
    setrlimit(RLIMIT_NOFILE, &few);
    while (held.emplace_back(dial().socket)) {
    }
    EXPECT_GT(held.size(), 20);
    std::array<Descriptor, 6> operators;
    for (Descriptor& each : operators) {
      each = Descriptor(socket(AF_INET, SOCK_STREAM, 0));
      EXPECT_GE(each.get(), 0);
    }
  });
}

}  // namespace
}  // namespace refract::io
