// Networks and decoys that do not lead to a station.

#include "client/echo_client.hpp"
#include "known_bug.hpp"

namespace refract::client {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

TEST(Client, TriesItsOnlyDecoyWithRoomUpwardAgainOnceItsFlowsAreNoLongerCut) {
  World world(
      {site({.host = "files.example", .download = 20'000, .calls = 1, .has_cookie = false}),
       site({.host = "calls.example", .download = 300'000, .calls = 8, .has_cookie = false})});
  size_t arrived = 0;
  world.destination = [&](const auto& tunnel, const tunnel::Event& event) {
    arrived += tunnel->peek(event.stream).size();
    tunnel->consume(event.stream, tunnel->peek(event.stream).size());
  };
  world.sites[1].freeze_after = 2500;
  world.application = [&](const Event& event) {
    if (event.kind == Event::Kind::kReady) {
      world.client().write(event.stream, Bytes(6000), world.now());
    }
  };
  world.client().open({"blocked.example", 443}, world.now());
  world.run(15s);
  ASSERT_LT(arrived, 6000);
  EXPECT_LT(world.sites[0].flows, 100) << "they have no room for it";
  world.sites[1].freeze_after = UINT64_MAX;
  EXPECT_TRUE(world.run(20s, [&] { return arrived == 6000; }));
}

TEST(Client, TriesRestingDecoysWhenThoseThatWorkHaveNoRoomUpward) {
  World world({site({.host = "files.example", .download = 2000, .calls = 1, .has_cookie = false}),
               site({.host = "calls.example", .upload = 8000, .download = 3000, .calls = 20})});
  bool arrived = false;
  world.destination = [&](const auto&, const tunnel::Event&) { arrived = true; };
  world.sites[0].round_trip = 600ms;
  world.sites[1].route = Route::kUntapped;
  world.client().open({"blocked.example", 443}, world.now());
  world.run(25s);
  ASSERT_FALSE(arrived);
  world.sites[1].route = Route::kTapped;
  EXPECT_TRUE(world.run(15s, [&] { return arrived; }));
}

TEST_F(ClientTest, WithNoStationItIsAPlainVisitor) {
  route_all(Route::kUntapped);
  const StreamId id = open();
  EXPECT_FALSE(programs_[id].ready);
  EXPECT_EQ(programs_[id].ending, Ending::kTunnelLost);
  EXPECT_EQ(client_.status(), Status::kNoStation);
  EXPECT_THAT(world_.outcomes, Contains(Outcome::kFallback));
  EXPECT_THAT(world_.sites[kFiles].heard, HasSubstr("GET /call HTTP/1.1\r\n"));
  EXPECT_THAT(world_.sites[kFiles].heard, Not(HasSubstr("blocked.example")));
  EXPECT_LT(flows(), 20) << "a retry storm";
}

TEST_F(ClientTest, OnceAFullStationLetsItInItUsesEveryDecoy) {
  route_all(Route::kUntapped);
  for (int tries = 0; tries < 4; ++tries) {
    open();
  }
  world_.sites[kPushes].route = Route::kTapped;
  for (int tries = 0; tries < 4 && client_.status() != Status::kConnected; ++tries) {
    client_.open({"blocked.example", 443}, world_.now());
    world_.run(10s, [&] { return client_.status() == Status::kConnected; });
  }
  route_all(Route::kTapped);
  const size_t flows_before = world_.sites[kFiles].flows;
  EXPECT_TRUE(echoes(open(), std::string(100'000, 'x'), 10s));
  EXPECT_GT(world_.sites[kFiles].flows, flows_before);
}

TEST_F(ClientTest, AStationThatHasAnsweredAndNowRefusesIsCalledBusy) {
  const StreamId id = open();
  ASSERT_TRUE(echoes(id, "before"));
  for (const double refused : {0.8, 1.0}) {
    std::ranges::for_each(world_.sites, [&](Site& each) { each.refused = refused; });
    echoes(id, std::string(1'000'000, 'x'), 20s);
  }
  EXPECT_THAT(world_.statuses, Not(Contains(Status::kNoStation)));
  EXPECT_EQ(client_.status(), Status::kStationBusy);

  client_.handle_network_change(world_.now());
  EXPECT_TRUE(world_.run(10s, [&] { return client_.status() == Status::kNoStation; }));
}

TEST_F(ClientTest, RecoversWhenTheNetworkComesBack) {
  route_all(Route::kBlocked);
  open();
  EXPECT_EQ(client_.status(), Status::kNoNetwork);
  route_all(Route::kTapped);
  EXPECT_TRUE(echoes(open(), "hello"));
  EXPECT_EQ(client_.status(), Status::kConnected);
}

TEST_F(ClientTest, FindsTheFamilyThatMeetsAStationForEachDecoy) {
  world_.sites[kFiles].ipv6 = Site::Ipv6::kSilent;
  world_.sites[kCalls].ipv6 = Site::Ipv6::kUntapped;
  world_.sites[kPushes].ipv6 = Site::Ipv6::kTapped;
  world_.sites[kPushes].route = Route::kUntapped;
  EXPECT_TRUE(echoes(open(), std::string(500'000, 'x'), 200s));
  world_.run(120s);
  EXPECT_LE(world_.sites[kFiles].ipv6_dials, 1);
  EXPECT_LE(world_.sites[kCalls].ipv6_dials, 1);
  EXPECT_GT(world_.sites[kPushes].ipv6_dials, 3);
  EXPECT_LE(world_.sites[kPushes].flows - world_.sites[kPushes].ipv6_dials, 1);
}

TEST(Client, WithOneDecoyABadIpv6RouteCostsUnderASecond) {
  const auto time_to_connect = [](Site::Ipv6 ipv6) {
    World world({site({})});
    world.sites[0].ipv6 = ipv6;
    const Instant start = world.now();
    EXPECT_TRUE(world.run(9s, [&] { return world.client().status() == Status::kConnected; }));
    const Duration taken = world.now() - start;
    EXPECT_TRUE(world.run(9s, [&] { return world.client().flow_count() == 0; }));
    return taken;
  };
  const Duration control = time_to_connect(Site::Ipv6::kNone);
  EXPECT_LT(time_to_connect(Site::Ipv6::kSilent), control + 1s);
  EXPECT_LT(time_to_connect(Site::Ipv6::kUntapped), control + 1s);
}

TEST_F(ClientTest, NamesANetworkThatDropsEverySynBeforeAProgramIsRefused) {
  route_all(Route::kSilent);
  EXPECT_TRUE(world_.run(9s, [&] { return client_.status() == Status::kNoNetwork; }));
  route_all(Route::kTapped);
  EXPECT_TRUE(echoes(open(), "hello"));
}

TEST_F(ClientTest, NamesHandshakesThatAreLeftUnansweredWithinSeconds) {
  route_all(Route::kStalled);
  EXPECT_TRUE(world_.run(7s, [&] { return client_.status() == Status::kHandshakesFail; }));
}

TEST(Client, ConnectsThoughEveryHandshakeIsOverdue) {
  World world({site({})});
  world.sites[0].round_trip = 3s;
  EXPECT_TRUE(world.run(15s, [&] { return world.client().status() == Status::kConnected; }));
}

TEST(Client, AStreamWaitsForHandshakesThatAreSlowButGetOn) {
  World world(sites());
  std::ranges::for_each(world.sites, [](Site& each) { each.round_trip = 5s; });
  world.destination = [](const auto&, const tunnel::Event&) {};
  const StreamId id = world.client().open({"blocked.example", 443}, world.now());
  EXPECT_TRUE(world.run(kLongestStall, [&] { return world.client().writable(id) > 0; }));
}

TEST(Client, AVeryLongRoundTripIsNotCalledNoNetwork) {
  World world(sites());
  std::ranges::for_each(world.sites, [](Site& each) { each.round_trip = 11s; });
  world.client().open({"blocked.example", 443}, world.now());
  // By then the first decoys have answered.
  world.run(15s);
  EXPECT_EQ(world.client().status(), Status::kConnecting);
  EXPECT_FALSE(world.run(1min, [&] { return world.client().status() == Status::kNoNetwork; }));
}

TEST(Client, LateConnectionsThatLeadNowhereAreStillNamed) {
  World world(sites());
  for (Site& each : world.sites) {
    each.round_trip = 4s;
    each.route = Route::kStalled;
  }
  world.client().open({"blocked.example", 443}, world.now());
  EXPECT_TRUE(world.run(1min, [&] { return world.client().status() == Status::kHandshakesFail; }));
}

TEST_F(ClientTest, HandshakesTooSlowForAStationAreNotCalledNoStation) {
  for (Site& each : world_.sites) {
    each.handshake_delay = 12s;
    each.refused = 1;
  }
  for (int tries = 0; tries < 4; ++tries) {
    client_.open({"blocked.example", 443}, world_.now());
    world_.run(10s);
  }
  EXPECT_THAT(world_.statuses, Not(Contains(Status::kNoStation)));
  EXPECT_EQ(client_.status(), Status::kSlowNetwork);
}

TEST_F(ClientTest, NamesHandshakesThatAreCut) {
  route_all(Route::kClosing);
  open();
  EXPECT_EQ(client_.status(), Status::kHandshakesFail);
}

TEST_F(ClientTest, NamesAWrongClock) {
  world_.clock_error = -24h * 30;
  open();
  EXPECT_EQ(client_.status(), Status::kClockWrong);
}

TEST_F(ClientTest, LearnsWhichDecoysWork) {
  world_.sites[kFiles].route = Route::kUntapped;
  EXPECT_TRUE(echoes(open(), std::string(500'000, 'x'), 200s));
  EXPECT_LE(world_.sites[kFiles].flows, 8);
}

TEST_F(ClientTest, StreamsOutliveFlowsThatACensorFreezes) {
  for (Site& each : world_.sites) {
    each.freeze_after = 16'000;
  }
  std::string text;
  for (int number = 0; text.size() < 150'000; ++number) {
    text += std::to_string(number);
  }
  EXPECT_TRUE(echoes(open(), text, 200s));
  EXPECT_EQ(delivered_, text);
}

TEST(Client, ListensOnNoFlowThatItsRelayHasTakenOutOfTheTunnel) {
  World world({site({.host = "calls.example", .upload = 8000, .download = 3000, .calls = 20}),
               site({.host = "pushes.example", .download = 100, .calls = 1, .pushes = 1000})});
  std::function<void()> push;
  world.destination = [&](const auto& tunnel, const tunnel::Event& event) {
    push = [tunnel, id = event.stream] { tunnel->write(id, as_bytes("news")); };
  };
  std::string heard;
  world.application = [&](const Event& event) {
    if (const ByteView bytes = world.client().peek(event.stream); !bytes.empty()) {
      heard += as_text(bytes);
      world.client().consume(event.stream, bytes.size());
    }
  };
  world.client().open({"blocked.example", 443}, world.now());
  world.run(60s);
  ASSERT_TRUE(push);
  world.drop_flows_from_tunnels();
  push();
  world.run(3s);
  EXPECT_EQ(heard, "news");
}

bool sends_behind_a_freeze(bool has_cookie) {
  World world({site({.download = 1'500'000, .has_cookie = has_cookie})});
  world.sites[0].freeze_after = 20'000;
  size_t arrived = 0;
  world.destination = [&](const auto& tunnel, const tunnel::Event& event) {
    arrived += tunnel->peek(event.stream).size();
    tunnel->consume(event.stream, tunnel->peek(event.stream).size());
  };
  world.application = [&](const Event& event) {
    if (event.kind == Event::Kind::kReady) {
      world.client().write(event.stream, Bytes(2000), world.now());
    }
  };
  world.client().open({"blocked.example", 443}, world.now());
  return world.run(1min, [&] { return arrived == 2000; });
}

TEST(Client, StreamsOutliveAFreezeByTheCookiesOfADecoyOfLargeFiles) {
  EXPECT_TRUE(sends_behind_a_freeze(true));
}

TEST(Client, StreamsOutliveAFreezeThoughThatDecoySetsNoCookie) {
  KNOWN_BUG(301, { EXPECT_TRUE(sends_behind_a_freeze(false)); });
}

TEST(Client, CountsOnNoFrozenFlowThoughItsCallsGoOnByTheClock) {
  World world({site({.upload = 500, .download = 6000, .calls = 300, .overlapping = true})});
  world.sites[0].freeze_after = 12'000;
  world.destination = [](const auto& tunnel, const tunnel::Event& event) {
    if (event.kind == tunnel::Event::Kind::kOpened) {
      tunnel->write(event.stream, Bytes(150'000));
    }
  };
  size_t arrived = 0;
  world.application = [&](const Event& event) {
    while (const size_t size = world.client().peek(event.stream).size()) {
      world.client().consume(event.stream, size);
      arrived += size;
    }
  };
  world.client().open({"blocked.example", 443}, world.now());
  EXPECT_TRUE(world.run(20s, [&] { return arrived == 150'000; }));
}

TEST_F(ClientTest, OpensNoMoreConnectionsToAStalledDecoyThanABrowser) {
  const StreamId id = open();
  ASSERT_TRUE(echoes(id, std::string(300'000, 'x'), 60s));
  const size_t before = world_.sites[kCalls].flows;
  world_.sites[kCalls].route = Route::kStalled;
  client_.write(id, Bytes(2'000'000), world_.now());
  world_.run(25s);
  EXPECT_LE(world_.sites[kCalls].flows - before, 6);
}

TEST_F(ClientTest, BacksOffFromDecoysWhoseHandshakesFail) {
  for (const Route route : {Route::kClosing, Route::kBlocked}) {
    route_all(Route::kTapped);
    const StreamId id = open();
    ASSERT_TRUE(echoes(id, std::string(300'000, 'x'), 60s));
    const size_t before = world_.dialled;
    const size_t tunnels = world_.tunnels();
    world_.sites[kCalls].route = world_.sites[kFiles].route = route;
    client_.write(id, Bytes(2'000'000), world_.now());
    const size_t pushes = world_.sites[kPushes].flows;
    world_.run(30s);
    EXPECT_LE(world_.dialled - before - (world_.sites[kPushes].flows - pushes), 30);
    EXPECT_EQ(world_.tunnels(), tunnels) << "the relay is not to blame";
    client_.close(id, Ending::kReset, world_.now());
  }
}

TEST(Client, OneDecoyThatIsSeldomTakenOverDoesNotSlowTheOthers) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    World world({site({.host = "near.example", .upload = 2000, .download = 12'000, .calls = 4}),
                 site({.host = "far.example", .upload = 9000, .download = 9000})},
                seed);
    size_t arrived = 0;
    world.destination = [](const auto& tunnel, const tunnel::Event& event) {
      if (event.kind == tunnel::Event::Kind::kOpened) {
        tunnel->write(event.stream, Bytes(2'000'000));
      }
    };
    world.application = [&](const Event& event) {
      while (const size_t size = world.client().peek(event.stream).size()) {
        arrived += size;
        world.client().consume(event.stream, size);
      }
    };
    world.client().open({"blocked.example", 443}, world.now());
    ASSERT_TRUE(world.run(5s, [&] { return arrived > 0; }));
    world.sites[0].refused = 0.7;
    EXPECT_TRUE(world.run(60s, [&] { return arrived == 2'000'000; })) << arrived;
  }
}

TEST(Client, ATrialOfADecoyDoesNotSlowAnUpload) {
  const auto uploaded = [](Route route) {
    World world({site({.host = "calls.example", .upload = 600, .download = 3000, .calls = 6}),
                 site({.host = "uploads.example", .upload = 400'000, .download = 100})});
    world.sites[1].route = route;
    world.sites[1].round_trip = 400ms;
    size_t arrived = 0;
    world.destination = [&](const auto& tunnel, const tunnel::Event& event) {
      while (const size_t size = tunnel->peek(event.stream).size()) {
        arrived += size;
        tunnel->consume(event.stream, size);
      }
    };
    const StreamId upload = world.client().open({"blocked.example", 443}, world.now());
    world.run(10s, [&] { return world.client().writable(upload) > 0; });
    world.client().write(upload, Bytes(200'000), world.now());
    world.run(2s);
    return arrived;
  };
  EXPECT_GT(uploaded(Route::kUntapped), uploaded(Route::kSilent) * 9 / 10);
}

TEST(Client, AnUnansweredSynDoesNotKeepLaterFlowsFromItsAddress) {
  World world({site({.upload = 8000, .download = 3000, .calls = 20})});
  world.destination = [](const auto&, const tunnel::Event&) {};
  world.run(30s);
  world.sites[0].route = Route::kSilent;
  world.client().open({"blocked.example", 443}, world.now());
  ASSERT_TRUE(world.run(1s, [&, before = world.dialled] { return world.dialled > before; }));
  world.sites[0].route = Route::kBlocked;
  world.run(2s);
  world.sites[0].route = Route::kTapped;
  const size_t before = world.sites[0].flows;
  EXPECT_TRUE(world.run(8s, [&] { return world.sites[0].flows > before; }));
}

struct AnyUser : ClientTest, testing::WithParamInterface<uint64_t> {
  AnyUser() : ClientTest({}, sites(), GetParam()) {}

  size_t flows_while_busy(StreamId id, double refused) {
    for (Site& each : world_.sites) {
      each.refused = refused;
    }
    const size_t before = flows();
    for (int second = 0; second < 20; ++second) {
      client_.write(id, Bytes(400'000), world_.now());
      world_.run(1s);
    }
    return flows() - before;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, AnyUser, testing::Range<uint64_t>(1, 13));

TEST_P(AnyUser, ACrowdedRelaysRefusalsMakeItStartFewerFlowsAndNotMore) {
  const StreamId id = open();
  ASSERT_TRUE(echoes(id, std::string(300'000, 'x'), 60s));
  const size_t usual = flows_while_busy(id, 0);
  world_.tell_client(tunnel::MessageType::kSeat, tunnel::Seat{tunnel::Seat::Size::kTurn}.store());
  EXPECT_LE(flows_while_busy(id, 0.3), usual);
  EXPECT_LE(flows_while_busy(id, 0.6), usual / 3);
  const size_t at_first = flows_while_busy(id, 0.8);
  EXPECT_LE(at_first + flows_while_busy(id, 0.8), 2 * 25);
  world_.tell_client(tunnel::MessageType::kSeat, tunnel::Seat{}.store());
  flows_while_busy(id, 0);
  EXPECT_GT(flows_while_busy(id, 0), usual / 2) << "and it recovers";
  EXPECT_EQ(programs_[id].ending, std::nullopt);
}

TEST_P(AnyUser, ItMakesUpForAFewPlainFlowsAndBacksOffFromMany) {
  const StreamId id = open();
  ASSERT_TRUE(echoes(id, std::string(300'000, 'x'), 60s));
  const size_t usual = flows_while_busy(id, 0);
  EXPECT_LE(flows_while_busy(id, 0.3), usual * 3 / 2);
  EXPECT_LE(flows_while_busy(id, 0.6), usual * 3 / 2);
  EXPECT_LE(flows_while_busy(id, 0.8), usual / 2);
  // A lucky run of takeovers lifts the pause for a moment, so one span alone says little.
  EXPECT_LE(flows_while_busy(id, 0.8) + flows_while_busy(id, 0.8), 2 * (usual / 6));
  flows_while_busy(id, 0);
  EXPECT_GT(flows_while_busy(id, 0), usual / 2) << "and it recovers";
  EXPECT_EQ(programs_[id].ending, std::nullopt);
}

TEST_F(ClientTest, StreamsFailWhenNoFlowEvenConnects) {
  const StreamId id = open();
  ASSERT_TRUE(echoes(id, "before"));
  route_all(Route::kBlocked);
  world_.run(60s, [&] { return client_.flow_count() == 0; });
  EXPECT_TRUE(
      world_.run(kHorizon + 6s, [&] { return programs_[id].ending == Ending::kTunnelLost; }));
}

TEST_F(ClientTest, ANewUserIsToldOfAFullStation) {
  world_.fleet_is_full = true;
  ASSERT_EQ(programs_[open()].ending, Ending::kTunnelLost);
  KNOWN_BUG(1528, { EXPECT_EQ(client_.status(), Status::kStationBusy); });
}

// The bundle has the addresses that its decoys have left.
TEST_F(ClientTest, AUserFindsDecoysThatHaveAllMoved) {
  std::vector<config::Bundle::Decoy>& decoys = world_.bundle.decoys;
  decoys[kCalls].addresses = decoys[kFiles].addresses;
  decoys = {decoys[kCalls]};
  world_.sites[kFiles].route = Route::kBlocked;
  world_.restart_client();
  const StreamId id = open();
  KNOWN_BUG(1522, { EXPECT_TRUE(programs_[id].ready); });
}

}  // namespace
}  // namespace refract::client
