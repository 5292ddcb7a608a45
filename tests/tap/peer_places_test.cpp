// Relays are replaced by others with new ids, until a tap has known more than it has places.

#include "tap/path_fixture.hpp"
#include "wire/error.hpp"

namespace refract::tap::test {
namespace {

class PeerPlaces : public Path {
 protected:
  // The last ones left so long before.
  void replace_relays(Duration pause) {
    shared().shards_heard = path->now();
    for (Peer& peer : shared().peers) {
      if (peer.id.node != 0 && !peer.listed) {
        peer.unlisted_at = (peer.unlisted_at == Instant{} ? path->now() : peer.unlisted_at) - pause;
      }
    }
    fleet.relays.resize(100, fleet.relays[0]);
    for (config::Relay& each : fleet.relays) {
      each.id = next_id++;
      each.shards = 8;
    }
    reconfigure();
  }

  void replace_relays_often(Duration pause) {
    for (int round = 0; round < 20; ++round) {
      replace_relays(pause);
    }
  }

  uint16_t next_id = 100;
};

INSTANTIATE_TEST_SUITE_P(Both, PeerPlaces, testing::Values("native", "kernel"),
                         [](const auto& test) { return test.param; });

TEST_P(PeerPlaces, ThoseThatLeftLongAgoMakeRoom) {
  replace_relays_often(kLongLinger + 1s);
  for (const config::Relay& each : fleet.relays) {
    for (unsigned shard = 0; shard < each.shards; ++shard) {
      ASSERT_NE(shared().find_peer({each.id, static_cast<uint16_t>(shard)}), Shared::kNoPeer);
    }
  }
  EXPECT_NE(shared().find_peer({2}), Shared::kNoPeer);
}

TEST_P(PeerPlaces, ATapTakesTheLargestFleet) {
  size_t left = config::kMaxPeers - fleet.taps.size();
  for (const config::Relay& each : fleet.relays) {
    left -= each.shards;
  }
  while (left > 0) {
    config::Relay& added = fleet.relays.emplace_back(fleet.relays[0]);
    added.id = next_id++;
    added.shards = std::min<size_t>(left, 26);
    left -= added.shards;
  }
  ASSERT_NO_THROW(reconfigure());
  for (const config::Relay& each : fleet.relays) {
    for (unsigned shard = 0; shard < each.shards; ++shard) {
      const backplane::PeerId id{each.id, static_cast<uint16_t>(shard)};
      ASSERT_EQ(shared().peer(shared().find_peer(id)).id, id);
    }
  }
  EXPECT_EQ(ask<WatchReply>(relay, Watch{flow.id}).status, Status::kOk);
}

TEST_P(PeerPlaces, NoIdPassesForAnother) {
  EXPECT_EQ(shared().find_peer({kFirstRelay - 1, kShardsOfANode}), Shared::kNoPeer);
  EXPECT_EQ(shared().find_peer({kFirstRelay + kPairKeys}), Shared::kNoPeer);
  EXPECT_EQ(shared().find_peer({}), Shared::kNoPeer);
}

TEST_P(PeerPlaces, ThoseWhoseFlowsMayLiveDoNot) {
  EXPECT_THROW(replace_relays_often(0s), refract::Error);
}

TEST_P(PeerPlaces, OneThatReturnsIsHeardButNoReplayOfIt) {
  relay.port.send(*relay.port.find(1), Watch{flow.id}, path->now());
  const Bytes old = next_frame(relay);
  ASSERT_EQ(send(Interface::kBackplane, old).to_backplane.size(), 1);
  const uint32_t place = shared().find_peer({kFirstRelay});
  replace_relays_often(kLongLinger + 1s);
  ASSERT_NE(shared().peer(place).id.node, kFirstRelay);
  fleet = small_fleet();
  reconfigure();
  EXPECT_THAT(send(Interface::kBackplane, old).to_backplane, IsEmpty());
  for (int pings = 0; pings < 2; ++pings) {
    relay.port.ping(*relay.port.find(1), path->now());
    greet(relay);
  }
  ++flow.id.key.client.port;
  EXPECT_EQ(ask<WatchReply>(relay, Watch{flow.id}).status, Status::kOk);
}

}  // namespace
}  // namespace refract::tap::test
