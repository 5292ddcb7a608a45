// No flow reaches a relay that lives.

#include "client/echo_client.hpp"
#include "known_bug.hpp"

namespace refract::client {
namespace {

enum class Fault : uint8_t { kNoRoute, kDroppedPackets, kSilentTap };

class Outage : public ClientTest, public testing::WithParamInterface<Fault> {
 protected:
  void SetUp() override { ASSERT_TRUE(echoes(id_, "before")); }

  void begin(Duration span) {
    if (GetParam() == Fault::kSilentTap) {
      route_all(Route::kUntapped);
      world_.agenda.at(world_.now() + span, [this] { route_all(Route::kTapped); });
      span = 0s;
    }
    world_.lose_network(span, GetParam() == Fault::kNoRoute);
  }

  const StreamId id_ = open();
  const Program& program_ = programs_[id_];
};

TEST_P(Outage, ATransferArrivesWholeBothWays) {
  std::string sent = "before";
  for (const Duration span : {1min, 10min, 14min}) {
    const std::string more(500'000, static_cast<char>('a' + span / 1min));
    client_.write(id_, as_bytes(more), world_.now());
    ASSERT_TRUE(world_.run(1min, [&] { return delivered_.size() > sent.size() + 100'000; }));
    sent += more;
    begin(span);
    world_.run(span);
    const size_t before = delivered_.size();
    EXPECT_TRUE(world_.run(10s, [&] { return delivered_.size() > before; })) << span / 1min;
    ASSERT_TRUE(world_.run(1min, [&] { return program_.heard == sent; })) << span / 1min;
    EXPECT_EQ(client_.status(), Status::kConnected);
  }
}

TEST_P(Outage, WhatAProgramWroteBeforeItLeftArrives) {
  client_.write(id_, Bytes(500'000, 'x'), world_.now());
  client_.close(id_, Ending::kReset, world_.now());
  ASSERT_TRUE(world_.run(1min, [&] { return delivered_.size() > 100'000; }));
  begin(10min);
  EXPECT_TRUE(world_.run(13min, [&] { return delivered_.size() == 500'006; }));
}

TEST_P(Outage, TheUserIsToldAndNewStreamsFailPromptlyUntilItEnds) {
  const Instant end = world_.now() + 5min;
  begin(5min);
  world_.run(1min);
  EXPECT_NE(client_.status(), Status::kConnected);
  EXPECT_EQ(programs_[open()].ending, Ending::kTunnelLost);
  world_.run(1min);
  EXPECT_EQ(client_.status(),
            GetParam() == Fault::kSilentTap ? Status::kStationBusy : Status::kNoNetwork);
  world_.run(end - world_.now());
  EXPECT_TRUE(programs_[open()].ready);
  ASSERT_EQ(program_.ending, std::nullopt);
  EXPECT_TRUE(echoes(id_, "after"));
}

TEST_P(Outage, ProbesKeepToTheIdleBudgetAndEndWithTheStream) {
  world_.sites[kFiles].answer_size = 200'000;
  client_.write(id_, Bytes(500'000), world_.now());
  begin(2h);
  world_.run(1min);
  const uint64_t spent = client_.spent();
  const Duration span = kHorizon - 1min - 5s;
  EXPECT_FALSE(world_.run(span, [&] { return program_.ending.has_value(); }));
  EXPECT_LT(client_.spent() - spent, Scheduler().idle_budget * ratio(span, 1h));
  world_.run(5s + kLongestDeafness);
  EXPECT_EQ(program_.ending, Ending::kTunnelLost);
  const size_t dials = world_.dial_times.size();
  world_.run(10min);
  EXPECT_EQ(world_.dial_times.size(), dials);
}

TEST_P(Outage, ARestartMeanwhileShowsWhenItEnds) {
  begin(5min);
  world_.kill_relay(1s);
  EXPECT_FALSE(world_.run(5min, [&] { return program_.ending.has_value(); }));
  EXPECT_TRUE(world_.run(10s, [&] { return program_.ending == Ending::kTunnelLost; }));
}

INSTANTIATE_TEST_SUITE_P(Faults, Outage,
                         testing::Values(Fault::kNoRoute, Fault::kDroppedPackets,
                                         Fault::kSilentTap));

TEST_F(ClientTest, ARelayInDoubtIsSoughtByADecoyThatRests) {
  world_.sites[kCalls].route = Route::kUntapped;
  const StreamId id = open();
  const auto decoy = *std::ranges::find(client_.decoys(), "calls.example", &Decoy::name);
  for (int round = 0; decoy->rests_until() < world_.now() + 1min; ++round) {
    ASSERT_LT(round, 200);
    ASSERT_TRUE(echoes(id, std::string(20'000, 'x'), 1min));
  }
  route_all(Route::kUntapped);
  world_.sites[kCalls].route = Route::kTapped;
  world_.reset_flows();
  EXPECT_TRUE(echoes(id, "moved"));
}

TEST_F(ClientTest, ARelayThatWasCutOffStillGetsToDeliverWhatItHadAcknowledged) {
  std::shared_ptr<tunnel::Tunnel> relay;
  world_.destination = [&, echo = world_.destination](const auto& tunnel, const auto& event) {
    relay = relay ? relay : tunnel;
    echo(tunnel, event);
  };
  const StreamId id = open();
  world_.sites[kFiles].round_trip = world_.sites[kPushes].round_trip = 400ms;
  client_.write(id, Bytes(2'000'000, 'x'), world_.now());
  Instant gap_since = kNever;
  size_t before = 0;
  ASSERT_TRUE(world_.run(1min, [&] {
    const bool stands = std::exchange(before, delivered_.size()) == delivered_.size();
    gap_since = stands && relay->unconsumed(1) > 0 ? std::min(gap_since, world_.now()) : kNever;
    return gap_since < world_.now() - 100ms;
  }));
  const uint64_t received = relay->counters().user_bytes;
  world_.pause_relay(1min);
  ASSERT_FALSE(world_.run(5s, [&] { return programs_[id].ending.has_value(); }));
  client_.close(id, Ending::kReset, world_.now());
  EXPECT_TRUE(echoes(open(), "elsewhere"));
  world_.run(2min);
  EXPECT_GT(delivered_.size(), received);
  EXPECT_TRUE(relay->settled());
}

struct LongSilence : ClientTest {
  explicit LongSilence(std::vector<Site> listed) : ClientTest({}, std::move(listed)) {}

  // By listening first, the client learns that the lightest decoy serves.
  Duration longest_wait_of_a_chat(Duration listening = 20s) {
    const StreamId id = open();
    world_.run(listening);
    Duration longest{};
    for (Duration span = 100s; span < 120s; span += 1s) {
      route_all(Route::kUntapped);
      world_.lose_network(0s, false);
      world_.run(span);
      route_all(Route::kTapped);
      const Instant back = world_.now();
      EXPECT_TRUE(echoes(id, "there?", 1min));
      longest = std::max(longest, world_.now() - back);
    }
    return longest;
  }

  Duration longest_wait_for_news_of_a_death() {
    Duration longest{};
    for (Duration span = 75s; span < 95s; span += 1s) {
      const StreamId id = open();
      EXPECT_TRUE(programs_[id].ready);
      // While it hangs, its flows stay plain.
      route_all(Route::kUntapped);
      world_.kill_relay();
      world_.run(span);
      route_all(Route::kTapped);
      const Instant died = world_.now();
      EXPECT_TRUE(world_.run(1min, [&] { return programs_[id].ending.has_value(); }));
      longest = std::max(longest, world_.now() - died);
    }
    return longest;
  }
};

struct NoLightDecoy : LongSilence {
  NoLightDecoy()
      : LongSilence({site({.host = "files.example", .download = 200'000}),
                     site({.host = "news.example", .download = 250'000})}) {}
};

TEST_F(NoLightDecoy, AChatGoesOnWithinFiveSecondsOfASilentTapsReturn) {
  const Duration longest = longest_wait_of_a_chat();
  KNOWN_BUG(1101, { EXPECT_LE(longest / 1ms, 5000); });
}

TEST_F(NoLightDecoy, TheDeathOfARelayThatHadHungShowsWithinFiveSeconds) {
  const Duration longest = longest_wait_for_news_of_a_death();
  KNOWN_BUG(1229, { EXPECT_LE(longest / 1ms, 5000); });
}

struct OneLightDecoy : LongSilence {
  OneLightDecoy()
      : LongSilence({site({.host = "files.example"}), site({.host = "maps.example"}),
                     site({.host = "shop.example"}),
                     site({.host = "news.example", .download = 150'000}),
                     site({.host = "app.example", .download = 30'000})}) {}
};

TEST_F(OneLightDecoy, AChatGoesOnWithinFiveSecondsOfASilentTapsReturn) {
  EXPECT_LE(longest_wait_of_a_chat() / 1ms, 5000);
}

TEST_F(OneLightDecoy, SoDoesOneThatHadOnlyJustBegun) {
  const Duration longest = longest_wait_of_a_chat(0s);
  KNOWN_BUG(1101, { EXPECT_LE(longest / 1ms, 5000); });
}

TEST_F(OneLightDecoy, TheDeathOfARelayThatHadHungShowsWithinFiveSeconds) {
  EXPECT_LE(longest_wait_for_news_of_a_death() / 1ms, 5000);
}

TEST_F(ClientTest, ARelayThatWasCutOffHearsOfAResetWhenItReturnsAndDrawsFewVisitsUntilThen) {
  bool has_heard = false;
  world_.destination = [&](const auto& tunnel, const tunnel::Event& event) {
    has_heard |= tunnel->ending(event.stream).has_value();
  };
  for (const Duration cut : {8s, 70s, 300s, 700s, 750s, 800s}) {
    const StreamId id = open();
    has_heard = false;
    const Instant back = world_.now() + cut;
    world_.pause_relay(cut);
    world_.run(5s);
    client_.close(id, Ending::kReset, world_.now());
    size_t visits = flows();
    world_.run(back - world_.now());
    EXPECT_LE(flows() - visits, 60) << "it may have died; " << cut / 1s;
    EXPECT_TRUE(world_.run(1min, [&] { return has_heard; })) << cut / 1s;
    world_.run(10min);
    visits = flows();
    world_.run(10min);
    EXPECT_EQ(flows(), visits) << cut / 1s;
  }
}

TEST_F(ClientTest, ARelayThatHasDiedDrawsFewFarewells) {
  const StreamId id = open();
  world_.kill_relay();
  ASSERT_TRUE(world_.run(8s, [&] { return programs_[id].ending.has_value(); }));
  client_.close(id, Ending::kReset, world_.now());
  world_.run(1min);
  const size_t visits = flows();
  world_.run(2h);
  EXPECT_LE(flows() - visits, 35);
}

TEST_F(ClientTest, AStreamOutlivesARelayThatWasOnlyCutOff) {
  for (const Duration cut : {8s, 70s, 300s, 890s}) {
    const StreamId id = open();
    ASSERT_TRUE(echoes(id, "before"));
    world_.pause_relay(cut);
    EXPECT_TRUE(echoes(open(), "elsewhere", 3s));
    EXPECT_TRUE(echoes(id, "after", cut + 6s)) << cut / 1s;
  }
}

TEST_F(ClientTest, ACrashThatNoRelayCanReportShowsWithinAMinute) {
  const StreamId id = open();
  ASSERT_TRUE(echoes(id, "before"));
  world_.kill_relay();
  // With no relay left, every flow stays plain.
  route_all(Route::kUntapped);
  world_.run(1min);
  KNOWN_BUG(1107, { EXPECT_EQ(programs_[id].ending, Ending::kTunnelLost); });
}

TEST(Client, AFlowThatWentWithTheNetworkDoesNotSpeakForItLater) {
  for (const bool route_is_gone : {true, false}) {
    for (Duration lead = 50ms; lead < 350ms; lead += 50ms) {
      World world(sites());
      world.destination = [](const auto& /*tunnel*/, const tunnel::Event& /*event*/) {};
      Client& client = world.client();
      const StreamId id = client.open({"blocked.example", 443}, world.now());
      world.run(20s);
      client.write(id, Bytes(60'000), world.now());
      world.run(lead);
      world.lose_network(1h, route_is_gone);
      ASSERT_TRUE(world.run(20s, [&] { return client.status() == Status::kNoNetwork; }));
      EXPECT_FALSE(world.run(2min, [&] { return client.status() != Status::kNoNetwork; }))
          << lead / 1ms;
    }
  }
}

TEST(Client, NorDoesOneThatGotThroughInAMomentOfNetwork) {
  for (Duration moment = 50ms; moment < 350ms; moment += 50ms) {
    World world(sites());
    world.destination = [](const auto& /*tunnel*/, const tunnel::Event& /*event*/) {};
    world.client().open({"blocked.example", 443}, world.now());
    world.run(20s);
    world.lose_network(30s, false);
    world.run(30s);
    const size_t dials = world.dialled;
    ASSERT_TRUE(world.run(20s, [&] { return world.dialled > dials; }));
    world.run(moment);
    world.lose_network(1h, false);
    world.statuses.clear();
    world.run(2min);
    EXPECT_THAT(world.statuses,
                testing::Each(testing::AnyOf(Status::kNoNetwork, Status::kConnected)))
        << moment / 1ms;
  }
}

TEST(Client, OneThatLeavesSoonHasItsRelayTold) {
  for (const size_t load : {0, 1'000'000}) {
    for (Duration lead = 0s; lead < 3s; lead += 500ms) {
      World world(sites());
      std::shared_ptr<tunnel::Tunnel> relay;
      world.destination = [&](const auto& tunnel, const auto& /*event*/) { relay = tunnel; };
      Client& client = world.client();
      const StreamId id = client.open({"blocked.example", 443}, world.now());
      world.run(20s);
      relay->write(1, Bytes(std::min(load, relay->writable(1))));
      world.run(lead);
      client.leave(world.now());
      ASSERT_TRUE(client.owes_farewell());
      EXPECT_TRUE(!client.peek(id).empty() || client.ending(id) == Ending::kTunnelLost);
      EXPECT_TRUE(world.run(3s, [&] { return relay->peer_has_left(); }))
          << load << " " << lead / 1ms;
    }
  }
}

TEST_F(ClientTest, OneWithNoStreamLeavesAtOnce) {
  client_.close(open(), Ending::kReset, world_.now());
  world_.run(10s);
  client_.leave(world_.now());
  EXPECT_FALSE(client_.owes_farewell());
}

TEST(Client, AtTheDailyCapTheRelayIsToldThoughNoFlowIsUnderWay) {
  World world({site({.download = 600'000})});
  std::shared_ptr<tunnel::Tunnel> relay;
  world.destination = [&](const auto& tunnel, const tunnel::Event& /*event*/) { relay = tunnel; };
  world.client().open({"blocked.example", 443}, world.now());
  world.run(2min);
  ASSERT_TRUE(world.run(1min, [&] { return world.client().flow_count() == 0; }));
  world.client().set_allowance(world.client().spent(), world.now());
  EXPECT_TRUE(world.run(10s, [&] { return relay->peer_has_left(); }));
}

}  // namespace
}  // namespace refract::client
