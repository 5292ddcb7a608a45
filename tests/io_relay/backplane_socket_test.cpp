#include "io/relay/backplane_socket.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "io_relay/loopback.hpp"

namespace refract::io {
namespace {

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
    BackplaneSocket sender(*Endpoint::parse("198.19.0.1:7000"));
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

// The receiver has a network of its own, and answers no ARP. So the kernel stays as it is between a
// port's return and its next question.
TEST(BackplaneSocket, ReachesATapAtOnceAfterItsKernelHasForgottenTheWay) {
  std::jthread([] {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    const Endpoint tap = *Endpoint::parse("198.19.0.2:7000");
    const std::string make_cable = fmt::format(
        "ip link add far address 02:00:00:00:00:07 type veth peer name near netns {}", gettid());
    std::optional<BackplaneSocket> receiver;
    std::jthread([&] {
      ASSERT_EQ(unshare(CLONE_NEWNET), 0);
      ASSERT_EQ(std::system(make_cable.c_str()), 0);
      ASSERT_EQ(std::system("ip link set far arp off up && ip address add 198.19.0.2/24 dev far"),
                0);
      receiver.emplace(tap);
    }).join();
    ASSERT_TRUE(receiver);
    ASSERT_EQ(std::system(R"(set -e
      ip link set near up
      ip address add 198.19.0.1/24 dev near
      ip neighbour add 198.19.0.2 lladdr 02:00:00:00:00:07 dev near)"),
              0);
    BackplaneSocket sender(*Endpoint::parse("198.19.0.1:7000"));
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

}  // namespace
}  // namespace refract::io
