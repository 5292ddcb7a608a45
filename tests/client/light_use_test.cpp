// What a chat and an idle connection cost, by brief visits and by WebSockets.

#include "client/echo_client.hpp"
#include "cover/staged_sockets.hpp"
#include "rehearsal/connection.hpp"

namespace refract::client {
namespace {

// Two short requests, as for a page and its icon.
Site brief() { return site({.host = "brief.example", .download = 300, .calls = 2}); }
Site large() { return site({.host = "files.example", .download = 400'000}); }

// One visit in three is a page, and the others push something every few seconds for minutes.
Site sockets() {
  static const Bytes profile = cover::staged_socket_site(
      {.pages = 8, .sockets = 16, .socket = {.pushes = 50, .interval = 3s}});
  return {profile};
}

struct Rates {
  double megabytes_an_hour = 0;
  double flows_a_second = 0;
};

struct Messenger {
  explicit Messenger(std::vector<Site> sites, uint64_t seed = 1) : world(std::move(sites), seed) {
    connection->ask(500, 2000, [] {});
    world.run(3min);
  }

  // `act` is called every 7 s.
  Rates rates(Duration span, const std::function<void()>& act = [] {}) {
    const auto [bytes, flows] = std::pair(world.up.bytes + world.down.bytes, world.dialled);
    for (const Instant end = world.now() + span; world.now() < end; world.run(7s)) {
      act();
    }
    return {static_cast<double>(world.up.bytes + world.down.bytes - bytes) / 1e6 / ratio(span, 1h),
            static_cast<double>(world.dialled - flows) / ratio(span, 1s)};
  }

  Duration push() {
    const Instant began = world.now();
    bool has_come = false;
    connection->push(100, [&] { has_come = true; });
    EXPECT_TRUE(world.run(1min, [&] { return has_come; }));
    return world.now() - began;
  }

  World world;
  std::shared_ptr<model::Connection> connection = model::proxied(world)("blocked.example");
};

TEST(LightUse, AChatBuysRoomForEachLineAndIsAnsweredInTime) {
  Messenger user({brief(), large()});
  std::vector<Duration> waits;
  const Rates rates = user.rates(7min, [&] {
    user.connection->ask(
        128, 128, [&, sent = user.world.now()] { waits.push_back(user.world.now() - sent); });
  });
  EXPECT_LT(rates.flows_a_second, 0.8);
  EXPECT_THAT(waits, testing::AllOf(testing::SizeIs(60), testing::Each(testing::Lt(2s))));
}

TEST(LightUse, ADecoyThatAChatCannotAffordIsNoReasonToSayThatItWaits) {
  Messenger user({brief(), site({.host = "video.example", .download = 3'000'000})});
  user.rates(1min, [&] { user.connection->ask(128, 128, [] {}); });
  EXPECT_EQ(user.world.notices_of_saving, 0);
}

TEST(LightUse, ASilentConnectionIsHeardLessOftenUntilItIsUsed) {
  Messenger user({brief(), large()});
  EXPECT_LT(user.rates(7min).flows_a_second, 0.25);
  EXPECT_LT(user.push(), 5s);
  for (Duration pause = 3s; pause < 15s; pause += 1300ms) {
    user.world.run(pause);
    EXPECT_LT(user.push(), 2200ms);
  }
}

TEST(LightUse, OneSocketStandsInForDozensOfBriefVisits) {
  Messenger user({brief(), large(), sockets()});
  const Rates rates = user.rates(28min);
  EXPECT_LT(rates.flows_a_second, 0.05);
  EXPECT_LT(rates.megabytes_an_hour, 3);
  EXPECT_LT(user.push(), 5s);
}

TEST(LightUse, ASilentStreamFailsWithinFiveSecondsOfItsRelaysDeath) {
  for (const Site& listener : {brief(), sockets()}) {
    for (Duration phase = 0s; phase < 5s; phase += 310ms) {
      World world({listener});
      world.destination = [](const auto&, const tunnel::Event&) {};
      const StreamId id = world.client().open({"blocked.example", 443}, world.now());
      world.run(1min + phase);
      ASSERT_GT(world.client().writable(id), 0);
      world.kill_relay();
      EXPECT_TRUE(world.run(5s, [&] { return world.client().ending(id) == Ending::kTunnelLost; }))
          << phase / 1ms;
    }
  }
}

}  // namespace
}  // namespace refract::client
