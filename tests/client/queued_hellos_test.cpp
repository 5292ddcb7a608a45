// A server's clock runs from the relay's dial, though the hello still waits in the client.

#include "client/echo_client.hpp"
#include "known_bug.hpp"

namespace refract::client {
namespace {

TEST(QueuedHellos, EachReachesItsServerWithinTenSecondsOfTheDial) {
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
      world.client().write(event.stream, Bytes(kHello), world.now());
    }
  };
  world.run(30s);
  for (size_t tab = 0; tab < kStreams; ++tab) {
    world.client().open({std::to_string(tab) + ".example", 443}, world.now());
  }
  world.run(1min);
  ASSERT_GT(dialled.size(), 20);
  KNOWN_BUG(5507, { EXPECT_EQ(late, 0); });
}

}  // namespace
}  // namespace refract::client
