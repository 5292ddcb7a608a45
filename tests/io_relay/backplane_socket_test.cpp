#include "io/relay/backplane_socket.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <net/if.h>
#include <sched.h>

#include <numeric>
#include <thread>

#include "io/relay/way_out.hpp"
#include "io/station/backplane_port.hpp"
#include "io_relay/loopback.hpp"

namespace refract::io {
namespace {

IpAddress relay() { return *IpAddress::parse("198.19.0.1"); }

FrameSenders senders_for(const Endpoint& tap) {
  return PortQueues(relay(), std::span(&tap.address, 1)).open_for_next_shard();
}

TEST(BackplaneSocket, KeepsDatagramsApartOnAWayThatIsNotEthernet) {
  BackplaneSocket sender(kAnyLoopbackPort);
  BackplaneSocket receiver(kAnyLoopbackPort);
  std::vector<size_t> sizes{100, 1548, 1548, 700, 700, 1548, 48};
  sizes.insert(sizes.end(), 150, 1548);
  sizes.insert(sizes.end(), 150, 100);
  std::vector<Bytes> sent;
  for (const size_t size : sizes) {
    sent.emplace_back(size, static_cast<uint8_t>(sent.size()));
    std::ranges::copy(sent.back(), sender.datagram(local_endpoint(receiver.fd()), size).begin());
  }
  sender.flush(Instant());

  Poller idle;
  std::vector<Bytes> received;
  poll_until(idle, [&] {
    receiver.receive([&](ByteView datagram) { received.push_back(to_bytes(datagram)); });
    return received.size() >= sent.size();
  });
  EXPECT_EQ(received, sent);
}

// With a checksum, the receiver's kernel might keep it back. Taps and wardens have the same socket.
TEST(BackplaneSocket, SendsWithoutAChecksum) {
  const BackplaneSocket shards(kAnyLoopbackPort);
  const Descriptor others = bind_backplane(kAnyLoopbackPort);
  for (const int fd : {shards.fd(), others.get()}) {
    int has_none = 0;
    socklen_t size = sizeof has_none;
    ASSERT_EQ(getsockopt(fd, SOL_SOCKET, SO_NO_CHECK, &has_none, &size), 0);
    EXPECT_EQ(has_none, 1);
  }
}

// On a thread with a network of its own. Both ends of one veth are in it, and the far one has the
// receiver's address only from when the sender has found its next hop.
TEST(BackplaneSocket, SendsJoinedEmitsToTheGatewayOfTheirRoute) {
  std::jthread([] {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    ASSERT_EQ(std::system(R"(set -e
      ip link add near mtu 3400 up type veth peer name far mtu 3400 address 02:00:00:00:00:07
      ip link set far up
      ip address add 198.19.0.1/24 dev near
      ip neighbour add 198.19.0.254 lladdr 02:00:00:00:00:07 dev near
      ip route add 198.19.1.0/24 via 198.19.0.254
      echo 1 >/proc/sys/net/ipv4/conf/far/accept_local
      echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter >/dev/null)"),
              0);
    const Endpoint tap = *Endpoint::parse("198.19.1.1:7000");
    BackplaneSocket sender(*Endpoint::parse("198.19.0.1:7000"), senders_for(tap));
    const auto write = [&](backplane::Kind kind, size_t size) {
      Bytes message(size, 0x41);
      message[offsetof(backplane::Header, kind)] = static_cast<uint8_t>(kind);
      std::ranges::copy(message, sender.datagram(tap, size).begin());
      return message;
    };
    write(backplane::Kind::kPing, 100);
    sender.flush({});

    // With loopback down, only a frame that crosses the veth arrives.
    ASSERT_EQ(std::system("ip address add 198.19.1.1/32 dev far"), 0);
    BackplaneSocket receiver(tap);
    sender.join_up_to(backplane::kMaxJoined);
    Bytes joined = write(backplane::Kind::kEmit, 1548);
    append(joined, write(backplane::Kind::kEmit, 1501));
    sender.flush({});
    Poller idle;
    Bytes received;
    poll_until(idle, [&] {
      receiver.receive([&](ByteView datagram) { received = to_bytes(datagram); });
      return received.size() > 100;
    });
    EXPECT_EQ(received, joined);
  }).join();
}

// A socket in a network of its own, which answers no ARP. This thread's port to it is `near`.
std::unique_ptr<BackplaneSocket> across_a_cable(const Endpoint& local) {
  const std::string set_up = fmt::format(R"(set -e
    ip link add far address 02:00:00:00:00:07 type veth peer name near netns {}
    ip link set far arp off up
    ip address add {}/24 dev far)",
                                         gettid(), local.address.to_string());
  std::unique_ptr<BackplaneSocket> socket;
  std::jthread([&] {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    ASSERT_EQ(std::system(set_up.c_str()), 0);
    socket = std::make_unique<BackplaneSocket>(local);
  }).join();
  return socket;
}

// With no answer to its ARP, the kernel stays as it is between a port's return and its next
// question.
TEST(BackplaneSocket, ReachesATapAtOnceAfterItsKernelHasForgottenTheWay) {
  std::jthread([] {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    const Endpoint tap = *Endpoint::parse("198.19.0.2:7000");
    const auto receiver = across_a_cable(tap);
    ASSERT_TRUE(receiver);
    ASSERT_EQ(std::system(R"(set -e
      ip link set near up
      ip address add 198.19.0.1/24 dev near
      ip neighbour add 198.19.0.2 lladdr 02:00:00:00:00:07 dev near)"),
              0);
    BackplaneSocket sender(*Endpoint::parse("198.19.0.1:7000"), senders_for(tap));
    Poller idle;
    const auto ping_arrives = [&](size_t size) {
      Bytes ping(size, 0x41);
      ping[offsetof(backplane::Header, kind)] = static_cast<uint8_t>(backplane::Kind::kPing);
      bool arrived = false;
      poll_until(idle, [&] {
        std::ranges::copy(ping, sender.datagram(tap, size).begin());
        sender.flush({});
        receiver->receive([&](ByteView datagram) { arrived |= datagram.size() == size; });
        return arrived;
      });
      return arrived;
    };
    ASSERT_TRUE(ping_arrives(100));
    ASSERT_EQ(std::system("ip neighbour delete 198.19.0.2 dev near"), 0);
    // The sender looks its hop up again after a second.
    std::this_thread::sleep_for(1010ms);
    EXPECT_TRUE(ping_arrives(200));
  }).join();
}

// A relay's port, with a tap at its far end. The kernel's stack can send nothing by it.
class Cable {
 public:
  Cable() {
    EXPECT_EQ(unshare(CLONE_NEWNET), 0);
    tap_ = across_a_cable(address_);
    EXPECT_EQ(std::system(R"(set -e
      ip link set near up
      ip address add 198.19.0.1/24 dev near
      ip neighbour add 198.19.0.2 lladdr 02:00:00:00:00:07 dev near
      tc qdisc add dev near root pfifo limit 0)"),
              0);
  }

  PortQueues queues() { return PortQueues(relay(), std::span(&address_.address, 1)); }

  // It has found its way.
  std::unique_ptr<BackplaneSocket> start_shard(PortQueues& queues) {
    return start_shard(queues.open_for_next_shard());
  }
  std::unique_ptr<BackplaneSocket> start_shard(FrameSenders senders) {
    auto shard = std::make_unique<BackplaneSocket>(
        Endpoint{*IpAddress::parse("198.19.0.1"), next_port_++}, std::move(senders));
    send(*shard, {100}, backplane::Kind::kPing);
    return shard;
  }

  void send(BackplaneSocket& shard, const std::vector<size_t>& sizes,
            backplane::Kind kind = backplane::Kind::kEmit) {
    for (const size_t size : sizes) {
      std::ranges::fill(shard.datagram(address_, size), static_cast<uint8_t>(kind));
    }
    shard.send_due({});
  }

  std::vector<size_t> receive(size_t count) {
    Poller idle;
    std::vector<size_t> sizes;
    poll_until(idle, [&] {
      tap_->receive([&](ByteView datagram) { sizes.push_back(datagram.size()); });
      return sizes.size() >= count;
    });
    return sizes;
  }

 private:
  Endpoint address_ = *Endpoint::parse("198.19.0.2:7000");
  std::unique_ptr<BackplaneSocket> tap_;
  uint16_t next_port_ = 7000;
};

TEST(BackplaneSocket, ShardsShareAPortsOnlyQueue) {
  std::jthread([] {
    Cable cable;
    PortQueues queues = cable.queues();
    const std::array shards{cable.start_shard(queues), cable.start_shard(queues)};
    // More than the queue's memory holds.
    std::vector<size_t> sizes(700);
    std::iota(sizes.begin(), sizes.end(), 100);
    for (const auto& shard : shards) {
      cable.send(*shard, sizes);
      EXPECT_EQ(cable.receive(sizes.size()), sizes);
    }
  }).join();
}

TEST(BackplaneSocket, FramesWaitInOrderWhileTheQueueIsFull) {
  std::jthread([] {
    Cable cable;
    const auto port = static_cast<int>(if_nametoindex("near"));
    const auto queue = std::make_shared<XdpQueue>(port, 0);
    FrameSenders senders;
    senders.emplace(port, queue);
    const auto shard = cable.start_shard(std::move(senders));
    XdpSocket other(queue);
    std::vector<uint8_t*> chunks;
    while (uint8_t* chunk = other.take_chunk(0)) {
      chunks.push_back(chunk);
    }
    cable.send(*shard, {200, 300});
    for (const uint8_t* chunk : chunks) {
      other.give_back(chunk);
    }
    ASSERT_NE(shard->next_sending(), kNever);
    shard->send_due(shard->next_sending());
    EXPECT_EQ(cable.receive(2), (std::vector<size_t>{200, 300}));
  }).join();
}

TEST(BackplaneSocket, FollowsARoutingRuleForItsSource) {
  std::jthread([] {
    Cable cable;
    ASSERT_EQ(std::system(R"(set -e
      ip link add uplink up type veth peer name internet
      ip link set internet up
      ip route flush dev near
      ip route add default dev uplink
      ip route add 198.19.0.0/24 dev near table 100
      ip rule add from 198.19.0.1 lookup 100)"),
              0);
    PortQueues queues = cable.queues();
    cable.send(*cable.start_shard(queues), {900});
    EXPECT_EQ(cable.receive(1), std::vector<size_t>{900});
  }).join();
}

TEST(BackplaneSocket, WhatIsSentWhileThePortIsDownNeverLeaves) {
  std::jthread([] {
    Cable cable;
    PortQueues queues = cable.queues();
    const auto shard = cable.start_shard(queues);
    ASSERT_EQ(std::system("ip link set near down"), 0);
    cable.send(*shard, std::vector<size_t>(100, 200));
    EXPECT_EQ(shard->next_sending(), kNever);
    ASSERT_EQ(std::system("ip link set near up"), 0);
    cable.send(*shard, {300});
    EXPECT_EQ(cable.receive(1), std::vector<size_t>{300});
  }).join();
}

TEST(BackplaneSocket, NoFrameIsLongerThanItsPortsMtu) {
  std::jthread([] {
    Cable cable;
    ASSERT_EQ(std::system("ip link set near mtu 1000"), 0);
    PortQueues queues = cable.queues();
    cable.send(*cable.start_shard(queues), {973, 972});
    EXPECT_EQ(cable.receive(1), std::vector<size_t>{972});
  }).join();
}

TEST(BackplaneSocket, AFrameThatThePortDropsHoldsUpNoOther) {
  std::jthread([] {
    Cable cable;
    ASSERT_EQ(std::system("ip link set near mtu 3400"), 0);
    PortQueues queues = cable.queues();
    // The far end takes 1,500 bytes.
    std::vector<size_t> sizes(700, 3000);
    sizes.push_back(100);
    cable.send(*cable.start_shard(queues), sizes);
    EXPECT_EQ(cable.receive(1), std::vector<size_t>{100});
  }).join();
}

TEST(BackplaneSocket, ReachesATapWhileAnotherRelayHasThePortsQueue) {
  std::jthread([] {
    Cable cable;
    std::array queues{cable.queues(), cable.queues()};
    const std::array relays{cable.start_shard(queues[0]), cable.start_shard(queues[1])};
    ASSERT_EQ(std::system("tc qdisc delete dev near root"), 0);
    cable.send(*relays[1], {200});
    EXPECT_EQ(cable.receive(1), std::vector<size_t>{200});
  }).join();
}

// The uplink leads to a host that has the tap's address too, and so gets all that goes astray.
TEST(BackplaneSocket, SendsNothingByAWiderRouteWhileItsPortIsDown) {
  // Without an Ethernet address, as in a tunnel, the kernel's stack takes every datagram.
  for (const char* neighbour :
       {"ip neighbour add 198.19.0.2 lladdr 02:00:00:00:00:08 dev port", "true"}) {
    std::jthread([&] {
      ASSERT_EQ(unshare(CLONE_NEWNET), 0);
      const Endpoint tap = *Endpoint::parse("198.19.0.2:7000");
      const auto outside = across_a_cable(tap);
      ASSERT_TRUE(outside);
      ASSERT_EQ(std::system(R"(set -e
        ip link add port up type veth peer name switch
        ip link set switch up
        ip address add 198.19.0.1/24 dev port
        ip link set near up
        ip route add 198.18.0.0/15 dev near
        ip neighbour add 198.19.0.2 lladdr 02:00:00:00:00:07 dev near)"),
                0);
      ASSERT_EQ(std::system(neighbour), 0);
      BackplaneSocket sender(*Endpoint::parse("198.19.0.1:7000"), senders_for(tap));
      const auto send = [&](BackplaneSocket& from, backplane::Kind kind, size_t size) {
        Bytes message(size, 0x41);
        message[offsetof(backplane::Header, kind)] = static_cast<uint8_t>(kind);
        std::ranges::copy(message, from.datagram(tap, size).begin());
        from.flush({});
      };
      send(sender, backplane::Kind::kPing, 100);
      ASSERT_EQ(std::system("ip link set port down"), 0);
      send(sender, backplane::Kind::kEmit, 200);
      // The sender looks its hop up again after a second.
      std::this_thread::sleep_for(1010ms);
      send(sender, backplane::Kind::kPing, 300);
      send(sender, backplane::Kind::kEmit, 400);

      // A relay that has only ever had the wider route may use it.
      BackplaneSocket other(*Endpoint::parse("198.19.0.1:7001"));
      send(other, backplane::Kind::kPing, 500);
      Poller idle;
      std::vector<size_t> arrived;
      poll_until(idle, [&] {
        outside->receive([&](ByteView datagram) { arrived.push_back(datagram.size()); });
        return !arrived.empty();
      });
      EXPECT_EQ(arrived, std::vector<size_t>{500}) << neighbour;
    }).join();
  }
}

TEST(NextHop, StaysOffTheUplinkWhenARulesTableLosesItsRoute) {
  std::jthread([] {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    ASSERT_EQ(std::system(R"(set -e
      ip link add port up mtu 2000 type veth peer name uplink mtu 1500
      ip link set uplink up
      ip address add 198.19.0.1/32 dev port
      ip route add default dev uplink
      ip route add default dev port table 100
      ip rule add from 198.19.0.1 lookup 100)"),
              0);
    const IpAddress tap = *IpAddress::parse("198.19.1.1");
    EXPECT_EQ(route_to({tap, 7000}, relay()).value().mtu, 2000);
    const auto first = NextHop::to(tap, relay(), std::nullopt);
    ASSERT_EQ(std::system("ip link set port down"), 0);
    EXPECT_EQ(NextHop::to(tap, relay(), first).value().mtu, 2000);
  }).join();
}

TEST(NextHop, MayHaveAnIpv6Address) {
  std::jthread([] {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    ASSERT_EQ(std::system(R"(set -e
      ip link add port up type veth peer name switch
      ip link set switch up
      ip address add 198.19.0.1/32 dev port
      ip neighbour add fe80::2 lladdr 02:00:00:00:00:02 dev port
      ip route add 198.19.1.0/24 via inet6 fe80::2 dev port)"),
              0);
    const auto hop = NextHop::to(*IpAddress::parse("198.19.1.1"), relay(), std::nullopt);
    EXPECT_EQ(hop.value().ethernet, (ByteArray<6>{2, 0, 0, 0, 0, 2}));
  }).join();
}

TEST(NextHop, MovesToAWiderRouteOnTheSamePort) {
  std::jthread([] {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    ASSERT_EQ(std::system(R"(set -e
      ip link add port up type veth peer name switch
      ip link set switch up
      ip address add 198.19.0.1/24 dev port
      ip neighbour add 198.19.0.2 lladdr 02:00:00:00:00:02 dev port
      ip neighbour add 198.19.0.3 lladdr 02:00:00:00:00:03 dev port
      ip route add 198.19.1.0/24 via 198.19.0.2
      ip route add default via 198.19.0.3)"),
              0);
    const IpAddress tap = *IpAddress::parse("198.19.1.1");
    const auto first = NextHop::to(tap, relay(), std::nullopt);
    ASSERT_EQ(std::system("ip route delete 198.19.1.0/24"), 0);
    EXPECT_EQ(first.value().ethernet.value().back(), 2);
    EXPECT_EQ(NextHop::to(tap, relay(), first).value().ethernet.value().back(), 3);
  }).join();
}

}  // namespace
}  // namespace refract::io
