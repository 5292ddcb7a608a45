#include "tap/relay_choice.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tap/setup.hpp"
#include "wire/backplane/load.hpp"

namespace refract::tap {
namespace {

using backplane::Load;

// Four route groups of two taps, and 20 relays with room for 20,000 tunnels each.
class RouteGroups : public testing::Test {
 protected:
  static constexpr size_t kGroups = 4;
  static constexpr uint16_t kRelays = 20;

  RouteGroups() {
    config::Fleet fleet;
    for (uint16_t index = 0; index < 2 * kGroups; ++index) {
      config::Tap& tap = fleet.taps.emplace_back();
      tap.id = 100 + index;
      tap.clients = {Prefix::parse(fmt::format("198.18.{}.0/24", index % kGroups)).value()};
    }
    for (uint16_t id = 1; id <= kRelays; ++id) {
      fleet.relays.emplace_back().id = id;
      fleet.relays.back().shards = 1;
    }
    std::vector<backplane::PairKey> keys(kPairKeys);
    for (const config::Tap& tap : fleet.taps) {
      Shared* shared = taps_.emplace_back(std::make_unique<Shared>()).get();
      apply_fleet({.shared = shared, .pair_keys = keys}, fleet, tap, {});
    }
    for (uint16_t id = 1; id <= kRelays; ++id) {
      change(id, [](Peer& shard) {
        shard.accepting = true;
        shard.heard = kNow;
        shard.patience = 1s;
      });
    }
  }

  void change(uint16_t relay, const std::function<void(Peer&)>& how) {
    for (const auto& shared : taps_) {
      how(shared->peer(shared->find_peer({relay})));
    }
  }

  uint16_t open_tunnel(size_t tap) {
    const uint16_t relay = choose_relay(*taps_[tap], random_.u64(), kNow)->id.node;
    ++tunnels_[relay];
    change(relay, [](Peer& shard) { shard.load += Load::kAllTunnels / 20'000; });
    return relay;
  }

  static size_t group_of(uint16_t relay) { return (relay - 1) % kGroups; }

  static constexpr Instant kNow{1h};
  crypto::Random random_{crypto::Key{1}};
  std::vector<std::unique_ptr<Shared>> taps_;
  std::map<uint16_t, int> tunnels_;
};

TEST_F(RouteGroups, ACrowdedShardHearsOfRoomOnlyWhileAnotherHasSome) {
  const auto set_step = [&](uint16_t relay, uint32_t step) {
    change(relay, [&](Peer& shard) { shard.load = Load{step}.pack(); });
  };
  const auto relieved = [&] { return shards_to_relieve(*taps_[0], random_.u64(), kNow).size(); };
  EXPECT_EQ(relieved(), 0);
  for (uint16_t id = 1; id < kRelays; ++id) {
    set_step(id, Load::kCrowded);
  }
  EXPECT_EQ(relieved(), kRelays - 1);
  set_step(kRelays, Load::kCrowded - 1);
  EXPECT_EQ(relieved(), 0);
}

TEST_F(RouteGroups, EachKeepsToRelaysOfItsOwn) {
  for (int count = 0; count < 20'000; ++count) {
    const size_t tap = random_.below(taps_.size());
    ASSERT_EQ(group_of(open_tunnel(tap)), tap % kGroups) << count;
  }
}

TEST_F(RouteGroups, FewUsersArePackedOnFewShardsAndManyUseThemAll) {
  for (uint16_t relay = 1; relay <= kRelays; ++relay) {
    change(relay, [](Peer& shard) { shard.is_dealt = true; });
  }
  for (int count = 0; count < 1000; ++count) {
    open_tunnel(random_.below(taps_.size()));
  }
  EXPECT_EQ(tunnels_.size(), 8);
  for (int count = 0; count < 9000; ++count) {
    open_tunnel(random_.below(taps_.size()));
  }
  for (uint16_t relay = 1; relay <= kRelays; ++relay) {
    EXPECT_NEAR(tunnels_[relay], 500, 25) << relay;
  }
}

TEST_F(RouteGroups, ACrowdedShardGetsNewUsersOnlyIfAllAre) {
  for (uint16_t relay = 1; relay < kRelays; ++relay) {
    change(relay, [](Peer& shard) { shard.load = Load{.step = Load::kCrowded}.pack(); });
  }
  change(kRelays, [](Peer& shard) { shard.load = Load{.step = Load::kCrowded - 1}.pack(); });
  for (int count = 0; count < 50; ++count) {
    ASSERT_EQ(open_tunnel(0), kRelays);
  }
  change(kRelays, [](Peer& shard) { shard.load = Load{.step = Load::kCrowded}.pack(); });
  EXPECT_EQ(group_of(open_tunnel(0)), 0);
}

TEST_F(RouteGroups, OneWithMostOfTheUsersSpillsOver) {
  constexpr int kEach = 2000;
  for (int count = 0; count < kEach * kRelays; ++count) {
    open_tunnel(count % 4 == 0 ? random_.below(taps_.size()) : 0);
  }
  for (const auto& [relay, tunnels] : tunnels_) {
    EXPECT_LE(tunnels, 1.3 * kEach) << relay;
  }
}

TEST_F(RouteGroups, OneWhoseRelaysAreBusyFarOrFullUsesOthers) {
  const std::array<std::function<void(Peer&)>, 3> troubles{
      [](Peer& shard) { shard.load = Load{.step = 2}.pack(); },
      [](Peer& shard) { shard.round_trip_us = 5000; },
      [](Peer& shard) { shard.accepting = false; }};
  for (size_t group = 0; group < troubles.size(); ++group) {
    for (uint16_t relay = 1 + group; relay <= kRelays; relay += kGroups) {
      change(relay, troubles[group]);
    }
    int own = 0;
    for (int count = 0; count < 200; ++count) {
      own += group_of(open_tunnel(group)) == group ? 1 : 0;
    }
    EXPECT_LT(own, 25) << group;
  }
}

TEST_F(RouteGroups, ARelayThatIsOutOfDateDrawsNobodyThoughItIsIdleAndNear) {
  for (uint16_t relay = 1; relay <= kRelays; ++relay) {
    change(relay, [&](Peer& shard) {
      shard.load =
          relay == kRelays ? Load{.step = 5, .misses = 1}.pack() : Load{.misses = 3}.pack();
      shard.round_trip_us = relay == kRelays ? 5000 : 100;
    });
  }
  for (int count = 0; count < 200; ++count) {
    ASSERT_EQ(open_tunnel(0), kRelays);
  }
}

TEST_F(RouteGroups, NorDoesOneWhoseFilesAreOlderThanHalfOfTheOthers) {
  const auto drawn_beside = [&](uint16_t updated, uint32_t edition_of_the_rest) {
    for (uint16_t relay = 1; relay <= kRelays; ++relay) {
      change(relay, [&](Peer& shard) {
        shard.edition = relay <= updated ? 2000 : edition_of_the_rest;
        shard.round_trip_us = relay <= updated ? 5000 : 100;
      });
    }
    int drawn = 0;
    for (int count = 0; count < 200; ++count) {
      drawn += open_tunnel(0) > updated ? 1 : 0;
    }
    return drawn;
  };
  EXPECT_EQ(drawn_beside(kRelays / 2, 1000), 0);
  EXPECT_GT(drawn_beside(1, 1000), 100) << "a change that has reached one relay";
  EXPECT_GT(drawn_beside(kRelays / 2, 0), 100) << "relays that tell none";
}

TEST_F(RouteGroups, NorDoesOneThatLacksATapOrListsOthers) {
  for (uint16_t relay = 1; relay <= kRelays; ++relay) {
    change(relay, [&](Peer& shard) {
      shard.roster = taps_[0]->roster + (relay == 1 ? 1 : 0);
      shard.load = Load{.step = relay == 5 ? Load::kSteps : 0}.pack();
      shard.round_trip_us = relay == 1 || relay == 5 ? 100 : 5000;
    });
  }
  for (int count = 0; count < 200; ++count) {
    const uint16_t relay = open_tunnel(0);
    ASSERT_TRUE(relay != 1 && relay != 5) << relay;
  }
}

TEST_F(RouteGroups, ClientsThatAreOutOfDateChangeNoChoice) {
  for (uint16_t relay = 1; relay <= kRelays; ++relay) {
    change(relay, [&](Peer& shard) {
      shard.load = Load{.misses = group_of(relay) == 0 ? 8U : 7U}.pack();
    });
  }
  for (int count = 0; count < 50; ++count) {
    ASSERT_EQ(group_of(open_tunnel(0)), 0);
  }
}

}  // namespace
}  // namespace refract::tap
