// All flows die at once, as when a NAT forgets its connections. New ones work.

#include "client/transfers.hpp"

namespace refract::client {
namespace {

// Downloads need the first, the second is for listening, and the last has room upward.
std::vector<Site> listed() {
  return {site({.host = "files.example", .download = 400'000, .calls = 1, .has_cookie = false}),
          site({.host = "feed.example", .download = 100, .calls = 1, .pushes = 300}),
          site({.host = "calls.example", .upload = 800, .download = 3000, .calls = 5})};
}

class CutFlows : public testing::TestWithParam<uint64_t> {
 protected:
  CutFlows() {
    user_.finish(user_.start({.down = 2'000'000}));
    world_.run(20s);
  }

  Transfers::Transfer& download_until(size_t bytes) {
    Transfers::Transfer& download = user_.start({.down = 14'000'000});
    EXPECT_TRUE(world_.run(1min, [&] { return download.received > bytes; }));
    return download;
  }

  World world_{listed(), GetParam()};
  Transfers user_{world_};
};

TEST_P(CutFlows, ADownloadGoesOnThoughItsUplinkFadedFirst) {
  Transfers::Transfer& download = download_until(4'500'000);
  world_.fade_uplink(800ms);
  world_.run(800ms);
  world_.lose_network(0s, false);
  EXPECT_LT(user_.finish(download) / 1s, 20);
  EXPECT_LT(download.silence / 1s, 10);
}

TEST_P(CutFlows, ItDoesSoAfterALongOutageToo) {
  Transfers::Transfer& download = download_until(4'500'000);
  world_.fade_uplink(800ms);
  world_.run(800ms);
  world_.lose_network(50s, false);
  EXPECT_LT(user_.finish(download) / 1s, 50 + 30);
}

// A decoy is asked for six handshakes at most, and each may last half a minute.
TEST_P(CutFlows, HandshakesThatDiedWithThemGiveWay) {
  world_.sites[0].route = Route::kStalled;
  const size_t before = world_.sites[0].flows;
  Transfers::Transfer& download = user_.start({.down = 5'000'000});
  ASSERT_TRUE(world_.run(5s, [&] { return world_.sites[0].flows == before + 6; }));
  world_.run(100ms);
  world_.sites[0].route = Route::kTapped;
  world_.lose_network(0s, false);
  EXPECT_LT(user_.finish(download) / 1s, 15);
}

// Each of the young visits has had its handshake, and none of its records.
TEST_P(CutFlows, TheirDecoyIsNotShunned) {
  const Duration usual = user_.finish(user_.start({.down = 9'000'000}));
  world_.run(20s);
  world_.sites[0].freeze_after = 2500;
  const size_t before = world_.sites[0].flows;
  Transfers::Transfer& download = user_.start({.down = 9'000'000});
  ASSERT_TRUE(world_.run(5s, [&] { return world_.sites[0].flows >= before + 3; }));
  world_.run(250ms);
  world_.sites[0].freeze_after = UINT64_MAX;
  world_.lose_network(0s, false);
  EXPECT_LT(user_.finish(download) / 1ms, (2 * usual + 5s) / 1ms);
}

TEST_P(CutFlows, ADecoyIsTriedAgainAfterACensorHasStoppedFreezingIt) {
  const Duration usual = user_.finish(user_.start({.down = 9'000'000}));
  world_.run(20s);
  world_.sites[0].freeze_after = 2500;
  user_.finish(user_.start({.down = 9'000'000}), 20s);
  world_.sites[0].freeze_after = UINT64_MAX;
  world_.run(2min);
  EXPECT_LT(user_.finish(user_.start({.down = 9'000'000})) / 1ms, 2 * usual / 1ms);
}

TEST(DecoysHorizon, LastsLongOnlyIfFlowsBreakInOneRoundAfterAnother) {
  Decoy decoy(1, {"files.example", {*IpAddress::parse("192.0.2.1")}, 443, site({}).profile},
              crypto::Random(1));
  Instant now{1h};
  const auto life_after_a_round = [&](int flows) {
    const Instant started = now;
    const Instant broke = now += 1s;
    for (int flow = 0; flow < flows; ++flow) {
      decoy.broke(287, started, broke);
    }
    while (decoy.horizon() == 287 && now < broke + 10min) {
      decoy.expire_verdicts(now += 100ms);
    }
    return (now - broke) / 1s;
  };
  EXPECT_EQ(life_after_a_round(20), 2);
  for (const int seconds : {4, 8, 16, 32, 64, 64}) {
    EXPECT_EQ(life_after_a_round(1), seconds);
  }
  decoy.reached(300);
  EXPECT_EQ(life_after_a_round(3), 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CutFlows, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace refract::client
