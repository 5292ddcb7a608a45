// Whose datagrams a tap obeys.

#include "known_bug.hpp"
#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

TEST_P(Path, ADatagramCountsOnceAndOnlyUnaltered) {
  own_at_gate();
  relay.port.send(*relay.port.find(1), Kind::kEmit, emit_number(flow.id, 1), flow.down(1000, 1447),
                  path->now());
  const Bytes frame = next_frame(relay);
  for (size_t i = kOuterSize; i < frame.size(); ++i) {
    Bytes altered = frame;
    altered[i] ^= 1;
    const Effects effects = send(Interface::kBackplane, altered);
    EXPECT_TRUE(effects.to_client.empty() && effects.to_backplane.empty()) << "byte " << i;
  }
  EXPECT_EQ(send(Interface::kBackplane, frame).to_client.size(), 1);
  EXPECT_THAT(send(Interface::kBackplane, frame).to_client, IsEmpty());
}

TEST_P(Path, ARestartedRelayIsHeardAndItsOldDatagramsAreNot) {
  relay.port.send(*relay.port.find(1), Own{flow.id, 1, 2}, path->now());
  const Bytes delayed = next_frame(relay);
  MockRelay restarted(relay.id, {&self(), 1}, 78);
  greet(restarted);
  send(Interface::kBackplane, delayed);
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(0, 100)));
  tell(restarted, Kind::kOwn, 0, bytes_of(Own{flow.id, 1, 2}));
  EXPECT_FALSE(passes(Side::kDecoy, flow.down(0, 100)));
}

TEST_P(Path, ARelayThatIsNoLongerListedIsIgnored) {
  own_at_gate();
  fleet.relays.erase(fleet.relays.begin());
  reconfigure();
  EXPECT_THAT(emit(relay, 1, flow.down(1000, 10)).to_client, IsEmpty());
}

// Every node with a private key of its own, as refractctl makes them.
config::NodeKeys keys_of(uint16_t node) {
  const auto own = [](uint16_t id) { return crypto::Random(id).key(); };
  config::NodeKeys keys = tap_keys();
  keys.own = own(node);
  for (const config::Node& peer : small_fleet().nodes()) {
    keys.peers[peer.id] = crypto::public_key(own(peer.id));
  }
  return keys;
}

TEST_P(Path, AllThatOneNodeHasDoesNotLetItSpeakAsAnother) {
  apply_fleet(path->tables(), fleet, self(), keys_of(self().id));
  const auto silences = [&](uint16_t whose_keys) {
    MockRelay speaker(relay.id, {&self(), 1}, 78, 1, keys_of(whose_keys));
    // Both can be read off the wire.
    speaker.port.find(1)->channel = {.boot = shared().self.boot, .sent = 1000};
    tell(speaker, Kind::kOwn, 0, bytes_of(Own{flow.id, 1, 2}));
    return !passes(Side::kDecoy, flow.down(0, 100));
  };
  EXPECT_FALSE(silences(2));
  EXPECT_FALSE(silences(other.id));
  EXPECT_TRUE(silences(relay.id));
}

TEST(PairKeys, NoPartOfOneIsAnothers) {
  const PairKey ours = keys_of(1).pair_key(1, kFirstRelay);
  EXPECT_EQ(to_bytes(bytes_of(ours)),
            to_bytes(bytes_of(keys_of(kFirstRelay).pair_key(kFirstRelay, 1))));
  config::NodeKeys unaware = keys_of(1);
  unaware.peers.clear();
  for (const PairKey& theirs : {keys_of(2).pair_key(2, kFirstRelay), keys_of(1).pair_key(1, 2),
                                unaware.pair_key(1, kFirstRelay)}) {
    for (size_t word = 0; word < sizeof ours / 8; ++word) {
      ASSERT_NE(raw::word(&ours, word), raw::word(&theirs, word));
    }
  }
}

TEST_P(Path, ATapCannotSpeakForAFlow) {
  from_client(flow.syn());
  from_decoy(flow.syn_ack());
  const auto is_answered = [&]<typename Body>(const Body& body) {
    return !tell(neighbour(), Body::kKind, 0, bytes_of(body)).to_backplane.empty();
  };
  EXPECT_FALSE(is_answered(Watch{flow.id}));
  EXPECT_FALSE(is_answered(Claim{flow.id}));
  EXPECT_FALSE(is_answered(Own{flow.id, 1, 2}));
  EXPECT_FALSE(is_answered(Release{flow.id, 1}));
  EXPECT_THAT(emit(neighbour(), 1, flow.down(0, 10)).to_backplane, IsEmpty());
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(0, 100)));
  EXPECT_TRUE(is_answered(Inquiry{flow.id}));
}

TEST_P(Path, ARelayCannotVouchForAnothersFlow) {
  const Restore copy{.flow = flow.id, .lease = 100s, .owner = {relay.id}, .epoch = 1, .gate = 2};
  tell(other, Kind::kRestore, 0, bytes_of(copy));
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(0, 100)));
  tell(neighbour(), Kind::kRestore, 0, bytes_of(copy));
  EXPECT_FALSE(passes(Side::kDecoy, flow.down(0, 100)));
}

TEST_P(Path, AGateLetsOnlyAFlowsOwnerEndIt) {
  own_at_gate();
  ASSERT_EQ(emit(relay, 1, flow.down(1000, 10)).to_client.size(), 1);
  ask(other, Release{flow.id, 1});
  EXPECT_EQ(emit(relay, 1, flow.down(1010, 10)).to_client.size(), 1);
}

TEST_P(Path, AStolenRelayEndsNoFlowOfAnother) {
  ASSERT_EQ(ask(relay, Own{flow.id, 1, 2}).status, Status::kOk);
  ask(other, Release{flow.id, 2});
  KNOWN_BUG(42, { EXPECT_EQ(ask(relay, Own{flow.id, 1, 2}).status, Status::kOk); });
}

TEST_P(Path, NoDatagramShowsAUsersAddress) {
  own_at_gate();
  relay.port.send(*relay.port.find(1), Kind::kEmit, emit_number(flow.id, 1), flow.down(1000, 10),
                  path->now());
  const Bytes frame = next_frame(relay);
  const ByteView address = ByteView(flow.id.key.client.address.bytes).last(4);
  KNOWN_BUG(1456, { EXPECT_TRUE(std::ranges::search(frame, address).empty()); });
}

TEST_P(Path, AFlowGetsAnotherOwnerOnlyOnceForEachTimeThatItsGateAsks) {
  own_at_gate();
  EXPECT_EQ(ask<ClaimReply>(other, Claim{flow.id, 0, 2}).status, Status::kTaken);
  for (const uint16_t epoch : {1, 2}) {
    EXPECT_EQ(ask(other, Own{flow.id, epoch, 1}).status, Status::kTaken);
    EXPECT_THAT(emit(other, epoch, flow.down(1000, 10)).to_client, IsEmpty());
  }
  EXPECT_EQ(emit(relay, 1, flow.down(1000, 10)).to_client.size(), 1);
  offer_flows(path->tables());
  EXPECT_EQ(ask<ClaimReply>(other, Claim{flow.id, 0, 2}).status, Status::kOk);
  EXPECT_EQ(ask<ClaimReply>(relay, Claim{flow.id, 0, 3}).status, Status::kTaken);
}

}  // namespace
}  // namespace refract::tap::test
