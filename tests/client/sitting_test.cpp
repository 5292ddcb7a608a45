// A user stays at one relay, with one exit key, for as long as that relay serves.

#include "client/echo_client.hpp"
#include "tunnel/exit_key.hpp"

namespace refract::client {
namespace {

struct SittingTest : ClientTest {
  void SetUp() override {
    fetch();
    first = world_.greetings.at(0);
  }

  void fetch() {
    const StreamId id = open();
    ASSERT_TRUE(echoes(id, "hello"));
    client_.close(id, Ending::kReset, world_.now());
  }

  // Meanwhile taps come to give new users to another relay.
  void pause(Duration span) {
    world_.run(span);
    world_.pause_relay(0s);
    world_.run(1s);
  }

  [[nodiscard]] bool has_stayed() const {
    return std::ranges::all_of(world_.greetings, [&](const tunnel::Greeting& each) {
      return each.relay == first.relay &&
             tunnel::exit_key(each.tunnel) == tunnel::exit_key(first.tunnel);
    });
  }

  tunnel::Greeting first;
};

TEST_F(SittingTest, ItOutlastsPausesThatEndItsTunnels) {
  for (const Duration span : {5min, 100min}) {
    pause(span);
    fetch();
  }
  EXPECT_GE(world_.greetings.size(), 3);
  EXPECT_TRUE(has_stayed());
  pause(3h);
  fetch();
  EXPECT_FALSE(has_stayed());
}

TEST_F(SittingTest, AndAFlowThatStaysPlainByChance) {
  pause(100s);
  for (Site& each : world_.sites) {
    each.refused = 1;
  }
  const StreamId id = client_.open({"blocked.example", 443}, world_.now());
  const auto heard = [&] {
    return world_.sites[kFiles].heard.size() + world_.sites[kCalls].heard.size() +
           world_.sites[kPushes].heard.size();
  };
  ASSERT_TRUE(world_.run(5s, [&, at_first = heard()] { return heard() > at_first; }));
  for (Site& each : world_.sites) {
    each.refused = 0;
  }
  ASSERT_TRUE(world_.run(10s, [&] { return programs_[id].ready; }));
  EXPECT_TRUE(has_stayed());
}

TEST_F(SittingTest, ARelayThatHasFallenSilentInAPauseIsSoonLeft) {
  world_.run(5min);
  world_.kill_relay();
  const Instant start = world_.now();
  fetch();
  EXPECT_FALSE(has_stayed());
  EXPECT_LT((world_.now() - start) / 1ms, 4000);
}

TEST_F(SittingTest, AUserWhoHasMovedDoesNotGoBackThoughAChatStays) {
  const StreamId chat = open();
  ASSERT_TRUE(echoes(chat, "before"));
  world_.pause_relay(8s);
  world_.run(1s);
  const auto echo = world_.destination;
  const tunnel::Tunnel* last_used = nullptr;
  world_.destination = [&](const auto& tunnel, const tunnel::Event& event) {
    last_used = event.kind == tunnel::Event::Kind::kOpened ? tunnel.get() : last_used;
    echo(tunnel, event);
  };
  fetch();
  const tunnel::Tunnel* elsewhere = last_used;
  ASSERT_TRUE(echoes(chat, "after", 50s));
  fetch();
  EXPECT_EQ(last_used, elsewhere);
}

TEST_F(SittingTest, SoIsOneThatSendsItsUserAway) {
  pause(100s);
  world_.tell_client(tunnel::MessageType::kGoAway, {});
  fetch();
  world_.run(5s);
  fetch();
  EXPECT_FALSE(has_stayed());
}

}  // namespace
}  // namespace refract::client
