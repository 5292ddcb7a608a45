// Streams, and what the client fetches for itself.

#include <set>

#include "client/echo_client.hpp"

namespace refract::client {
namespace {

using testing::Each;
using testing::IsEmpty;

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
  const size_t bought = flows();
  client_.write(id, as_bytes("GET /"), world_.now());
  client_.finish(id, world_.now());
  world_.run(20ms);
  EXPECT_GT(flows(), bought) << "at once, and not when the next listener is due";
  EXPECT_TRUE(world_.run(980ms, [&] { return programs_[id].heard == "GET /"; }));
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

TEST_F(ClientTest, StreamsBeyondATunnelsLimitWaitForRoom) {
  world_.relays_places = Session::kLimits.streams;
  std::vector<StreamId> ids(600);
  std::ranges::generate(ids, [&] { return client_.open({"blocked.example", 443}, world_.now()); });
  world_.run(kLongestStall - 10s);
  EXPECT_FALSE(programs_[ids.back()].ready);
  for (const StreamId id : std::span(ids).first(100)) {
    client_.close(id, Ending::kReset, world_.now());
  }
  ASSERT_TRUE(world_.run(20s, [&] { return programs_[ids.back()].ready; }));
  EXPECT_TRUE(echoes(ids.back(), "at last"));
}

TEST_F(ClientTest, AStreamWaitsForRoomOnlyWhileOthersMakeSome) {
  world_.relays_places = Session::kLimits.streams;
  for (size_t count = 0; count < Session::kLimits.streams; ++count) {
    client_.open({"blocked.example", 443}, world_.now());
  }
  const StreamId id = client_.open({"blocked.example", 443}, world_.now());
  world_.run(kLongestStall + 1s);
  EXPECT_EQ(programs_[id].ending, Ending::kOverLimit);
}

TEST_F(ClientTest, TheWaitForRoomEndsInAMinuteThoughTheLineMoves) {
  world_.relays_places = Session::kLimits.streams;
  std::vector<StreamId> ids(Session::kLimits.streams + 20);
  std::ranges::generate(ids, [&] { return client_.open({"blocked.example", 443}, world_.now()); });
  for (const StreamId id : std::span(ids).first(6)) {
    world_.run(10s);
    client_.close(id, Ending::kReset, world_.now());
  }
  EXPECT_TRUE(programs_[ids[Session::kLimits.streams + 3]].ready);
  EXPECT_TRUE(programs_[ids.back()].ready || programs_[ids.back()].ending);
}

TEST_F(ClientTest, KeepsATunnelWhoseRelayHasNoRoomYetForAClosedStream) {
  std::shared_ptr<tunnel::Tunnel> relay;
  world_.destination = [&](const auto& tunnel, const tunnel::Event& event) {
    if (!std::exchange(relay, tunnel)) {
      tunnel->finish(event.stream);
    }
  };
  const StreamId id = open();
  ASSERT_TRUE(world_.run(10s, [&] { return programs_[id].ending.has_value(); }));
  client_.write(id, Bytes(5'000'000, 'x'), world_.now());
  client_.close(id, Ending::kFinished, world_.now());
  world_.run(5min);
  size_t arrived = 0;
  EXPECT_TRUE(world_.run(10min, [&] {
    arrived += drain(*relay, 1).size();
    return relay->ending(1) == Ending::kFinished;
  }));
  EXPECT_EQ(arrived, 5'000'000);
}

TEST_F(ClientTest, NoneOfThreeTunnelsWorthOfWaitingStreamsIsRefused) {
  std::vector<StreamId> ids(1500);
  std::ranges::generate(ids, [&] { return client_.open({"blocked.example", 443}, world_.now()); });
  for (size_t first = 0; first < ids.size(); first += 500) {
    // Twice this is longer than any stream may wait for a relay.
    world_.run(kLongestStall - 10s);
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

TEST_F(ClientTest, UploadsWithOnlyDecoysThatTakeNoUploads) {
  world_.sites[kCalls].route = Route::kUntapped;
  EXPECT_TRUE(echoes(open(), std::string(100'000, 'x'), 30s));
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

TEST_F(ClientTest, AFlowThatWasResetDoesNotWaitForRoomInItsSocket) {
  const StreamId id = open();
  for (int round = 0; round < 10; ++round) {
    ASSERT_TRUE(echoes(id, "still there", 40s));
    ASSERT_GT(client_.flow_count(), 0);
    world_.reset_flows();
    ASSERT_TRUE(world_.run(5s, [&] { return world_.reset_sockets.empty(); })) << round;
  }
}

TEST_F(ClientTest, AStreamThatIsNeverAnsweredFails) {
  const StreamId old = open();
  ASSERT_TRUE(echoes(old, "before"));
  world_.connects_at_once = false;
  const StreamId id = client_.open({"blocked.example", 443}, world_.now());
  EXPECT_TRUE(world_.run(46s, [&] { return programs_[id].ending == Ending::kTunnelLost; }));
  EXPECT_EQ(programs_[old].ending, std::nullopt);
}

TEST_F(ClientTest, ANewStreamsDestinationRidesBeforeTheRelaysProof) {
  ASSERT_TRUE(echoes(open(), std::string(100'000, 'x'), 60s));
  client_.close(1, Ending::kReset, world_.now());
  world_.run(60s);
  ASSERT_EQ(client_.flow_count(), 0);
  std::string asked;
  world_.destination = [&](const auto& tunnel, const tunnel::Event& event) {
    asked = tunnel->destination(event.stream).host;
  };
  client_.open({"other.example", 443}, world_.now());
  EXPECT_TRUE(
      world_.run(world_.sites[kCalls].round_trip * 3, [&] { return asked == "other.example"; }));
}

TEST_F(ClientTest, AStreamThatItsDestinationRefusesIsNeverReady) {
  world_.connects_at_once = false;
  world_.destination = [](const auto& tunnel, const tunnel::Event& event) {
    tunnel->close(event.stream, Ending::kRefused);
  };
  const StreamId id = open();
  EXPECT_FALSE(programs_[id].ready);
  EXPECT_EQ(programs_[id].ending, Ending::kRefused);
}

TEST_F(ClientTest, TakesOnlyANewerBundleFromItsPublisher) {
  const StreamId id = open();
  for (const std::string& text : {signed_bundle(crypto::Key{8}, 9),
                                  signed_bundle(world_.publisher, 4), std::string("rubbish")}) {
    world_.push_bundle(text);
  }
  world_.run(30s);
  EXPECT_THAT(world_.refreshed, IsEmpty());

  world_.push_bundle(signed_bundle(world_.publisher, 6));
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
