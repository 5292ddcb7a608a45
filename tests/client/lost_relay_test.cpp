// A relay that dies, pauses or drains.

#include "client/echo_client.hpp"
#include "known_bug.hpp"
#include "wire/absence.hpp"

namespace refract::client {
namespace {

TEST_F(ClientTest, ADeadRelaysStreamsFailAndNewOnesWork) {
  const StreamId old = open();
  ASSERT_TRUE(echoes(old, "before"));
  world_.kill_relay();
  const Instant deadline = world_.now() + 5s;
  const StreamId fresh = open();
  EXPECT_TRUE(echoes(fresh, "after", 3s));
  EXPECT_TRUE(
      world_.run(deadline - world_.now(), [&] { return programs_[old].ending.has_value(); }));
  EXPECT_EQ(programs_[old].ending, Ending::kTunnelLost);
  EXPECT_TRUE(echoes(open(), "again"));
}

TEST_F(ClientTest, StreamsOutliveARelayThatIsOutOfReachWhileAnotherIsHeard) {
  const StreamId id = open();
  ASSERT_TRUE(echoes(id, "before"));
  world_.pause_relay(kLongestAbsence);
  world_.run(1s);
  ASSERT_TRUE(echoes(open(), "elsewhere"));
  EXPECT_TRUE(echoes(id, "after", 50s));
}

TEST_F(ClientTest, AfterALossOfPowerNewStreamsWorkAndOldOnesFailSoonAfterTheRestart) {
  for (const Duration off : {4s, 8s, 20s, 31s, 43s, 70s, 300s}) {
    const StreamId id = open();
    ASSERT_TRUE(echoes(id, "before"));
    const Instant restart = world_.now() + off;
    world_.cut_relays_power(off);
    const StreamId fresh = open();
    EXPECT_TRUE(echoes(fresh, "elsewhere", 3s));
    client_.close(fresh, Ending::kReset, world_.now());
    const auto has_failed = [&] { return programs_[id].ending == Ending::kTunnelLost; };
    EXPECT_FALSE(world_.run(restart - world_.now(), has_failed));
    EXPECT_TRUE(world_.run(5s, has_failed)) << off / 1s;
    client_.close(id, Ending::kReset, world_.now());
  }
}

struct HeavyDecoys : ClientTest {
  HeavyDecoys()
      : ClientTest({},
                   {site({.host = "files.example", .download = 1'500'000}),
                    site({.host = "news.example", .download = 700'000}),
                    site({.host = "app.example", .upload = 2000, .download = 3000, .calls = 4})}) {}
};

TEST_F(HeavyDecoys, ASilentRelayIsProbedByLightVisitsOnceAnotherServes) {
  ASSERT_TRUE(echoes(open(), "before"));
  const auto echo = std::exchange(world_.destination, [](const auto& tunnel, const auto& event) {
    while (const size_t size = tunnel->writable(event.stream)) {
      tunnel->write(event.stream, Bytes(size));
    }
  });
  const StreamId download = open();
  ASSERT_TRUE(world_.run(1min, [&] { return programs_[download].heard.size() > 10'000'000; }));
  client_.close(download, Ending::kReset, world_.now());
  world_.run(20s);
  world_.destination = echo;
  world_.cut_relays_power(1min);
  ASSERT_TRUE(echoes(open(), "elsewhere"));
  world_.run(10s);
  const auto heavy_flows = [&] { return world_.sites[0].flows + world_.sites[1].flows; };
  const auto before = heavy_flows();
  world_.run(30s);
  EXPECT_LE(heavy_flows() - before, 4);
}

TEST_F(ClientTest, AnIdleStreamFailsSoonAfterItsRelayIsKilled) {
  const StreamId id = open();
  ASSERT_TRUE(echoes(id, "before"));
  world_.run(60s);
  world_.kill_relay();
  EXPECT_TRUE(world_.run(5s, [&] { return programs_[id].ending == Ending::kTunnelLost; }));
}

// The greeting that tells of the loss begins a tunnel that is not needed. Its proof comes later.
TEST(Client, AStreamFailsSoonAfterItsRelayIsKilledThoughAnotherTunnelIsInUse) {
  for (uint64_t user = 0; user < 3; ++user) {
    World world({site({.upload = 2000, .download = 20'000, .calls = 8, .tickets = 0})}, user);
    world.destination = [](const auto&, const tunnel::Event&) {};
    Client& client = world.client();
    const StreamId id = client.open({"blocked.example", 443}, world.now());
    world.run(20s);
    ASSERT_GT(client.writable(id), 0);
    world.kill_relay();
    client.open({"blocked.example", 443}, world.now());
    EXPECT_TRUE(world.run(5s, [&] { return client.ending(id) == Ending::kTunnelLost; })) << user;
  }
}

TEST_F(ClientTest, AStreamFailsSoonAfterItsRelayIsKilledThoughTheOthersRefuseItsProbes) {
  const StreamId id = open();
  ASSERT_TRUE(echoes(id, "before"));
  world_.kill_relay();
  world_.run(kLongestAbsence);
  for (Site& each : world_.sites) {
    each.refused = 1;
  }
  world_.run(2s);
  KNOWN_BUG(277, { EXPECT_EQ(programs_[id].ending, Ending::kTunnelLost); });
}

TEST_F(ClientTest, AStreamFailsSoonAfterItsRelayIsKilledThoughTheOthersAreFull) {
  const StreamId id = open();
  ASSERT_TRUE(echoes(id, "before"));
  world_.fleet_is_full = true;
  world_.kill_relay();
  EXPECT_TRUE(world_.run(5s, [&] { return programs_[id].ending == Ending::kTunnelLost; }));
}

TEST(Client, AnIdleStreamFailsSoonAfterARestartThoughItsOnlyDecoyServesLargeFiles) {
  int late = 0;
  for (int visits = 1; visits <= 3; ++visits) {
    World world({site({.download = 1'500'000})});
    world.destination = [](const auto&, const tunnel::Event&) {};
    const StreamId id = world.client().open({"blocked.example", 443}, world.now());
    world.run(2min);
    ASSERT_GT(world.client().writable(id), 0);
    for (int visit = 0; visit < visits; ++visit) {
      ASSERT_TRUE(world.run(1min, [&] { return world.client().flow_count() > 0; }));
      ASSERT_TRUE(world.run(1min, [&] { return world.client().flow_count() == 0; }));
    }
    world.kill_relay(1s);
    late += world.run(5s, [&] { return world.client().ending(id).has_value(); }) ? 0 : 1;
  }
  KNOWN_BUG(72, { EXPECT_EQ(late, 0); });
}

TEST(Client, ItsOwnPauseDoesNotShortenAnIdleStreamsWaitInAnOutage) {
  World world({site({.download = 1'500'000})});
  world.destination = [](const auto&, const tunnel::Event&) {};
  const StreamId id = world.client().open({"blocked.example", 443}, world.now());
  world.run(1min);
  const auto has_flow = [&] { return world.client().flow_count() > 0; };
  for (int visits = 0; visits == 0 || world.run(7s, has_flow); ++visits) {
    ASSERT_LT(visits, 10);
    ASSERT_TRUE(world.run(1min, has_flow));
    ASSERT_TRUE(world.run(1min, [&] { return !has_flow(); }));
  }
  world.lose_network(1h, false);
  const auto has_ended = [&] { return world.client().ending(id).has_value(); };
  EXPECT_FALSE(world.run(kHorizon - 1s, has_ended));
  EXPECT_TRUE(world.run(7s, has_ended));
}

TEST(Client, ANewStreamWorksSoonAfterACrashThoughItsOnlyDecoyIsSlowToSpeak) {
  World world({site(
      {.download = 3000, .calls = 12, .pause = {2'000'000, 2'000'000}, .has_cookie = false})});
  world.destination = [](const auto& tunnel, const tunnel::Event& event) {
    tunnel->write(event.stream, tunnel->peek(event.stream));
    tunnel->consume(event.stream, tunnel->peek(event.stream).size());
  };
  Client& client = world.client();
  world.application = [&](const Event& event) {
    if (event.kind == Event::Kind::kReady) {
      client.write(event.stream, as_bytes("?"), world.now());
    }
  };
  const auto seconds_for_a_new_stream = [&] {
    const Instant start = world.now();
    const StreamId id = client.open({"blocked.example", 443}, start);
    EXPECT_TRUE(world.run(40s, [&] { return !client.peek(id).empty(); }));
    return std::chrono::duration<double>(world.now() - start).count();
  };
  seconds_for_a_new_stream();
  world.kill_relay();
  const double seconds = seconds_for_a_new_stream();
  KNOWN_BUG(119, { EXPECT_LE(seconds, 2); });
}

TEST_F(ClientTest, AStreamThatHasLeftItsTunnelWaitsForAnotherAsLongAsItWouldHaveThere) {
  ASSERT_TRUE(echoes(open(), "before"));
  world_.connects_at_once = false;
  world_.fleet_is_full = true;
  // A control message that is too long breaks the tunnel.
  const auto echo = std::exchange(world_.destination, [](const auto& tunnel, const tunnel::Event&) {
    tunnel->write(tunnel::kControlStream, Bytes(4, 0xff));
  });
  const StreamId id = client_.open({"blocked.example", 443}, world_.now());
  world_.run(25s);
  world_.destination = echo;
  ASSERT_TRUE(programs_[1].ending);
  EXPECT_EQ(programs_[id].ending, std::nullopt);
  world_.fleet_is_full = false;
  world_.connects_at_once = true;
  EXPECT_TRUE(world_.run(12s, [&] { return programs_[id].ready; }));
}

TEST_F(ClientTest, StreamsFailAsSoonAsARestartedRelayHasForgottenThem) {
  const StreamId old = open();
  ASSERT_TRUE(echoes(old, "before"));
  world_.kill_relay(1s);
  EXPECT_TRUE(world_.run(4s, [&] { return programs_[old].ending == Ending::kTunnelLost; }));
}

TEST_F(ClientTest, ABusyUserHasAnotherTunnelBeforeItAsks) {
  ASSERT_TRUE(echoes(open(), "before"));
  world_.kill_relay();
  EXPECT_TRUE(world_.run(2s, [&] { return world_.tunnels() == 1; }));
}

TEST_F(ClientTest, StreamsOutlivePausesOfTheirRelay) {
  const StreamId id = open();
  for (char round = 'a'; round < 'f'; ++round) {
    world_.agenda.at(world_.now() + 300ms, [&] { world_.pause_relay(1s); });
    ASSERT_TRUE(echoes(id, std::string(100'000, round), 40s));
  }
  EXPECT_EQ(delivered_, programs_[id].heard);
}

TEST_F(ClientTest, AnIdleUserKeepsItsPlaceInAFullFleetWhenItsRelayPauses) {
  const StreamId old = open();
  ASSERT_TRUE(echoes(old, "before"));
  client_.finish(old, world_.now());
  ASSERT_TRUE(world_.run(5s, [&] { return programs_[old].ending.has_value(); }));
  client_.close(old, Ending::kFinished, world_.now());
  world_.run(2s);
  ASSERT_GT(client_.flow_count(), 0);
  world_.fleet_is_full = true;
  world_.pause_relay(1s);
  world_.run(60s);
  const StreamId id = open();
  ASSERT_TRUE(programs_[id].ready);
  EXPECT_TRUE(echoes(id, "after"));
}

TEST_F(ClientTest, StreamsOutliveTapsThatTakeNothingOverForAWhile) {
  const StreamId id = open();
  ASSERT_TRUE(echoes(id, "before"));
  world_.run(30s);
  route_all(Route::kBlocked);
  world_.run(30s, [&] { return client_.flow_count() == 0; });
  route_all(Route::kUntapped);
  EXPECT_FALSE(echoes(id, std::string(100'000, 'x'), 30s));
  route_all(Route::kTapped);
  EXPECT_TRUE(world_.run(120s, [&] { return programs_[id].heard.size() == 100'006; }));
  EXPECT_EQ(programs_[id].ending, std::nullopt);
}

TEST_F(ClientTest, ANewStreamWaitsAsLongAsOldOnesForARelayThatRefusesFlows) {
  ASSERT_TRUE(echoes(open(), "before"));
  world_.fleet_is_full = true;
  world_.pause_relay(1s);
  route_all(Route::kUntapped);
  world_.run(5s);
  const StreamId id = client_.open({"blocked.example", 443}, world_.now());
  world_.run(20s);
  route_all(Route::kTapped);
  world_.run(20s, [&] { return programs_[id].ready; });
  ASSERT_EQ(programs_[id].ending, std::nullopt);
  EXPECT_TRUE(echoes(id, "after"));
}

// At `max_flows` a relay takes whichever flow comes first after another has ended.
TEST(Client, NoStreamIsLostWhileItsCrowdedRelayServesTheSameUsersNewOnes) {
  int lost = 0;
  for (uint64_t user = 0; user < 30 && lost == 0; ++user) {
    World world(sites(), user);
    Client& client = world.client();
    world.destination = [](const auto&, const tunnel::Event&) {};
    const StreamId old = client.open({"chat.example", 443}, world.now());
    world.run(20s);
    ASSERT_GT(client.writable(old), 0);
    for (Site& each : world.sites) {
      each.refused = 0.95;
    }
    const auto is_lost = [&] { return client.ending(old) == Ending::kTunnelLost; };
    for (int page = 0; page < 12 && !world.run(10s, is_lost); ++page) {
      client.open({"blocked.example", 443}, world.now());
    }
    lost += is_lost() ? 1 : 0;
  }
  EXPECT_EQ(lost, 0);
}

// As on a busy machine: the relay stalls and takes no new tunnels, and decoys win some races.
TEST(Client, NoStreamIsLostToStallsOfItsRelay) {
  for (uint64_t seed = 1; seed <= 2; ++seed) {
    World world(sites(), seed);
    crypto::Random random(seed);
    Client& client = world.client();
    world.destination = [](const auto& tunnel, const tunnel::Event& event) {
      if (event.kind == tunnel::Event::Kind::kOpened) {
        tunnel->write(event.stream, as_bytes("hello"));
      }
    };
    ASSERT_TRUE(world.run(5s, [&] { return client.status() == Status::kConnected; }));
    world.run(1s);
    for (Site& each : world.sites) {
      each.refused = 0.1;
    }
    std::vector<StreamId> ids;
    for (int stall = 0; stall < 8; ++stall) {
      const Duration span = 100ms * (1 + random.below(30));
      world.fleet_is_full = random.below(2) == 0;
      world.agenda.at(world.now() + 1ms * random.below(500),
                      [&, span] { world.pause_relay(span); });
      for (int count = 0; count < 3; ++count) {
        ids.push_back(client.open({"blocked.example", 443}, world.now()));
        world.run(1ms * random.below(400));
      }
      world.run(span + 1s + 1ms * random.below(3000));
    }
    world.run(kLongestStall, [&] {
      return std::ranges::none_of(ids, [&](StreamId id) { return client.peek(id).empty(); });
    });
    for (const StreamId id : ids) {
      ASSERT_EQ(as_text(client.peek(id)), "hello") << "seed " << seed << ", stream " << id;
      client.consume(id, client.peek(id).size());
      ASSERT_EQ(client.ending(id), std::nullopt) << "seed " << seed << ", stream " << id;
    }
  }
}

TEST_F(ClientTest, AnIdleUsersNextStreamWorksThoughItsRelayHasDiedOrRestarted) {
  for (const Duration away : {Duration(1s), Duration(1h)}) {
    const StreamId old = open();
    ASSERT_TRUE(echoes(old, std::string(100'000, 'x'), 60s));
    client_.close(old, Ending::kReset, world_.now());
    world_.run(60s);
    world_.kill_relay(away);
    world_.run(10s);
    delivered_.clear();
    const StreamId id = open();
    ASSERT_TRUE(programs_[id].ready);
    EXPECT_TRUE(echoes(id, "once"));
    EXPECT_EQ(delivered_, "once");
    client_.close(id, Ending::kReset, world_.now());
  }
}

TEST(Client, AStreamThatOpensAsItsRelayLosesPowerFailsOnlyIfThatHadConfirmedIt) {
  size_t cut = 0;
  for (Duration lead = -300ms; lead <= 900ms; lead += 60ms) {
    World world(sites());
    std::vector<Instant> dialled;
    world.destination = [&](const auto&, const tunnel::Event&) { dialled.push_back(world.now()); };
    world.run(2s);
    const Instant lost = world.now() + 1s + lead;
    world.agenda.at(lost, [&] { world.kill_relay(); });
    world.run(1s);
    const StreamId id = world.client().open({"blocked.example", 443}, world.now());
    world.run(15s);
    ASSERT_GT(world.client().writable(id), 0) << lead / 1ms;
    if (world.client().ending(id)) {
      EXPECT_LE(dialled.at(0), lost) << lead / 1ms;
      ++cut;
    }
  }
  EXPECT_GT(cut, 0);
}

TEST_F(ClientTest, BytesSentToADeadRelayAreNeverSentAgain) {
  const StreamId id = open();
  world_.kill_relay();
  client_.write(id, as_bytes("once"), world_.now());
  EXPECT_TRUE(world_.run(5s, [&] { return programs_[id].ending == Ending::kTunnelLost; }));
  EXPECT_TRUE(echoes(open(), "again"));
  EXPECT_EQ(delivered_, "again");
}

TEST_F(ClientTest, AfterASleepAStreamThatADeadRelayNeverSawMovesOn) {
  world_.run(30s);
  open();
  world_.run(30s);
  world_.kill_relay();
  client_.handle_network_change(world_.now());
  const Instant deadline = world_.now() + 4s;
  const StreamId id = open();
  EXPECT_TRUE(echoes(id, "once", deadline - world_.now()));
  EXPECT_EQ(delivered_, "once");
}

TEST_F(ClientTest, ADrainingRelayKeepsItsStreamsAndGetsNoNewOnes) {
  const StreamId old = open();
  world_.tell_client(tunnel::MessageType::kGoAway, {});
  world_.run(30s);
  EXPECT_TRUE(echoes(open(), "new"));
  EXPECT_TRUE(echoes(old, "old"));
  EXPECT_EQ(world_.tunnels(), 2);
}

TEST_F(ClientTest, AStreamThatADrainingRelayTurnsAwayGoesToAnother) {
  ASSERT_TRUE(echoes(open(), "before"));
  world_.connects_at_once = false;
  std::vector<const tunnel::Tunnel*> asked;
  world_.destination = [&](const auto& tunnel, const tunnel::Event& event) {
    if (event.kind == tunnel::Event::Kind::kOpened) {
      asked.push_back(tunnel.get());
      tunnel.get() == asked.front() ? tunnel->close(event.stream, Ending::kTunnelLost)
                                    : tunnel->confirm(event.stream);
    }
  };
  EXPECT_TRUE(programs_[open()].ready);
  EXPECT_EQ(asked.size(), 2);
}

TEST_F(ClientTest, OutagesOfItsRelayCostAnIdleUserNoDecoy) {
  const StreamId id = open();
  ASSERT_TRUE(echoes(id, std::string(300'000, 'x'), 60s));
  for (int outage = 0; outage < 6; ++outage) {
    world_.run(10min);
    world_.pause_relay(kLongestAbsence);
  }
  world_.run(20s);
  const size_t visits = world_.sites[kFiles].flows;
  EXPECT_TRUE(echoes(id, std::string(300'000, 'y'), 60s));
  EXPECT_GT(world_.sites[kFiles].flows, visits);
}

// The first relay leaves as it dials. Its answer, and then any other relay's, are as given.
class SecondDial : public ClientTest {
 protected:
  using Answer = std::optional<Ending>;
  static constexpr Answer kConnects = std::nullopt;

  StreamId open_as(const std::function<void()>& leave, Answer first, Answer later,
                   Duration later_takes = 0s) {
    EXPECT_TRUE(echoes(open(), "before"));
    world_.connects_at_once = false;
    const auto echo = world_.destination;
    world_.destination = [=, this](const auto& tunnel, const tunnel::Event& event) {
      if (event.kind != tunnel::Event::Kind::kOpened) {
        resets_ += tunnel->ending(event.stream) == Ending::kReset ? 1 : 0;
        return echo(tunnel, event);
      }
      const bool is_first = ++dials_ == 1;
      const Answer answer = is_first ? first : later;
      if (is_first && acknowledges_) {
        world_.agenda.at(world_.now(), leave);
      } else if (is_first) {
        leave();
      }
      world_.agenda.at(world_.now() + (is_first ? 0s : later_takes), [=] {
        answer ? tunnel->close(event.stream, *answer) : tunnel->confirm(event.stream);
      });
    };
    const StreamId id = client_.open({"blocked.example", port_}, world_.now());
    EXPECT_TRUE(world_.run(patience_, [&] { return programs_[id].ready || programs_[id].ending; }));
    EXPECT_EQ(dials_, expected_dials_);
    return id;
  }

  const std::function<void()> pause_ = [this] { world_.pause_relay(2s); };
  // Whether it acknowledges the stream before it leaves.
  bool acknowledges_ = false;
  uint16_t port_ = 443;
  Duration patience_ = 8s;
  size_t expected_dials_ = 2;
  size_t dials_ = 0;
  size_t resets_ = 0;
};

TEST_F(SecondDial, APauseLosesNoOpeningStreamWhoseDestinationAcceptsOnce) {
  const StreamId id = open_as(pause_, kConnects, Ending::kRefused);
  ASSERT_EQ(programs_[id].ending, std::nullopt);
  EXPECT_TRUE(echoes(id, "once"));
}

TEST_F(SecondDial, MaySucceedAfterTheFirstWasRefused) {
  const StreamId id = open_as(pause_, Ending::kRefused, kConnects, 4s);
  ASSERT_EQ(programs_[id].ending, std::nullopt);
  EXPECT_TRUE(echoes(id, "once"));
}

TEST_F(SecondDial, IfBothConnectOneIsResetAndGetsNoByte) {
  const StreamId id = open_as(pause_, kConnects, kConnects);
  EXPECT_TRUE(echoes(id, "once"));
  world_.run(10s);
  EXPECT_EQ(resets_, 1);
  EXPECT_EQ(delivered_, "beforeonce");
}

// It leaves its listener open, so its kernel completes the second connection too.
TEST_F(SecondDial, AWebServerThatServesOnlyItsFirstConnectionServesTheProgram) {
  std::shared_ptr<tunnel::Tunnel> first;
  world_.destination = [&, echo = world_.destination](const auto& tunnel, const auto& event) {
    first = first ? first : tunnel;
    if (tunnel == first) {
      echo(tunnel, event);
    }
  };
  const StreamId id = open_as(pause_, kConnects, kConnects);
  KNOWN_BUG(1363, { EXPECT_TRUE(echoes(id, "once")); });
}

TEST_F(SecondDial, NoneIsMadeInAPauseOfARelayThatHasAcknowledgedTheFirst) {
  ASSERT_TRUE(echoes(open(), "before"));
  world_.connects_at_once = false;
  world_.destination = [&](const auto& tunnel, const tunnel::Event& event) {
    if (event.kind == tunnel::Event::Kind::kOpened && ++dials_ == 1) {
      world_.agenda.at(world_.now(), pause_);
      world_.agenda.at(world_.now() + 1s, [=] { tunnel->confirm(event.stream); });
    }
  };
  EXPECT_TRUE(programs_[open()].ready);
  EXPECT_EQ(dials_, 1);
}

TEST_F(SecondDial, IfBothAreRefusedSoIsTheProgram) {
  EXPECT_EQ(programs_[open_as(pause_, Ending::kRefused, Ending::kRefused)].ending,
            Ending::kRefused);
}

TEST_F(SecondDial, ItsRefusalStandsOnceTheFirstRelayIsKnownToBeGone) {
  const StreamId id = open_as([&] { world_.kill_relay(); }, kConnects, Ending::kUnknownHost);
  EXPECT_EQ(programs_[id].ending, Ending::kUnknownHost);
}

struct AcknowledgedDial : SecondDial {
  AcknowledgedDial() {
    acknowledges_ = true;
    expected_dials_ = 1;
  }
};

TEST_F(AcknowledgedDial, APauseLosesNoStreamWhoseDestinationAcceptsOnce) {
  EXPECT_TRUE(echoes(open_as(pause_, kConnects, Ending::kRefused), "once"));
  world_.run(10s);
  EXPECT_EQ(resets_, 0);
  EXPECT_EQ(delivered_, "beforeonce");
}

TEST_F(AcknowledgedDial, ItsRefusalComesAfterAPause) {
  EXPECT_EQ(programs_[open_as(pause_, Ending::kRefused, Ending::kRefused)].ending,
            Ending::kRefused);
}

TEST_F(AcknowledgedDial, AnotherIsMadeOnceItsRelayIsKnownToBeGone) {
  expected_dials_ = 2;
  const StreamId id = open_as([&] { world_.kill_relay(); }, kConnects, Ending::kUnknownHost);
  EXPECT_EQ(programs_[id].ending, Ending::kUnknownHost);
}

// As to FTP's data ports, or to netcat.
struct OnlyDial : SecondDial {
  OnlyDial() {
    port_ = 20;
    expected_dials_ = 1;
  }
};

TEST_F(OnlyDial, ADestinationThatServesOnlyItsFirstConnectionServesTheProgram) {
  EXPECT_TRUE(echoes(open_as(pause_, kConnects, kConnects), "once"));
  EXPECT_EQ(delivered_, "beforeonce");
}

TEST_F(OnlyDial, SoItDoesAfterALongPause) {
  patience_ = 40s;
  acknowledges_ = true;
  EXPECT_TRUE(echoes(open_as([&] { world_.pause_relay(25s); }, kConnects, kConnects), "once"));
}

TEST_F(OnlyDial, ItsRefusalComesAfterAPause) {
  EXPECT_EQ(programs_[open_as(pause_, Ending::kRefused, kConnects)].ending, Ending::kRefused);
}

TEST_F(OnlyDial, ARelayThatStaysSilentMakesAnErrorAndNoOtherDial) {
  patience_ = kLongestStall + 1s;
  const StreamId id = open_as([&] { world_.cut_relays_power(1h); }, kConnects, kConnects);
  EXPECT_EQ(programs_[id].ending, Ending::kTunnelLost);
}

// Its machine has sent no reset, so the destination still waits on the first connection.
TEST_F(OnlyDial, NorIsAnotherMadeOnceItsRelayHasRebooted) {
  patience_ = 20s;
  const auto reboot = [&] { world_.cut_relays_power(10s); };
  KNOWN_BUG(6503, {
    EXPECT_EQ(programs_[open_as(reboot, kConnects, kConnects)].ending, Ending::kTunnelLost);
  });
}

TEST_F(OnlyDial, AnotherIsMadeOnceItsRelayIsKnownToBeGone) {
  expected_dials_ = 2;
  EXPECT_TRUE(echoes(open_as([&] { world_.kill_relay(); }, kConnects, kConnects), "once"));
}

TEST_F(OnlyDial, AStreamMovesAtOnceIfOnlyPlainFlowsHaveCarriedItsRequest) {
  const StreamId old = open();
  ASSERT_TRUE(echoes(old, "before"));
  client_.close(old, Ending::kReset, world_.now());
  world_.run(5s);
  ASSERT_TRUE(world_.run(1min, [&] { return client_.flow_count() == 0; }));
  world_.cut_relays_power(1h);
  const StreamId id = client_.open({"blocked.example", port_}, world_.now());
  EXPECT_TRUE(world_.run(3s, [&] { return programs_[id].ready; }));
}

}  // namespace
}  // namespace refract::client
