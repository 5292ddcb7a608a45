// A server's clock runs from the relay's dial, though the hello still waits in the client.

#include "client/echo_client.hpp"

namespace refract::client {
namespace {

// So many streams go to each host. All but its first wait for that one's handshake.
class QueuedHellos : public testing::TestWithParam<size_t> {};

INSTANTIATE_TEST_SUITE_P(ToEachHost, QueuedHellos, testing::Values(1, 4));

TEST_P(QueuedHellos, EachReachesItsServerWithinTenSecondsOfTheDial) {
  constexpr size_t kHello = 1900;
  constexpr size_t kStreams = 300;
  World world({site({.download = 30'000})});
  std::map<tunnel::StreamId, Instant> dialled;
  size_t late = 0;
  world.destination = [&](const auto& tunnel, const tunnel::Event& event) {
    dialled.try_emplace(event.stream, world.now());
    if (tunnel->unconsumed(event.stream) == kHello) {
      late += world.now() - dialled.at(event.stream) > 10s ? 1 : 0;
    }
  };
  world.application = [&](const Event& event) {
    if (event.kind == Event::Kind::kReady) {
      world.client().write(event.stream, Bytes(kHello, 0x16), world.now());
    }
  };
  world.run(30s);
  for (size_t tab = 0; tab < kStreams; ++tab) {
    world.client().open({std::to_string(tab / GetParam()) + ".example", 443}, world.now());
  }
  world.run(1min);
  ASSERT_EQ(dialled.size(), kStreams);

  EXPECT_EQ(late, 0);
}

}  // namespace
}  // namespace refract::client
