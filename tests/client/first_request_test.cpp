// Frames in the cookie of a flow's first request.

#include <absl/strings/escaping.h>

#include "client/echo_client.hpp"
#include "cover/servers.hpp"

namespace refract::client {
namespace {

// Its one decoy's visits have one GET, and so no other room upward.
class OneRequestAVisit : public testing::Test {
 protected:
  OneRequestAVisit() {
    world_.destination = [this](const auto& tunnel, const tunnel::Event& event) {
      while (const size_t part = tunnel->peek(event.stream).size()) {
        delivered_ += as_text(tunnel->peek(event.stream));
        tunnel->consume(event.stream, part);
      }
    };
  }

  void send(const std::string& text) {
    world_.application = [this, text](const Event& event) {
      if (event.kind == Event::Kind::kReady) {
        world_.client().write(event.stream, as_bytes(text), world_.now());
      }
    };
    world_.client().open({"blocked.example", 443}, world_.now());
    world_.run(1min, [&] { return delivered_.size() >= text.size(); });
    world_.run(5s);
  }

  World world_{{site({.host = "pictures.example", .download = 20'000, .calls = 1})}};
  std::string delivered_;
};

TEST_F(OneRequestAVisit, CarriesAStream) {
  send("hello");
  EXPECT_EQ(delivered_, "hello");
}

TEST_F(OneRequestAVisit, WhatARefusedFlowCarriedArrivesOnceAndTheDecoyCannotReadIt) {
  world_.run(5s);
  world_.sites[0].refused = 0.3;
  std::string text;
  for (int line = 0; line < 100; ++line) {
    text += "secret line " + std::to_string(line);
  }
  send(text);
  EXPECT_EQ(delivered_, text);

  cover::Http1Server decoy;
  decoy.handle(as_bytes(world_.sites[0].heard));
  EXPECT_EQ(decoy.errors, 0);
  ASSERT_GE(decoy.cookies.size(), 3);
  for (const std::string& cookie : decoy.cookies) {
    for (const char* part : {"secret", "ecret ", "cret l", "\0\0\0\0\0\0"}) {
      EXPECT_THAT(cookie, testing::Not(testing::HasSubstr(absl::WebSafeBase64Escape({part, 6}))));
    }
  }
}

// Its offers take long to spell and no time, by turns.
class UnsteadyWorld : public World {
 public:
  using World::World;

  // Timers are a little late, as real ones are, so that several flows meet in one.
  void run_with_late_timers(Duration span) {
    const Instant end = now() + span;
    const auto limit = [&] { return std::min(agenda.next(), end); };
    while (run(end - now(), [&] { return client().next_timer() < limit(); })) {
      agenda.move_to(std::min(std::max(client().next_timer(), now()) + 10us, limit()));
      client().handle_timer(now());
    }
  }

 private:
  Duration time_since(Instant /*event*/) override {
    return spent_ += ++calls_ % 32 < 16 ? 1ms : 0ms;
  }

  size_t calls_ = 0;
  Duration spent_{};
};

TEST(Offers, ThatAreDueTogetherAllLeave) {
  UnsteadyWorld world({site({.host = "pictures.example", .download = 20'000, .calls = 1})});
  world.down = {.bits_per_second = 1e15, .queue = 1s};
  world.destination = [](const auto& tunnel, const tunnel::Event& event) {
    if (event.kind == tunnel::Event::Kind::kOpened) {
      tunnel->write(event.stream, Bytes(500'000));
    }
  };
  for (int page = 0; page < 100; ++page) {
    world.client().open({"blocked.example", 443}, world.now());
    // The link delivers in bursts, so handshakes end together.
    world.down.free_at = world.now() + 200ms;
    world.run_with_late_timers(300ms);
  }
  EXPECT_GT(world.outcomes.size(), 200);
  EXPECT_EQ(std::ranges::count(world.outcomes, Outcome::kFailed), 0);
}

}  // namespace
}  // namespace refract::client
