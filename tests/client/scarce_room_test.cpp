// What a user gets where the decoys that work have too little room.

#include "client/echo_client.hpp"
#include "known_bug.hpp"

namespace refract::client {
namespace {

struct Fetched {
  size_t whole = 0;
  size_t failed = 0;
};

// `count` programs, `apart`, each send a request of `asked` bytes and wait for `size`.
Fetched fetch(World& world, size_t count, Duration apart, size_t asked, size_t size) {
  std::map<StreamId, size_t> open;
  std::map<tunnel::StreamId, size_t> requests;
  Fetched fetched;
  Client& client = world.client();
  world.destination = [&](const auto& tunnel, const tunnel::Event& event) {
    while (const size_t part = tunnel->peek(event.stream).size()) {
      tunnel->consume(event.stream, part);
      requests[event.stream] += part;
      if (requests[event.stream] == asked) {
        tunnel->write(event.stream, Bytes(size));
      }
    }
  };
  world.application = [&](const Event& event) {
    size_t& received = open.at(event.stream);
    if (event.kind == Event::Kind::kReady) {
      client.write(event.stream, Bytes(asked), world.now());
    }
    while (const size_t part = client.peek(event.stream).size()) {
      client.consume(event.stream, part);
      received += part;
    }
    if (received == size || client.ending(event.stream)) {
      ++(received == size ? fetched.whole : fetched.failed);
      client.close(event.stream, Ending::kReset, world.now());
      open.erase(event.stream);
    }
  };
  for (size_t index = 0; index < count; ++index) {
    open[client.open({"blocked.example", 443}, world.now())] = 0;
    world.run(apart);
  }
  world.run(3min, [&] { return open.empty(); });
  return fetched;
}

TEST(ScarceRoom, AClientThatCanLoadNoPageDoesNotSayConnected) {
  World world({site({.upload = 150'000, .download = 300})});
  const Fetched page = fetch(world, 1, 0s, 500, 2'000'000);
  KNOWN_BUG(7, { EXPECT_TRUE(page.whole == 1 || world.client().status() != Status::kConnected); });
}

TEST(ScarceRoom, AClientThatCannotSendWhatItsProgramsWriteDoesNotSayConnected) {
  World world({site({.download = 2'000'000, .calls = 2})});
  const Fetched pages = fetch(world, 30, 1s, 2000, 20'000);
  ASSERT_GT(pages.whole, 0);
  KNOWN_BUG(19,
            { EXPECT_TRUE(pages.failed == 0 || world.client().status() != Status::kConnected); });
}

}  // namespace
}  // namespace refract::client
