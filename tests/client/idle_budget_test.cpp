// What light use costs where only heavy decoys work.

#include "client/echo_client.hpp"
#include "known_bug.hpp"

namespace refract::client {
namespace {

Site heavy() { return site({.download = 500'000, .calls = 4}); }
// The megabytes an hour of visiting it so often, with a fifth for requests and headers.
constexpr double kEveryTenSeconds = 216;

// In megabytes an hour. `act` is called every 7 s.
double cost(World& world, Duration span, const std::function<void()>& act) {
  const uint64_t before = world.up.bytes + world.down.bytes;
  for (const Instant end = world.now() + span; world.now() < end; world.run(7s)) {
    act();
  }
  return static_cast<double>(world.up.bytes + world.down.bytes - before) / 1e6 / ratio(span, 1h);
}

// One stream to an echo server.
struct Chat {
  explicit Chat(Scheduler scheduler = {}) : world({heavy()}, 1, scheduler) {
    world.destination = [](const auto& tunnel, const tunnel::Event& event) {
      while (const size_t part = tunnel->peek(event.stream).size()) {
        tunnel->write(event.stream, Bytes(part));
        tunnel->consume(event.stream, part);
      }
    };
    world.application = [this](const Event&) {
      while (const size_t part = world.client().peek(id).size()) {
        world.client().consume(id, part);
        unanswered -= part;
      }
    };
    world.run(1min);
  }

  void say(size_t bytes) {
    unanswered += bytes;
    world.client().write(id, Bytes(bytes), world.now());
  }
  bool is_answered(Duration within) {
    return world.run(within, [this] { return unanswered == 0; });
  }

  World world;
  StreamId id = world.client().open({"blocked.example", 443}, world.now());
  size_t unanswered = 0;
};

TEST(IdleBudget, BoundsIdlingAndKeepsTheStream) {
  Chat chat;
  const double spent = cost(chat.world, 15min, [] {});
  EXPECT_LT(spent, kEveryTenSeconds);
  chat.say(40);
  EXPECT_TRUE(chat.is_answered(45s));
  EXPECT_EQ(chat.world.notices_of_saving, 1);
  KNOWN_BUG(670, { EXPECT_LT(spent, 100); });
}

TEST(IdleBudget, BoundsAChatWhoseLinesAllArrive) {
  Chat chat;
  const double spent = cost(chat.world, 20min, [&] { chat.say(40); });
  EXPECT_LT(spent, kEveryTenSeconds);
  EXPECT_TRUE(chat.is_answered(2min));
  EXPECT_THAT(chat.world.statuses, testing::Each(Status::kConnected));
  KNOWN_BUG(670, { EXPECT_LT(spent, 100); });
}

TEST(IdleBudget, AStreamOutlivesAnOutageWheneverThatBegins) {
  const auto streams_lost_in = [](Duration outage) {
    int lost = 0;
    for (Duration phase = 0s; phase < 40s; phase += 4s) {
      World world({site({.download = 1'200'000})});
      world.destination = [](const auto&, const tunnel::Event&) {};
      const StreamId id = world.client().open({"blocked.example", 443}, world.now());
      world.run(1min + phase);
      world.lose_network(outage, false);
      world.run(1min);
      lost += world.client().ending(id) ? 1 : 0;
    }
    return lost;
  };
  EXPECT_EQ(streams_lost_in(12s), 0);
  EXPECT_EQ(streams_lost_in(38s), 0);
}

TEST(IdleBudget, ADeadRelayShowsAtTheNextVisit) {
  for (Duration phase = 0s; phase < 40s; phase += 4s) {
    World world({site({.download = 1'200'000})});
    world.destination = [](const auto&, const tunnel::Event&) {};
    const StreamId id = world.client().open({"blocked.example", 443}, world.now());
    world.run(1min + phase);
    ASSERT_GT(world.client().writable(id), 0);
    world.kill_relay();
    EXPECT_TRUE(world.run(15s, [&] { return world.client().ending(id) == Ending::kTunnelLost; }));
  }
}

TEST(IdleBudget, CanBeLifted) {
  Chat chat({.idle_budget = 1e12});
  for (int line = 0; line < 8; ++line) {
    chat.say(40);
    EXPECT_TRUE(chat.is_answered(5s));
    chat.world.run(3s);
  }
  EXPECT_EQ(chat.world.notices_of_saving, 0);
}

TEST(IdleBudget, DoesNotHoldUpANewStream) {
  Chat chat;
  cost(chat.world, 3min, [&] { chat.say(40); });
  const StreamId id = chat.world.client().open({"blocked.example", 443}, chat.world.now());
  EXPECT_TRUE(chat.world.run(5s, [&] { return chat.world.client().writable(id) > 0; }));
}

TEST(IdleBudget, BoundsTheSearchWhereThereIsNoStation) {
  World world({site({.upload = 400'000, .download = 300})});
  world.sites[0].route = Route::kUntapped;
  const auto ask = [&] { world.client().open({"blocked.example", 443}, world.now()); };
  cost(world, 30min, ask);
  const float visit = world.client().decoys().front()->deck().mean_wire_bytes();
  EXPECT_LT(static_cast<float>(world.sites[0].flows) * visit, 75e6);
}

}  // namespace
}  // namespace refract::client
