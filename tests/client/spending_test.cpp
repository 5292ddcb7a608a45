// What cover the client buys, and what it does not.

#include "client/echo_client.hpp"
#include "wire/absence.hpp"

namespace refract::client {
namespace {

TEST(Client, SoonStopsPayingForItsOwnRequestsWhenNoProgramUsesIt) {
  World world({site({.upload = 100'000, .download = 300})});
  world.run(5s);
  const StreamId id = world.client().open({"blocked.example", 443}, world.now());
  world.destination = [](const auto&, const tunnel::Event&) {};
  world.tell_client(tunnel::MessageType::kCatalogue, Bytes(1'000'000));
  world.run(5s);
  world.client().close(id, Ending::kReset, world.now());
  world.run(kLongestStall + 15s);
  const size_t flows = world.sites[0].flows;
  world.run(1min);
  EXPECT_EQ(world.sites[0].flows, flows);
}

TEST(Client, StopsSpendingWhenItsProgramsHaveLeftAndItHasNoRoomToSaySo) {
  World world({site({.download = 20'000, .calls = 1, .has_cookie = false})});
  const StreamId id = world.client().open({"blocked.example", 443}, world.now());
  world.run(20s);
  world.client().close(id, Ending::kReset, world.now());
  world.run(2 * kLongestStall);
  const size_t flows = world.sites[0].flows;
  world.run(10min);
  EXPECT_EQ(world.sites[0].flows, flows);
}

TEST(Client, DoesNotChokeItsLinkWhenOnlyAnUploadDecoyWorks) {
  World world({site({.upload = 500'000, .download = 300})});
  world.up.bits_per_second = 5e6;
  world.destination = [](const auto& tunnel, const tunnel::Event& event) {
    if (event.kind == tunnel::Event::Kind::kOpened) {
      tunnel->write(event.stream, Bytes(500'000));
    }
  };
  world.client().open({"blocked.example", 443}, world.now());
  EXPECT_FALSE(world.run(30s, [&] { return world.client().flow_count() > 24; }));
  EXPECT_GT(world.sites[0].flows, 10);
}

TEST_F(ClientTest, SmallTalkBuysNoPageOfCover) {
  const StreamId id = open();
  const auto chat = [&](int lines) {
    const uint64_t before = world_.up.bytes + world_.down.bytes;
    for (int line = 0; line < lines; ++line) {
      EXPECT_TRUE(echoes(id, std::string(50, 'x'), 3s));
      world_.run(5s);
    }
    return world_.up.bytes + world_.down.bytes - before;
  };
  chat(5);
  const size_t downloads = world_.sites[kFiles].flows;
  const size_t calls = world_.sites[kCalls].flows;
  chat(20);
  EXPECT_EQ(world_.sites[kFiles].flows, downloads);
  EXPECT_LE(world_.sites[kCalls].flows - calls, 20);
}

TEST_F(ClientTest, CountsWhatItSpendsAndStopsAtItsAllowance) {
  const StreamId id = open();
  ASSERT_TRUE(echoes(id, std::string(1'000'000, 'x'), 200s));
  EXPECT_NEAR(static_cast<double>(client_.spent()) / (world_.up.bytes + world_.down.bytes), 1, 0.1);
  client_.set_allowance(client_.spent() + 100'000, world_.now());
  EXPECT_FALSE(echoes(id, std::string(1'000'000, 'y'), 60s));
  EXPECT_EQ(programs_[id].ending, Ending::kOverLimit);
  const size_t before = flows();
  EXPECT_EQ(programs_[open()].ending, Ending::kOverLimit);
  world_.run(1h);
  EXPECT_EQ(flows(), before);
  client_.set_allowance(UINT64_MAX, world_.now());
  world_.run(1s);
  EXPECT_TRUE(echoes(open(), "tomorrow"));
}

TEST_F(ClientTest, ListensCheaplyWhileAStreamIsOpenAndNotAtAllAfter) {
  const StreamId id = open();
  world_.run(60s);
  const size_t heavy = flows() - world_.sites[kPushes].flows;
  EXPECT_FALSE(world_.run(300s, [&] { return client_.flow_count() == 0; }));
  EXPECT_EQ(flows() - world_.sites[kPushes].flows, heavy);

  client_.close(id, Ending::kReset, world_.now());
  world_.run(60s);
  const size_t all = flows();
  world_.run(1h);
  EXPECT_EQ(flows(), all);
}

TEST_F(ClientTest, GivesUpAListeningDecoyThatLeavesTheTapsAndKeepsItsTunnel) {
  const StreamId id = open();
  ASSERT_TRUE(echoes(id, "before"));
  world_.run(60s);
  world_.sites[kPushes].route = Route::kUntapped;
  world_.run(2min);
  const size_t tunnels = world_.tunnels();
  const size_t visits = world_.sites[kPushes].flows;
  world_.run(5min);
  EXPECT_LE(world_.tunnels() - tunnels, 2);
  EXPECT_LE(world_.sites[kPushes].flows - visits, 20);
  EXPECT_TRUE(echoes(id, "after"));
}

class AmpleBudget : public ClientTest {
 protected:
  AmpleBudget() : ClientTest({.idle_budget = 340e6}) {}
};

TEST_F(AmpleBudget, PausesBetweenCostlyListeningVisits) {
  world_.sites[kPushes].route = Route::kBlocked;
  const StreamId id = open();
  world_.run(60s);
  for (int pauses = 0; pauses < 5; ++pauses) {
    ASSERT_TRUE(world_.run(30s, [&] { return client_.flow_count() == 0; }));
    ASSERT_TRUE(world_.run(4500ms, [&] { return client_.flow_count() > 0; }));
  }
  EXPECT_TRUE(echoes(id, "still here"));
}

TEST(Client, PausesBetweenBriefListeningVisitsToo) {
  World world({site({.download = 1500, .calls = 2})});
  world.destination = [](const auto&, const tunnel::Event&) {};
  world.client().open({"blocked.example", 443}, world.now());
  world.run(2min);
  world.dial_times.clear();
  world.run(1min);
  EXPECT_THAT(world.dial_times.size(), testing::AllOf(testing::Ge(12), testing::Le(15)));
}

TEST(Client, PausesNoLongerWhereTheDefaultBudgetPaysForCostlyVisits) {
  World world({site({.upload = 1000, .download = 5000, .calls = 20})});
  world.destination = [](const auto&, const tunnel::Event&) {};
  Client& client = world.client();
  client.open({"blocked.example", 443}, world.now());
  world.run(2min);
  ASSERT_GT(client.decoys().front()->deck().mean_wire_bytes(), kLightVisit);
  for (int pauses = 0; pauses < 5; ++pauses) {
    ASSERT_TRUE(world.run(30s, [&] { return client.flow_count() == 0; }));
    ASSERT_TRUE(world.run(4500ms, [&] { return client.flow_count() > 0; }));
  }
}

class TightBudget : public ClientTest {
 protected:
  TightBudget() : ClientTest({.idle_budget = 45e6}) {}
};

TEST_F(TightBudget, PausesBetweenCostlyListeningVisitsNoLongerThanTheBudgetNeeds) {
  world_.sites[kPushes].route = Route::kBlocked;
  const StreamId id = open();
  world_.run(60s);
  const Instant began = world_.now();
  const uint64_t before = world_.up.bytes + world_.down.bytes;
  for (int pauses = 0; pauses < 20; ++pauses) {
    ASSERT_TRUE(world_.run(30s, [&] { return client_.flow_count() == 0; }));
    ASSERT_TRUE(world_.run(kLongestDeafness, [&] { return client_.flow_count() > 0; }));
  }
  const auto spent = static_cast<double>(world_.up.bytes + world_.down.bytes - before);
  EXPECT_NEAR(spent / ratio(world_.now() - began, 1h), 38e6, 6e6);
  EXPECT_TRUE(echoes(id, "still here"));
}

TEST_F(ClientTest, ListensWithinABudgetWhenOnlyLargeVisitsWork) {
  world_.sites[kCalls].route = world_.sites[kPushes].route = Route::kBlocked;
  const StreamId id = open();
  world_.run(60s);
  const uint64_t before = world_.up.bytes + world_.down.bytes;
  world_.run(100s);
  EXPECT_LT(world_.up.bytes + world_.down.bytes - before, 100 * 28'000);
  EXPECT_TRUE(echoes(id, "still here"));
}

uint64_t on_the_wire(const World& world) { return world.up.bytes + world.down.bytes; }

TEST(Client, AFastDownloadStopsNearItsAllowance) {
  constexpr uint64_t kAllowance = 20'000'000;
  for (const size_t largest : {1'000'000, 20'000'000}) {
    World world({site({.download = largest}), sites()[kCalls]});
    world.down.bits_per_second = 100e6;
    world.client().set_allowance(kAllowance, world.now());
    std::function<void()> send = [] {};
    world.destination = [&](const auto& tunnel, const tunnel::Event& event) {
      send = [=] { tunnel->write(event.stream, Bytes(tunnel->writable(event.stream))); };
    };
    const StreamId id = world.client().open({"blocked.example", 443}, world.now());
    world.run(2min, [&] {
      send();
      while (const size_t size = world.client().peek(id).size()) {
        world.client().consume(id, size);
      }
      return false;
    });
    EXPECT_EQ(world.client().ending(id), Ending::kOverLimit);
    EXPECT_NEAR(on_the_wire(world), kAllowance + 1e6, 3e6) << largest;
  }
}

TEST(Client, LeavesAPlainVisitWhoseAnswerHasGrown) {
  Site grown = site({.download = 100'000});
  grown.route = Route::kUntapped;
  grown.answer_size = 30'000'000;
  World world({grown});
  ASSERT_TRUE(world.run(1s, [&] { return world.sites[0].flows == 1; }));
  world.sites[0].route = Route::kBlocked;
  world.run(1min);
  EXPECT_THAT(world.outcomes, testing::ElementsAre(Outcome::kFallback));
  EXPECT_LT(on_the_wire(world), 4'000'000);
}

TEST(Client, StartsNoFlowBehindAnUpload) {
  const auto most_flows = [](std::optional<float> most_busy) {
    World world({site({.upload = 400'000, .download = 1000, .calls = 1})}, 1,
                {.most_busy = most_busy});
    world.destination = [](const auto&, const tunnel::Event&) {};
    const StreamId id = world.client().open({"blocked.example", 443}, world.now());
    world.run(10s);
    world.client().write(id, Bytes(2'000'000), world.now());
    size_t most = 0;
    world.run(10s, [&] {
      most = std::max(most, world.client().flow_count());
      return false;
    });
    return most;
  };
  const auto are_few = testing::AllOf(testing::Gt(0), testing::Le(most_flows(1000) / 2));
  EXPECT_THAT(most_flows(0.05F), are_few);
  EXPECT_THAT(most_flows({}), are_few);
}

TEST(Client, KeepsItsSpacingWhileItSeeksOrReplacesATunnel) {
  World world(sites(), 1, {.spacing = 2s});
  std::ranges::for_each(world.sites, [](Site& each) { each.route = Route::kUntapped; });
  world.destination = [](const auto&, const tunnel::Event&) {};
  world.run(5s);
  std::ranges::for_each(world.sites, [](Site& each) { each.route = Route::kTapped; });
  for (int relay = 0; relay < 3; ++relay) {
    world.client().open({"blocked.example", 443}, world.now());
    world.run(20s);
    EXPECT_GE(world.tunnels(), 1);
    world.kill_relay(1s);
    world.run(10s);
  }
  ASSERT_GE(world.dial_times.size(), 10);
  for (size_t index = 1; index < world.dial_times.size(); ++index) {
    EXPECT_GE(world.dial_times[index] - world.dial_times[index - 1], 2s) << index;
  }
}

}  // namespace
}  // namespace refract::client
