// What a user gets where the decoys that work have too little room.

#include "client/echo_client.hpp"
#include "known_bug.hpp"

namespace refract::client {
namespace {

struct Fetched {
  size_t whole = 0;
  size_t failed = 0;
};

// `count` programs, `apart`, each send a request of `asked` bytes and wait for `size`. Their user
// cancels them, which is a failure, if the client says `no room` after 5 s, unless `is_patient`.
Fetched fetch(World& world, size_t count, Duration apart, size_t asked, size_t size,
              bool is_patient = false) {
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
  const Instant began = world.now();
  const auto gives_up = [&] {
    return !is_patient && client.status() == Status::kNoRoom && world.now() - began >= 5s;
  };
  world.run(is_patient ? 10min : 3min, [&] { return open.empty() || gives_up(); });
  while (!open.empty() && gives_up()) {
    ++fetched.failed;
    client.close(open.extract(open.begin()).key(), Ending::kReset, world.now());
  }
  return fetched;
}

Site uploads() { return site({.host = "photos.example", .upload = 150'000, .download = 300}); }

// A user whose link is too slow for a test to take long.
class OnlyUploadsWork : public testing::Test {
 protected:
  OnlyUploadsWork() { world_.up.bits_per_second = 2e6; }

  void route_downloads(Route route) { world_.sites[1].route = route; }
  Fetched page() { return fetch(world_, 1, 0s, 500, 300'000); }
  Status status() { return world_.client().status(); }

  World world_{{uploads(), site({.host = "files.example"})}};
};

TEST_F(OnlyUploadsWork, ASiteThatWasUnlistedForAWhileServesAgain) {
  ASSERT_EQ(page().whole, 1);
  config::Bundle next = world_.bundle;
  ++next.serial;
  next.decoys.pop_back();
  world_.push_bundle(sign_bundle(next, world_.publisher));
  ASSERT_EQ(fetch(world_, 1, 0s, 300'000, 100'000).whole, 1);
  ASSERT_EQ(world_.refreshed.size(), 1);
  route_downloads(Route::kUntapped);
  world_.run(10s);
  ASSERT_EQ(page().failed, 1);

  route_downloads(Route::kTapped);
  world_.run(1min);
  EXPECT_EQ(page().whole, 1);
}

TEST(ScarceRoom, ASiteThatWasUnlistedBesideOneWithNoRoomUpwardServesAgain) {
  World world({site({.host = "feed.example",
                     .download = 3000,
                     .calls = 1,
                     .pushes = 60,
                     .has_cookie = false}),
               site({.host = "files.example"})});
  // An idle stream makes it visit the feed.
  world.destination = [](const auto&, const tunnel::Event&) {};
  const StreamId idle = world.client().open({"blocked.example", 443}, world.now());
  world.run(10s);
  world.client().close(idle, Ending::kReset, world.now());
  ASSERT_EQ(fetch(world, 1, 0s, 100, 100'000).whole, 1);
  config::Bundle next = world.bundle;
  ++next.serial;
  next.decoys.pop_back();
  world.push_bundle(sign_bundle(next, world.publisher));
  ASSERT_EQ(fetch(world, 1, 0s, 100, 1'000'000).whole, 1);
  ASSERT_EQ(world.refreshed.size(), 1);
  ASSERT_FALSE(world.sites[0].played.empty());
  world.sites[1].route = Route::kUntapped;
  world.run(30s);
  ASSERT_EQ(fetch(world, 1, 0s, 100, 100'000).failed, 1);

  world.sites[1].route = Route::kTapped;
  world.run(1min);
  EXPECT_EQ(fetch(world, 1, 0s, 100, 100'000).whole, 1);
}

TEST_F(OnlyUploadsWork, TheClientSaysSoRefusesStreamsAndStopsSpending) {
  route_downloads(Route::kUntapped);
  const Instant began = world_.now();
  EXPECT_EQ(page().failed, 1);
  EXPECT_LT(world_.now() - began, 25s);
  EXPECT_EQ(status(), Status::kNoRoom);

  world_.run(10s);
  const size_t visits = world_.sites[0].flows;
  const size_t trials = world_.sites[1].flows;
  for (int attempt = 0; attempt < 60; ++attempt) {
    const StreamId id = world_.client().open({"blocked.example", 443}, world_.now());
    EXPECT_EQ(world_.client().ending(id), Ending::kTunnelLost);
    world_.client().close(id, Ending::kReset, world_.now());
    world_.run(5s);
  }
  EXPECT_EQ(world_.sites[0].flows, visits);
  EXPECT_LT(world_.sites[1].flows - trials, 30);
  EXPECT_EQ(status(), Status::kNoRoom);

  const size_t dialled = world_.dialled;
  world_.run(10min);
  EXPECT_LE(world_.dialled, dialled + 1) << "nobody wants anything";
}

TEST_F(OnlyUploadsWork, TheClientComesBackOnceADecoyWithRoomWorks) {
  route_downloads(Route::kUntapped);
  ASSERT_EQ(page().failed, 1);
  world_.run(5min);
  route_downloads(Route::kTapped);
  page();
  EXPECT_TRUE(world_.run(2s, [&] { return status() == Status::kConnected; }));
  EXPECT_EQ(page().whole, 1);
}

TEST_F(OnlyUploadsWork, TheFirstStreamAfterAPauseIsNotRefusedOnOldEvidence) {
  route_downloads(Route::kUntapped);
  ASSERT_EQ(page().failed, 1);
  world_.run(1min);
  const Instant began = world_.now();
  EXPECT_EQ(page().failed, 1);
  EXPECT_LT(world_.now() - began, 6s);

  world_.run(15s);
  route_downloads(Route::kTapped);
  world_.run(1min);
  EXPECT_EQ(page().whole, 1);
}

TEST_F(OnlyUploadsWork, AndCostsLittleWhileTheCauseLasts) {
  route_downloads(Route::kUntapped);
  ASSERT_EQ(page().failed, 1);
  world_.run(40s);
  const size_t visits = world_.sites[0].flows;
  for (int retry = 0; retry < 3; ++retry) {
    ASSERT_EQ(page().failed, 1);
    world_.run(40s);
  }
  EXPECT_LT(world_.sites[0].flows - visits, 24);
}

// A user in `no room`, whose bundle lists only the site for uploads. The newer one has the other
// too, and `padding` bytes more. In the user's tunnel it waits behind a profile.
class AwaitsABundle {
 public:
  explicit AwaitsABundle(size_t padding = 0) {
    world.up.bits_per_second = 2e6;
    config::Bundle next = world.bundle;
    ++next.serial;
    crypto::Random noise(1);
    next.opt_outs.resize(padding / sizeof(config::OptOut));
    for (config::OptOut& mark : next.opt_outs) {
      std::ranges::generate(mark, [&] { return static_cast<uint8_t>(noise.below(256)); });
    }
    world.bundle.decoys.pop_back();
    world.restart_client();
    EXPECT_FALSE(loads());
    world.newest_bundle = sign_bundle(next, world.publisher);
    world.tell_client(tunnel::MessageType::kProfile, Bytes(300'000));
    world.push_bundle(world.newest_bundle);
  }

  bool loads() { return fetch(world, 1, 0s, 500, 300'000).whole == 1; }

  // It asks again after each `pause`.
  bool is_served(Duration pause, Duration within) {
    for (const Instant end = world.now() + within; world.now() < end; world.run(pause)) {
      if (loads()) {
        return true;
      }
    }
    return false;
  }

  World world{{uploads(), site({.host = "files.example"})}};
};

TEST(ScarceRoom, ANewerBundleReachesAUserWhoKeepsAsking) {
  for (const Duration pause : {20s, 100s}) {
    EXPECT_TRUE(AwaitsABundle().is_served(pause, 15min)) << pause / 1s;
  }
}

// The bundle takes more room than one try buys. The tunnel is replaced in the tenth minute, or
// lapses in each of the longest pauses.
TEST(ScarceRoom, ALargeBundleIsNotLateForAUserWhoAsksSeldom) {
  ASSERT_TRUE(AwaitsABundle(30'000).is_served(4s, 11min));
  for (const Duration pause : {60s, 200s}) {
    const bool served = AwaitsABundle(30'000).is_served(pause, 11min);
    EXPECT_TRUE(served) << pause / 1s;
  }
}

TEST(ScarceRoom, ABundleDrawsNoVisitsWhileNobodyAsks) {
  AwaitsABundle user(400'000);
  user.world.run(200s);
  ASSERT_FALSE(user.loads());
  user.world.run(45s);
  const size_t visits = user.world.sites[0].flows;
  user.world.run(20min);
  EXPECT_EQ(user.world.sites[0].flows, visits);
  EXPECT_THAT(user.world.refreshed, testing::IsEmpty());
}

TEST(ScarceRoom, AHugeBundleStillReachesAUserWhoseTunnelsLapseBetweenTries) {
  EXPECT_TRUE(AwaitsABundle(400'000).is_served(200s, 25min));
}

TEST_F(OnlyUploadsWork, AnotherNetworkGetsItsChanceAtOnce) {
  route_downloads(Route::kUntapped);
  ASSERT_EQ(page().failed, 1);
  route_downloads(Route::kTapped);
  world_.client().handle_network_change(world_.now());
  EXPECT_EQ(page().whole, 1);
  EXPECT_EQ(status(), Status::kConnected);
}

TEST_F(OnlyUploadsWork, AStreamOutlivesAFaultOfTheDecoyThatHadRoom) {
  ASSERT_EQ(page().whole, 1);
  world_.run(10s);
  route_downloads(Route::kBlocked);
  world_.agenda.at(world_.now() + 35s, [&] {
    EXPECT_EQ(status(), Status::kLittleRoom);
    route_downloads(Route::kTapped);
  });
  EXPECT_EQ(page().whole, 1);
  EXPECT_EQ(status(), Status::kConnected);
}

// Programs that upload or chat, beside whatever else the test does.
class OnlyUploadsAreAsked : public OnlyUploadsWork {
 protected:
  OnlyUploadsAreAsked() {
    route_downloads(Route::kUntapped);
    world_.destination = [&](const auto& tunnel, const tunnel::Event& event) {
      const uint16_t port = tunnel->destination(event.stream).port;
      if (port == kPage && event.kind == tunnel::Event::Kind::kOpened) {
        tunnel->write(event.stream, Bytes(300'000));
      }
      while (const size_t part = tunnel->peek(event.stream).size()) {
        tunnel->consume(event.stream, part);
        arrived_[port] += part;
      }
    };
  }

  StreamId open(uint16_t port) {
    const StreamId id = client_.open({"blocked.example", port}, world_.now());
    world_.run(10s, [&] { return client_.writable(id) > 0 || client_.ending(id); });
    return id;
  }

  void send(StreamId id, size_t each_second, int seconds) {
    for (int second = 0; second < seconds; ++second) {
      ASSERT_FALSE(client_.ending(id)) << second;
      client_.write(id, Bytes(each_second), world_.now());
      world_.run(1s);
    }
  }

  bool arrives(uint16_t port, size_t bytes) {
    return world_.run(10s, [&] { return arrived_[port] == bytes; });
  }

  static constexpr uint16_t kPage = 1;
  static constexpr uint16_t kUpload = 2;
  static constexpr uint16_t kOther = 3;
  Client& client_ = world_.client();
  std::map<uint16_t, size_t> arrived_;
};

TEST_F(OnlyUploadsAreAsked, TheClientsOwnFetchesAreNoShortage) {
  const StreamId upload = open(kUpload);
  world_.tell_client(tunnel::MessageType::kProfile, Bytes(300'000));
  send(upload, 50'000, 30);
  EXPECT_TRUE(arrives(kUpload, 1'500'000));
  EXPECT_THAT(world_.statuses, testing::Each(Status::kConnected));
}

TEST_F(OnlyUploadsAreAsked, APageThatCannotLoadTakesNoOtherStreamWithIt) {
  const StreamId upload = open(kUpload);
  const StreamId chat = open(kOther);
  const StreamId page = open(kPage);
  send(upload, 10'000, 30);
  ASSERT_EQ(status(), Status::kNoRoom);
  while (const size_t part = client_.peek(page).size()) {
    client_.consume(page, part);
  }
  ASSERT_EQ(client_.ending(page), std::nullopt);
  client_.close(page, Ending::kReset, world_.now());

  send(upload, 10'000, 5);
  EXPECT_TRUE(arrives(kUpload, 350'000));
  send(open(kUpload), 50'000, 1);
  EXPECT_TRUE(arrives(kUpload, 400'000));
  world_.run(50s);
  send(chat, 100, 1);
  EXPECT_TRUE(arrives(kOther, 100));
  open(kOther);
  world_.run(6s);
  EXPECT_EQ(client_.ending(open(kPage)), Ending::kTunnelLost);
}

TEST(ScarceRoom, ATrickleIsCalledLittleRoomAndStillCarriesAPage) {
  World world({site({.download = 100, .calls = 1, .pushes = 20, .pause = {2'000'000, 4'000'000}}),
               uploads()});
  world.up.bits_per_second = 500e3;
  const Instant began = world.now();
  EXPECT_EQ(fetch(world, 1, 0s, 500, 400'000).whole, 1);
  EXPECT_GT(world.now() - began, kLongestStall) << "or it was never at risk";
  EXPECT_EQ(world.client().status(), Status::kLittleRoom);
}

TEST(ScarceRoom, AClientThatCannotSendWhatItsProgramsWriteSaysSoAndServesWhatItCan) {
  World world({site({.download = 2'000'000, .calls = 2, .has_cookie = false})});
  const Fetched pages = fetch(world, 30, 1s, 2000, 20'000);
  ASSERT_GT(pages.whole, 0);
  ASSERT_GT(pages.failed, 0);
  EXPECT_EQ(world.client().status(), Status::kLittleRoom);
  EXPECT_EQ(fetch(world, 1, 0s, 500, 20'000).whole, 1);
}

TEST(ScarceRoom, AThrottledLinkCarriesStreamsAndIsFastAgainAfterwards) {
  World world(sites());
  world.run(20s);
  const Link fast = world.down;
  world.up = world.down = {.bits_per_second = 128e3, .queue = 1s};
  EXPECT_EQ(fetch(world, 3, 0s, 500, 200'000).whole, 3);

  world.up = world.down = fast;
  world.run(1min);
  const Instant began = world.now();
  EXPECT_EQ(fetch(world, 3, 0s, 500, 1'000'000).whole, 3);
  EXPECT_LT(world.now() - began, 10s);
}

TEST(ScarceRoom, ACensorWhoFreezesFlowsIsNoSlowLink) {
  for (uint64_t user = 0; user < 3; ++user) {
    World world({sites()[kFiles], sites()[kCalls]}, user);
    std::ranges::for_each(world.sites, [](Site& each) { each.round_trip = 200ms; });
    ASSERT_EQ(fetch(world, 6, 0s, 500, 50'000).whole, 6);
    world.run(5s);
    std::ranges::for_each(world.sites, [](Site& each) { each.freeze_after = 15'000; });
    const Instant began = world.now();
    EXPECT_EQ(fetch(world, 6, 0s, 500, 50'000).whole, 6);
    EXPECT_LT(world.now() - began, 15s) << user;
  }
}

TEST(ScarceRoom, FrozenFlowsWhoseSynsMetAQueueAreNoFullLink) {
  Duration taken{};
  for (uint64_t user = 0; user < 3; ++user) {
    World world({sites()[kFiles], sites()[kCalls]}, user);
    ASSERT_EQ(fetch(world, 6, 0s, 500, 50'000).whole, 6);
    world.run(5s);
    for (Site& each : world.sites) {
      each.freeze_after = 15'000;
      each.round_trip = 200ms;
    }
    const Instant began = world.now();
    EXPECT_EQ(fetch(world, 6, 0s, 500, 50'000).whole, 6);
    taken += world.now() - began;
  }
  EXPECT_LT(taken / 3 / 1ms, 6500);
}

TEST(ScarceRoom, AnOutageIsNoShortage) {
  for (const Duration span : {10s, 35s}) {
    World world(sites());
    world.down.bits_per_second = 2e6;
    world.agenda.at(world.now() + 2s, [&] { world.lose_network(span, false); });
    EXPECT_EQ(fetch(world, 1, 0s, 500, 900'000).whole, 1);
    EXPECT_THAT(world.statuses,
                testing::Each(testing::AnyOf(Status::kConnected, Status::kNoNetwork)));
  }
}

// No clause of the fault model lets a stream be lost while its relay and its client live.
TEST(ScarceRoom, AStreamThatWasAcceptedIsNotCut) {
  World world({uploads()});
  world.up.bits_per_second = 2e6;
  const Fetched page = fetch(world, 1, 0s, 500, 300'000, true);
  EXPECT_EQ(page.failed, 0);
  EXPECT_THAT(world.statuses, testing::Contains(Status::kNoRoom));
  KNOWN_BUG(1521, { EXPECT_EQ(page.whole, 1); });
}

TEST(ScarceRoom, ASmallOneArrivesWhole) {
  World world({uploads()});
  world.up.bits_per_second = 2e6;
  EXPECT_EQ(fetch(world, 1, 0s, 500, 30'000, true).whole, 1);
}

TEST(ScarceRoom, SoDoesOneThatIsHeldNearItsEnd) {
  World world({uploads()});
  world.up.bits_per_second = 2e6;
  EXPECT_EQ(fetch(world, 1, 0s, 500, 75'000, true).whole, 1);
  EXPECT_THAT(world.statuses, testing::Contains(Status::kNoRoom));
}

TEST_F(OnlyUploadsWork, AHeldStreamCostsLittleAndGoesOnOnceThereIsRoom) {
  route_downloads(Route::kUntapped);
  size_t visits = 0;
  world_.agenda.at(world_.now() + 35s, [&] { visits = world_.sites[0].flows; });
  const Instant mended = world_.now() + 35s + 5min;
  world_.agenda.at(mended, [&] {
    EXPECT_EQ(status(), Status::kNoRoom);
    EXPECT_LE(world_.sites[0].flows - visits, 5min / kLongestDeafness + 1);
    route_downloads(Route::kTapped);
  });
  EXPECT_EQ(fetch(world_, 1, 0s, 500, 300'000, true).whole, 1);
  EXPECT_LT(world_.now() - mended, 40s);
}

class ManyHeldStreams : public OnlyUploadsWork, public testing::WithParamInterface<size_t> {};

TEST_P(ManyHeldStreams, NoneIsSilentForAMinute) {
  Client& client = world_.client();
  std::vector<std::pair<std::shared_ptr<tunnel::Tunnel>, tunnel::StreamId>> far_ends;
  world_.destination = [&](const auto& tunnel, const tunnel::Event& event) {
    far_ends.emplace_back(tunnel, event.stream);
  };
  std::map<StreamId, Instant> last_byte;
  Duration longest{};
  world_.application = [&](const Event& event) {
    ASSERT_FALSE(client.ending(event.stream));
    Instant& last = last_byte.try_emplace(event.stream, world_.now()).first->second;
    while (const size_t part = client.peek(event.stream).size()) {
      client.consume(event.stream, part);
      longest = std::max(longest, world_.now() - std::exchange(last, world_.now()));
    }
  };
  for (size_t index = 0; index < GetParam(); ++index) {
    client.open({"blocked.example", 443}, world_.now());
  }
  ASSERT_TRUE(world_.run(20s, [&] { return last_byte.size() == GetParam(); }));
  route_downloads(Route::kUntapped);
  world_.run(3s);
  for (const auto& [tunnel, id] : far_ends) {
    tunnel->write(id, Bytes(200'000));
  }
  world_.run(3min);
  const size_t visits = world_.sites[0].flows;
  world_.run(3min);
  ASSERT_EQ(status(), Status::kNoRoom);
  for (const auto& [id, last] : last_byte) {
    longest = std::max(longest, world_.now() - last);
  }
  EXPECT_LT(longest / 1s, 60);
  EXPECT_LE(world_.sites[0].flows - visits, std::max<size_t>(19, GetParam() / 5));
}

INSTANTIATE_TEST_SUITE_P(UpToTheLimit, ManyHeldStreams, testing::Values(60, 512));

TEST(ScarceRoom, AnUploadIsHeldWhileNoDecoyHasRoomForIt) {
  World world({site({.host = "feed.example",
                     .download = 3000,
                     .calls = 1,
                     .pushes = 60,
                     .has_cookie = false}),
               sites()[kCalls]});
  ASSERT_EQ(fetch(world, 1, 0s, 100, 100).whole, 1);
  world.up.bits_per_second = 1e6;
  world.agenda.at(world.now() + 2s, [&] { world.sites[1].route = Route::kUntapped; });
  world.agenda.at(world.now() + 4min, [&] { world.sites[1].route = Route::kTapped; });
  EXPECT_EQ(fetch(world, 1, 0s, 3'000'000, 100, true).whole, 1);
  EXPECT_THAT(world.statuses, testing::Contains(Status::kNoRoom));
}

TEST_F(ClientTest, AnOutageWithBytesWaitingRefusesNoNewStream) {
  const StreamId upload = open();
  world_.lose_network(35s, false);
  client_.write(upload, Bytes(100'000), world_.now());
  world_.run(12s);
  const StreamId id = client_.open({"blocked.example", 443}, world_.now());
  world_.run(44s, [&] { return programs_[id].ready || programs_[id].ending; });
  EXPECT_TRUE(programs_[id].ready);
}

}  // namespace
}  // namespace refract::client
