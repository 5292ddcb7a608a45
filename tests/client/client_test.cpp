#include <gmock/gmock.h>

#include <set>

#include "client/world.hpp"
#include "cover/samples.hpp"
#include "wire/absence.hpp"

namespace refract::client {
namespace {

using testing::Contains;
using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using tunnel::Ending;
using Route = Site::Route;

Site site(cover::SampleOptions options) {
  return {cover::SampleBuilder(std::move(options)).store()};
}

enum Sites : uint8_t { kFiles, kCalls, kPushes };

std::vector<Site> sites() {
  return {site({.host = "files.example"}),
          site({.host = "calls.example", .upload = 8000, .download = 3000, .calls = 20}),
          site({.host = "pushes.example", .download = 100, .calls = 1, .pushes = 60})};
}

TEST(Client, TriesItsOnlyDecoyWithRoomUpwardAgainOnceItsFlowsAreNoLongerCut) {
  World world({site({.host = "files.example", .download = 20'000, .calls = 1}),
               site({.host = "calls.example", .download = 300'000, .calls = 8})});
  size_t arrived = 0;
  world.destination = [&](const auto& tunnel, const tunnel::Event& event) {
    arrived += tunnel->peek(event.stream).size();
    tunnel->consume(event.stream, tunnel->peek(event.stream).size());
  };
  world.sites[1].freeze_after = 2500;
  const StreamId id = world.client().open({"blocked.example", 443}, world.now());
  ASSERT_TRUE(world.run(5s, [&] { return world.client().writable(id) > 0; }));
  world.client().write(id, Bytes(6000), world.now());
  world.run(15s);
  ASSERT_LT(arrived, 6000);
  EXPECT_LT(world.sites[0].flows, 100) << "they have no room for it";
  world.sites[1].freeze_after = UINT64_MAX;
  EXPECT_TRUE(world.run(20s, [&] { return arrived == 6000; }));
}

TEST(Client, StopsSpendingWhenItsProgramsHaveLeftAndItHasNoRoomToSaySo) {
  World world({site({.download = 20'000, .calls = 1})});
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

TEST(Client, TriesRestingDecoysWhenThoseThatWorkHaveNoRoomUpward) {
  World world({site({.host = "files.example", .download = 2000, .calls = 1}),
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

// A client whose streams lead to an echo server.
class ClientTest : public testing::Test {
 protected:
  struct Program {
    bool ready = false;
    bool overdue = false;
    std::string heard;
    std::optional<Ending> ending;
  };

  ClientTest() {
    world_.destination = [this](const auto& tunnel, const tunnel::Event& event) {
      const Bytes bytes = drain(*tunnel, event.stream);
      delivered_ += as_text(bytes);
      tunnel->write(event.stream, bytes);
      if (const auto ending = tunnel->ending(event.stream)) {
        tunnel->close(event.stream, *ending);
      }
    };
    world_.application = [this](const Event& event) {
      Program& program = programs_[event.stream];
      program.ready |= event.kind == Event::Kind::kReady;
      program.overdue |= event.kind == Event::Kind::kOverdue;
      program.heard += as_text(drain(client_, event.stream));
      program.ending = client_.ending(event.stream);
    };
  }

  static Bytes drain(auto& source, uint64_t id) {
    Bytes all;
    for (ByteView part = source.peek(id); !part.empty(); part = source.peek(id)) {
      append(all, part);
      source.consume(id, part.size());
    }
    return all;
  }

  // Returns once the stream is ready or has failed.
  StreamId open() {
    const StreamId id = client_.open({"blocked.example", 443}, world_.now());
    EXPECT_TRUE(world_.run(11s, [&] { return programs_[id].ready || programs_[id].ending; }));
    return id;
  }

  bool echoes(StreamId id, const std::string& text, Duration within = 10s) {
    const std::string expected = programs_[id].heard + text;
    client_.write(id, as_bytes(text), world_.now());
    world_.run(within, [&] { return programs_[id].heard.size() >= expected.size(); });
    return programs_[id].heard == expected;
  }

  void route_all(Route route) {
    for (Site& each : world_.sites) {
      each.route = route;
    }
  }

  [[nodiscard]] size_t flows() const {
    return world_.sites[kFiles].flows + world_.sites[kCalls].flows + world_.sites[kPushes].flows;
  }

  std::string signed_bundle(const crypto::Key& key, uint64_t serial) {
    config::Bundle bundle = world_.bundle;
    bundle.serial = serial;
    bundle.decoys.erase(bundle.decoys.begin() + kFiles);
    return sign_bundle(bundle, key);
  }

  World world_{sites()};
  Client& client_ = world_.client();
  std::map<StreamId, Program> programs_;
  std::string delivered_;
};

TEST_F(ClientTest, CarriesAStreamAndItsHalfClose) {
  const StreamId id = open();
  EXPECT_TRUE(echoes(id, std::string(300'000, 'x'), 60s));
  client_.finish(id, world_.now());
  EXPECT_TRUE(world_.run(30s, [&] { return programs_[id].ending.has_value(); }));
  EXPECT_EQ(programs_[id].ending, Ending::kFinished);
  EXPECT_EQ(client_.status(), Status::kConnected);
  EXPECT_THAT(world_.outcomes, Each(Outcome::kRefracted));
}

TEST_F(ClientTest, GivesNoStreamToATapThatAnswersAToken) {
  std::set<const tunnel::Tunnel*> readers;
  world_.destination = [&, echo = world_.destination](const auto& tunnel, const auto& event) {
    readers.insert(tunnel.get());
    echo(tunnel, event);
  };
  ASSERT_TRUE(echoes(open(), std::string(100'000, 'x'), 60s));
  world_.tap_poses_as_relay = true;
  for (int round = 0; round < 4; ++round) {
    const StreamId id = open();
    if (!programs_[id].ending) {
      echoes(id, std::string(30'000, 'y'));
    }
  }
  EXPECT_GT(world_.tunnels(), 1) << "the tap has tried";
  EXPECT_EQ(readers.size(), 1);
}

TEST_F(ClientTest, AShortRequestThatHalfClosesAtOnceIsNotLeftToTrickle) {
  world_.run(60s);
  const StreamId id = open();
  world_.run(60s);
  const size_t bought = flows() - world_.sites[kPushes].flows;
  client_.write(id, as_bytes("GET /"), world_.now());
  client_.finish(id, world_.now());
  EXPECT_TRUE(world_.run(1s, [&] { return programs_[id].heard == "GET /"; }));
  EXPECT_GT(flows() - world_.sites[kPushes].flows, bought);
}

TEST_F(ClientTest, FetchesProfilesTokensAndSilencedTickets) {
  EXPECT_TRUE(echoes(open(), std::string(1'000'000, 'x'), 200s));
  EXPECT_EQ(world_.profiles_received, 3);
  EXPECT_GT(world_.tokens_seen, 0);
  EXPECT_GT(world_.sites[kCalls].resumed, 0);
}

TEST_F(ClientTest, DeliversWhatAProgramWroteBeforeItClosed) {
  const StreamId id = open();
  client_.write(id, Bytes(200'000, 'x'), world_.now());
  client_.close(id, Ending::kReset, world_.now());
  EXPECT_TRUE(world_.run(30s, [&] { return delivered_.size() == 200'000; }));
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

TEST_F(ClientTest, StreamsBeyondATunnelsLimitWaitForRoom) {
  std::vector<StreamId> ids(600);
  std::ranges::generate(ids, [&] { return client_.open({"blocked.example", 443}, world_.now()); });
  world_.run(100s);
  EXPECT_FALSE(programs_[ids.back()].ready);
  for (const StreamId id : std::span(ids).first(100)) {
    client_.close(id, Ending::kReset, world_.now());
  }
  ASSERT_TRUE(world_.run(20s, [&] { return programs_[ids.back()].ready; }));
  EXPECT_TRUE(echoes(ids.back(), "at last"));
}

TEST_F(ClientTest, NoneOfThreeTunnelsWorthOfWaitingStreamsIsRefused) {
  world_.destination = [echo = world_.destination](const auto& tunnel, const tunnel::Event& event) {
    if (event.kind == tunnel::Event::Kind::kOpened) {
      tunnel->confirm(event.stream);
    }
    echo(tunnel, event);
  };
  std::vector<StreamId> ids(1500);
  std::ranges::generate(ids, [&] { return client_.open({"blocked.example", 443}, world_.now()); });
  for (size_t first = 0; first < ids.size(); first += 500) {
    // Longer than any stream may wait for a relay.
    world_.run(60s);
    for (const StreamId id : std::span(ids).subspan(first, 500)) {
      ASSERT_TRUE(programs_[id].ready && !programs_[id].ending) << id;
    }
    EXPECT_TRUE(echoes(ids[first + 499], "served"));
    for (const StreamId id : std::span(ids).subspan(first, 500)) {
      client_.close(id, Ending::kReset, world_.now());
    }
  }
  EXPECT_EQ(client_.status(), Status::kConnected);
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

TEST_F(ClientTest, UploadsWithOnlyDecoysThatTakeNoUploads) {
  world_.sites[kCalls].route = Route::kUntapped;
  EXPECT_TRUE(echoes(open(), std::string(100'000, 'x'), 30s));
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

TEST_F(ClientTest, TheEndOfItsLastStreamReachesTheRelay) {
  std::optional<Ending> heard;
  world_.destination = [&](const auto& tunnel, const tunnel::Event& event) {
    heard = tunnel->ending(event.stream);
  };
  const StreamId id = open();
  world_.run(60s);
  client_.close(id, Ending::kReset, world_.now());
  EXPECT_TRUE(world_.run(10s, [&] { return heard == Ending::kReset; }));
}

TEST_F(ClientTest, ADeadRelaysStreamsFailAndNewOnesWork) {
  const StreamId old = open();
  ASSERT_TRUE(echoes(old, "before"));
  world_.kill_relay();
  const Instant deadline = world_.now() + 5s;
  const StreamId fresh = open();
  EXPECT_TRUE(echoes(fresh, "after", 3s) || programs_[fresh].heard.empty());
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

TEST_F(ClientTest, AnIdleStreamFailsSoonAfterItsRelayHasLostPower) {
  const StreamId id = open();
  ASSERT_TRUE(echoes(id, "before"));
  world_.run(60s);
  world_.kill_relay();
  EXPECT_TRUE(world_.run(5s, [&] { return programs_[id].ending == Ending::kTunnelLost; }));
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

TEST_F(ClientTest, RefusalsMakeItStartFewerFlowsAndNotMore) {
  const StreamId id = open();
  ASSERT_TRUE(echoes(id, std::string(300'000, 'x'), 60s));
  const auto flows_while_busy = [&](double refused) {
    for (Site& each : world_.sites) {
      each.refused = refused;
    }
    const size_t before = flows();
    for (int second = 0; second < 20; ++second) {
      client_.write(id, Bytes(400'000), world_.now());
      world_.run(1s);
    }
    return flows() - before;
  };
  const size_t usual = flows_while_busy(0);
  EXPECT_LE(flows_while_busy(0.3), usual);
  EXPECT_LE(flows_while_busy(0.6), usual / 3);
  EXPECT_LE(flows_while_busy(0.8), 25);
  flows_while_busy(0);
  EXPECT_GT(flows_while_busy(0), usual / 2) << "and it recovers";
  EXPECT_EQ(programs_[id].ending, std::nullopt);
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

TEST_F(ClientTest, OnlyStreamsThatACrashHeldUpAreOverdue) {
  const StreamId before = open();
  ASSERT_TRUE(echoes(before, "before"));
  world_.kill_relay();
  ASSERT_TRUE(world_.run(2s, [&] { return world_.tunnels() == 1; }));
  const StreamId held = client_.open({"blocked.example", 22}, world_.now());
  EXPECT_TRUE(world_.run(3s, [&] { return programs_[held].overdue; }));
  EXPECT_TRUE(echoes(held, "held"));
  world_.run(2s);
  const StreamId later = open();
  EXPECT_TRUE(echoes(later, "later"));
  EXPECT_FALSE(programs_[before].overdue || programs_[later].overdue);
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

TEST_F(ClientTest, StreamsFailWhenNoFlowEvenConnects) {
  const StreamId id = open();
  ASSERT_TRUE(echoes(id, "before"));
  route_all(Route::kBlocked);
  world_.run(60s, [&] { return client_.flow_count() == 0; });
  EXPECT_TRUE(world_.run(51s, [&] { return programs_[id].ending == Ending::kTunnelLost; }));
}

TEST_F(ClientTest, AStreamThatIsNeverAnsweredFails) {
  const StreamId old = open();
  ASSERT_TRUE(echoes(old, "before"));
  world_.destination = [](const auto&, const tunnel::Event&) {};
  const StreamId id = open();
  EXPECT_TRUE(world_.run(46s, [&] { return programs_[id].ending == Ending::kTunnelLost; }));
  EXPECT_EQ(programs_[old].ending, std::nullopt);
}

TEST_F(ClientTest, ANewStreamsFirstBytesRideBeforeTheRelaysProof) {
  ASSERT_TRUE(echoes(open(), std::string(100'000, 'x'), 60s));
  client_.close(1, Ending::kReset, world_.now());
  world_.run(60s);
  ASSERT_EQ(client_.flow_count(), 0);
  delivered_.clear();
  const StreamId id = client_.open({"other.example", 443}, world_.now());
  client_.write(id, as_bytes("early"), world_.now());
  EXPECT_TRUE(
      world_.run(world_.sites[kCalls].round_trip * 3, [&] { return delivered_ == "early"; }));
}

TEST_F(ClientTest, BytesSentEarlyToADeadRelayAreNeverSentAgain) {
  ASSERT_TRUE(echoes(open(), std::string(100'000, 'x'), 60s));
  client_.close(1, Ending::kReset, world_.now());
  world_.run(60s);
  world_.kill_relay();
  world_.run(10s);
  delivered_.clear();
  const StreamId id = client_.open({"other.example", 443}, world_.now());
  client_.write(id, as_bytes("once"), world_.now());
  EXPECT_TRUE(world_.run(1s, [&] { return programs_[id].ending == Ending::kTunnelLost; }));
  EXPECT_TRUE(echoes(open(), "again"));
  EXPECT_EQ(delivered_, "again");
}

TEST_F(ClientTest, AfterASleepAStreamThatADeadRelayNeverSawMovesOn) {
  world_.run(30s);
  open();
  world_.run(30s);
  world_.kill_relay();
  client_.handle_network_change(world_.now());
  const StreamId id = client_.open({"blocked.example", 443}, world_.now());
  EXPECT_TRUE(echoes(id, "once", 4s));
  EXPECT_EQ(delivered_, "once");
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

TEST_F(ClientTest, ADrainingRelayKeepsItsStreamsAndGetsNoNewOnes) {
  const StreamId old = open();
  world_.tell_client(tunnel::MessageType::kGoAway, {});
  world_.run(30s);
  EXPECT_TRUE(echoes(open(), "new"));
  EXPECT_TRUE(echoes(old, "old"));
  EXPECT_EQ(world_.tunnels(), 2);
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

TEST_F(ClientTest, PausesBetweenCostlyListeningVisits) {
  world_.sites[kPushes].route = Route::kBlocked;
  const StreamId id = open();
  world_.run(60s);
  for (int pauses = 0; pauses < 5; ++pauses) {
    ASSERT_TRUE(world_.run(30s, [&] { return client_.flow_count() == 0; }));
    ASSERT_TRUE(world_.run(1500ms, [&] { return client_.flow_count() > 0; }));
  }
  EXPECT_TRUE(echoes(id, "still here"));
}

TEST_F(ClientTest, ListensWithinABudgetWhenOnlyLargeVisitsWork) {
  world_.sites[kCalls].route = world_.sites[kPushes].route = Route::kBlocked;
  const StreamId id = open();
  world_.run(60s);
  const uint64_t before = world_.up.bytes + world_.down.bytes;
  world_.run(100s);
  EXPECT_LT(world_.up.bytes + world_.down.bytes - before, 100 * 100'000);
  EXPECT_TRUE(echoes(id, "still here"));
}

TEST_F(ClientTest, TakesOnlyANewerBundleFromItsPublisher) {
  const StreamId id = open();
  for (const std::string& text : {signed_bundle(crypto::Key{8}, 9),
                                  signed_bundle(world_.publisher, 4), std::string("rubbish")}) {
    world_.tell_client(tunnel::MessageType::kBundle, as_bytes(text));
  }
  world_.run(30s);
  EXPECT_THAT(world_.refreshed, IsEmpty());

  world_.tell_client(tunnel::MessageType::kBundle, as_bytes(signed_bundle(world_.publisher, 6)));
  ASSERT_TRUE(world_.run(30s, [&] { return world_.refreshed.size() == 1; }));
  const size_t before = world_.sites[kFiles].flows;
  EXPECT_TRUE(echoes(id, std::string(200'000, 'x'), 100s));
  EXPECT_EQ(world_.sites[kFiles].flows, before) << "a site that opted out";
}

TEST_F(ClientTest, FallsBackOnStarterVisitsIfItsStoredProfilesAreStale) {
  world_.relay_has_profiles = false;
  for (const Site& each : world_.sites) {
    client_.use_profile(each.profile);
  }
  EXPECT_TRUE(echoes(open(), "hello"));
}

}  // namespace
}  // namespace refract::client
