#include "io/relay/backplane_socket.hpp"

#include <gtest/gtest.h>

#include "io_relay/loopback.hpp"

namespace refract::io {
namespace {

TEST(BackplaneSocket, KeepsDatagramsApartThroughSegmentationAndCoalescing) {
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

}  // namespace
}  // namespace refract::io
