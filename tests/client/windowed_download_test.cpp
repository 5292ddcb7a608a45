// A download whose sender has a window of its own inside the stream, as Tor's has.

#include "client/echo_client.hpp"
#include "known_bug.hpp"

namespace refract::client {
namespace {

constexpr size_t kSize = 5'000'000;
// The program asks with one cell, and sends another for each kStep that it has read.
constexpr size_t kCell = 514;
constexpr size_t kStep = 25'000;

Duration download_time(size_t window) {
  std::vector<Site> listed = sites();
  listed.push_back(site({.host = "large.example", .download = 400'000, .calls = 1}));
  World world(std::move(listed));
  size_t heard = 0;
  size_t sent = 0;
  world.destination = [&](const auto& tunnel, const tunnel::Event& event) {
    while (const size_t part = tunnel->peek(event.stream).size()) {
      tunnel->consume(event.stream, part);
      heard += part;
    }
    const size_t allowed = heard < kCell ? 0 : window + (heard / kCell - 1) * kStep;
    while (const size_t part =
               std::min({allowed - sent, kSize - sent, tunnel->writable(event.stream)})) {
      tunnel->write(event.stream, Bytes(part));
      sent += part;
    }
  };
  Client& client = world.client();
  const StreamId id = client.open({"bridge.example", 443}, world.now());
  world.run(20s);
  const Instant began = world.now();
  size_t received = 0;
  size_t cells = 0;
  EXPECT_TRUE(world.run(2min, [&] {
    while (const size_t part = client.peek(id).size()) {
      client.consume(id, part);
      received += part;
    }
    for (; cells <= received / kStep && client.writable(id) >= kCell; ++cells) {
      client.write(id, Bytes(kCell), world.now());
    }
    return received == kSize;
  }));
  return world.now() - began;
}

// Directly, its 20 windows would take as many round trips, which is 1.6 s.
TEST(WindowedDownload, TakesLittleLongerThanAnother) {
  ASSERT_LT(download_time(kSize) / 1ms, 3000);
  const Duration windowed = download_time(250'000);
  KNOWN_BUG(4001, { EXPECT_LT(windowed / 1ms, 4000); });
}

}  // namespace
}  // namespace refract::client
