// A bundle that comes through the tunnel leaves the user no worse off.

#include "client/echo_client.hpp"
#include "io/survey/authority.hpp"

namespace refract::client {
namespace {

class RefreshTest : public ClientTest {
 protected:
  void refresh() {
    ASSERT_TRUE(echoes(open(), "before"));
    ++next_.serial;
    world_.push_bundle(sign_bundle(next_, world_.publisher));
    world_.run(30s);
  }

  config::Bundle next_ = world_.bundle;
  const std::vector<config::Bundle::Decoy> listed_ = next_.decoys;
};

TEST_F(RefreshTest, MayGoBackToTheSystemsRoots) {
  world_.machine_roots = std::exchange(next_.roots, {});
  refresh();
  EXPECT_EQ(world_.refreshed.size(), 1);
  EXPECT_TRUE(echoes(open(), std::string(100'000, 'x'), 30s));
}

// The world's certificates have no timestamps from logs, as a scanner's have none.
TEST_F(RefreshTest, UnderTheSystemsRootsAScannerIsNamedThoughItSpeaksAnotherProtocol) {
  world_.machine_roots = std::exchange(next_.roots, {});
  refresh();
  for (Site& each : world_.sites) {
    each.has_changed_protocol = true;
  }
  world_.lose_network(0s, false);
  world_.statuses.clear();
  world_.run(20s);
  EXPECT_THAT(world_.statuses, testing::ElementsAre(Status::kIntercepted));
}

TEST_F(RefreshTest, OneThatCannotBeUsedIsNamed) {
  next_.persona = "lynx";
  refresh();
  EXPECT_THAT(world_.refreshed, testing::IsEmpty());
  EXPECT_THAT(world_.bundle_refusals, testing::ElementsAre(testing::HasSubstr("lynx")));
}

TEST_F(RefreshTest, OneWhoseRootsProveNoDecoyIsRefused) {
  next_.roots = io::Authority("Another root", next_.issued).pem();
  refresh();
  EXPECT_THAT(world_.refreshed, testing::IsEmpty());
  EXPECT_THAT(world_.bundle_refusals, testing::ElementsAre(testing::HasSubstr("root")));
  EXPECT_TRUE(echoes(open(), std::string(100'000, 'x'), 30s));
}

// The user has seen the chains of two authorities. Only the second site leads to a relay.
class TwoRoots : public ClientTest {
 protected:
  TwoRoots() : ClientTest({}, {site({.host = "files.test"}), sites()[kCalls]}) {
    route_all(Route::kUntapped);
    world_.run(8s);
    EXPECT_FALSE(world_.sites[0].heard.empty());
    world_.sites[1].route = Route::kTapped;
    EXPECT_TRUE(echoes(open(), "before"));
  }

  void offer(const std::string& roots) {
    ++next_.serial;
    next_.roots = roots;
    world_.push_bundle(sign_bundle(next_, world_.publisher));
  }

  [[nodiscard]] std::string root_of(const std::string& host) const {
    return sim::Credentials::make(host, next_.issued).root;
  }

  config::Bundle next_ = world_.bundle;
};

TEST_F(TwoRoots, ThatOfADecoyWhichLeadsToNoRelayIsNotEnough) {
  offer(root_of("files.test"));
  world_.run(30s);
  EXPECT_THAT(world_.refreshed, testing::IsEmpty());
  EXPECT_THAT(world_.bundle_refusals, testing::ElementsAre(testing::HasSubstr("root")));
}

TEST_F(TwoRoots, NorIsItRightAfterASoundBundle) {
  next_.decoys.erase(next_.decoys.begin());
  offer(world_.bundle.roots);
  offer(root_of("files.test"));
  world_.run(30s);
  EXPECT_EQ(world_.refreshed.size(), 1);
  EXPECT_THAT(world_.bundle_refusals, testing::ElementsAre(testing::HasSubstr("root")));
}

TEST_F(TwoRoots, ButItCanBeWithdrawn) {
  offer(root_of("calls.example"));
  world_.run(30s);
  EXPECT_EQ(world_.refreshed.size(), 1);
}

TEST(Refresh, ReachesAUserWithShortSessionsOnASlowLink) {
  const auto arrives = [](double bits_per_second, bool restarts = false) {
    World world({site({.download = 30'000, .calls = 1})});
    world.run(4min);
    config::Bundle next = world.bundle;
    ++next.serial;
    Bytes padding(900'000);
    crypto::Random(1).fill(padding);
    next.roots += to_hex(padding);
    world.newest_bundle = sign_bundle(next, world.publisher);
    world.down.bits_per_second = bits_per_second;
    // In this network a packet that the queue drops is repeated at no cost.
    world.down.queue = 1min;
    world.destination = [](const auto&, const tunnel::Event&) {};
    for (int use = 0; use < 4; ++use) {
      const StreamId id = world.client().open({"blocked.example", 443}, world.now());
      world.run(5s);
      world.client().close(id, Ending::kReset, world.now());
      world.run(4min);
      if (restarts) {
        world.restart_client();
      }
    }
    return !world.refreshed.empty();
  };
  ASSERT_TRUE(arrives(10e6));
  EXPECT_TRUE(arrives(128e3));
  EXPECT_TRUE(arrives(128e3, true));
}

TEST(Refresh, ComesWholeIfThePartThatWasKeptIsDamaged) {
  World world(sites());
  world.run(2s);
  config::Bundle next = world.bundle;
  ++next.serial;
  const std::string text = sign_bundle(next, world.publisher);
  world.destination = [&](const auto& tunnel, const tunnel::Event&) {
    const tunnel::BundleMark start{config::listings_digest(as_bytes(text))};
    tunnel->write(tunnel::kControlStream,
                  Writer()
                      .u8(static_cast<uint8_t>(tunnel::MessageType::kBundleRest))
                      .u24(1 << 20)
                      .bytes(start.encode())
                      .bytes(Bytes(50))
                      .view());
  };
  const StreamId id = world.client().open({"blocked.example", 443}, world.now());
  ASSERT_TRUE(world.run(10s, [&] { return world.client().writable(id) > 0; }));
  world.run(5s);
  world.lose_network(0s, false);
  world.newest_bundle = text;
  world.restart_client();
  EXPECT_TRUE(world.run(1min, [&] { return !world.refreshed.empty(); }));
  EXPECT_EQ(world.bundle_refusals.size(), 1);
}

TEST_F(RefreshTest, TakesNoUsersOnlyAddressFamilyAway) {
  for (config::Bundle::Decoy& decoy : next_.decoys) {
    std::erase_if(decoy.addresses, [](const IpAddress& address) { return address.is_v4(); });
  }
  refresh();
  ASSERT_EQ(world_.refreshed.size(), 1);
  world_.kill_relay(0s);
  world_.run(1min);
  const StreamId id = open();
  ASSERT_TRUE(programs_[id].ready);
  EXPECT_TRUE(echoes(id, "after"));
}

TEST_F(RefreshTest, AUserWhoseOnlyDecoyIsUnlistedForADayComesBackByIt) {
  for (const bool restarts : {false, true}) {
    route_all(Route::kUntapped);
    world_.sites[kCalls].route = Route::kTapped;
    next_.decoys.erase(next_.decoys.begin() + kCalls);
    refresh();
    world_.bundle.decoys = next_.decoys;
    route_all(Route::kUntapped);
    world_.kill_relay(0s);
    world_.run(24h);
    if (restarts) {
      programs_.clear();
      world_.restart_client();
    }
    world_.sites[kCalls].route = Route::kTapped;
    ASSERT_TRUE(programs_[open()].ready) << restarts;

    next_.decoys.insert(next_.decoys.begin() + kCalls, listed_[kCalls]);
    refresh();
  }
}

TEST_F(RefreshTest, AnUnlistedDecoyIsLeftAloneForGoodOnceAnotherHasWorked) {
  route_all(Route::kUntapped);
  world_.sites[kCalls].route = Route::kTapped;
  next_.decoys.erase(next_.decoys.begin() + kCalls);
  refresh();
  world_.bundle.decoys = next_.decoys;
  world_.restart_client();
  programs_.clear();
  route_all(Route::kTapped);
  world_.sites[kCalls].route = Route::kUntapped;
  ASSERT_TRUE(programs_[open()].ready);
  world_.run(1s);

  const size_t visits = world_.sites[kCalls].flows;
  route_all(Route::kUntapped);
  world_.restart_client();
  world_.run(10s);
  EXPECT_EQ(world_.sites[kCalls].flows, visits);
}

TEST_F(RefreshTest, ASiteThatHasOptedOutIsLeftAloneThoughNoOtherWorks) {
  route_all(Route::kUntapped);
  world_.sites[kCalls].route = Route::kTapped;
  next_.decoys.erase(next_.decoys.begin() + kCalls);
  next_.opt_outs = {config::opt_out_of(listed_[kCalls].profile)};
  ASSERT_TRUE(echoes(open(), "before"));
  ++next_.serial;
  world_.push_bundle(sign_bundle(next_, world_.publisher));
  ASSERT_TRUE(world_.run(30s, [&] { return !world_.refreshed.empty(); }));
  world_.run(1s);

  const size_t visits = world_.sites[kCalls].flows;
  open();
  world_.run(2min);
  EXPECT_EQ(world_.sites[kCalls].flows, visits);
}

TEST_F(RefreshTest, AWithdrawnDecoyThatOptsOutLaterIsNotTakenFromTheStateFolder) {
  route_all(Route::kUntapped);
  world_.sites[kCalls].route = Route::kTapped;
  next_.decoys.erase(next_.decoys.begin() + kCalls);
  refresh();
  world_.bundle.decoys = next_.decoys;
  world_.bundle.opt_outs = {config::opt_out_of(listed_[kCalls].profile)};
  programs_.clear();
  world_.restart_client();
  const size_t visits = world_.sites[kCalls].flows;
  EXPECT_FALSE(programs_[open()].ready);
  EXPECT_EQ(world_.sites[kCalls].flows, visits);
}

TEST(Refresh, IsFetchedWithNoStreamThoughTheFirstVisitHasNoRoomToAsk) {
  for (uint64_t user = 0; user < 12; ++user) {
    World world({site({.host = "photos.example", .upload = 5000, .download = 300, .calls = 1}),
                 site({.host = "files.example", .download = 1'000'000})},
                user);
    config::Bundle next = world.bundle;
    ++next.serial;
    world.newest_bundle = sign_bundle(next, world.publisher);
    world.run(kLongestStall + 10s);
    EXPECT_EQ(world.refreshed.size(), 1) << user;
    const size_t flows = world.dialled;
    world.run(1h);
    EXPECT_EQ(world.dialled, flows);
  }
}

}  // namespace
}  // namespace refract::client
