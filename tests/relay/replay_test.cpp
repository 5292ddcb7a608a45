#include <gtest/gtest.h>

#include "known_bug.hpp"
#include "relay/conversation.hpp"
#include "tunnel/lane.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;

struct ReplayTest : testing::Test {
  explicit ReplayTest(const config::Fleet& fleet = small_fleet()) : rig(fleet) {}

  // The same hello and request as client `number`'s, from another port if it is a replay.
  bool is_claimed(uint32_t number, uint64_t tunnel, uint16_t port_shift = 0,
                  tunnel::Lane* lane = nullptr,
                  backplane::Status verdict = backplane::Status::kOk) {
    Conversation& talk = talks.emplace_back(rig, number);
    talk.flow.key.client.port += port_shift;
    talk.offer.tunnel = tunnel;
    rig.take<backplane::Claim>();
    rig.take(Kind::kEmit);
    talk.offer.frame_groups = lane != nullptr ? 30 : 0;
    talk.offer_in_time(lane);
    if (rig.take<backplane::Claim>().empty()) {
      return false;
    }
    talk.answer_claim(verdict);
    talk.acknowledge(Kind::kOwnReply, 1);
    return true;
  }

  uint64_t tunnel_of(Conversation& talk) { return greeting_of(talk).tunnel; }

  tunnel::Greeting greeting_of(Conversation& talk) {
    size_t offset = talk.heard().size();
    rig.wait(25ms);
    talk.hear(rig);
    tunnel::Lane lane(tunnel::Role::kClient, talk.tag.secret);
    tls::RecordSplitter splitter;
    for (ByteView rest = talk.heard().subspan(offset); const auto record = splitter.next(rest);
         offset += record->size()) {
      lane.open(offset, *record, rig.now);
    }
    return lane.greeting().value();
  }

  Rig rig;
  std::deque<Conversation> talks;
};

TEST_F(ReplayTest, ATunnelThatFollowsAnotherHasItsExitKeyAndAnIdOfItsOwn) {
  ASSERT_TRUE(is_claimed(0, 0));
  const uint64_t first = tunnel_of(talks.back());
  ASSERT_TRUE(is_claimed(2, tunnel::id_to_follow(first)));
  const uint64_t second = tunnel_of(talks.back());
  EXPECT_NE(second, first);
  EXPECT_EQ(tunnel::exit_key(second), tunnel::exit_key(first));
  ASSERT_TRUE(is_claimed(4, 0));
  EXPECT_NE(tunnel::exit_key(tunnel_of(talks.back())), tunnel::exit_key(first));
}

struct FullRelay : ReplayTest {
  static config::Fleet fleet() {
    config::Fleet fleet = small_fleet();
    fleet.relays[0].max_flows = 4;
    return fleet;
  }
  FullRelay() : ReplayTest(fleet()) {}
};

TEST_F(FullRelay, KeepsOneFlowForATunnelThatHasNone) {
  ASSERT_TRUE(is_claimed(0, 0));
  const uint64_t tunnel = tunnel_of(talks.back());
  // Nothing is acknowledged, so the flow leaves its tunnel.
  rig.wait(20s);
  for (uint32_t number = 2; rig.stats().flows < 4; number += 2) {
    Conversation other(rig, number, 1ms);
    other.offer.tunnel = 77;
    other.hello();
    other.answer_watch(Conversation::kGate, true);
    other.answer_watch(Conversation::kUpTap, false);
  }
  EXPECT_FALSE(is_claimed(20, 0));
  EXPECT_TRUE(is_claimed(22, tunnel));
  EXPECT_FALSE(is_claimed(24, tunnel));
  EXPECT_EQ(rig.stats().flows, 5);
}

TEST_F(ReplayTest, AFirstFlowServesOnce) {
  ASSERT_TRUE(is_claimed(0, 0));
  EXPECT_FALSE(is_claimed(0, 0, 100));
  EXPECT_EQ(rig.stats()[Outcome::kRepeatedTag], 1);
}

TEST_F(ReplayTest, AFlowThatJoinedServesOnce) {
  ASSERT_TRUE(is_claimed(0, 0));
  const uint64_t tunnel = tunnel_of(talks.back());
  ASSERT_TRUE(is_claimed(2, tunnel));
  EXPECT_TRUE(is_claimed(4, tunnel));
  EXPECT_FALSE(is_claimed(2, tunnel, 100));
  EXPECT_EQ(rig.stats()[Outcome::kRepeatedTag], 1);
}

TEST_F(ReplayTest, FramesInACookieCountOnlyOnceAClaimHasWonAndNeverTwice) {
  ASSERT_TRUE(is_claimed(0, 0));
  const tunnel::Greeting greeting = greeting_of(talks.back());
  const crypto::Tag& tag = talks.back().tag;
  const auto client = std::make_shared<tunnel::Tunnel>(
      tunnel::Role::kClient,
      accept_welcome(greeting, tag.secret, tag.ephemeral, crypto::public_key(kStationKey)).value(),
      tunnel::Limits{});
  client->write(client->open({"198.18.0.1", 443}).value(), as_bytes("once"));
  const auto offer = [&](uint32_t number, backplane::Status verdict) {
    tunnel::Lane lane(tunnel::Role::kClient, Conversation(rig, number).tag.secret);
    lane.attach(client);
    return is_claimed(number, greeting.tunnel, 0, &lane, verdict);
  };

  ASSERT_TRUE(offer(2, backplane::Status::kUnknown));
  rig.wait(10ms);
  EXPECT_TRUE(rig.egress.peers.empty());
  ASSERT_TRUE(offer(4, backplane::Status::kOk));
  rig.wait(10ms);
  ASSERT_EQ(rig.egress.peers.size(), 1);
  rig.egress.peers[0].become(Socket::State::kOpen, rig.now);
  ASSERT_TRUE(offer(6, backplane::Status::kOk));
  rig.wait(10ms);
  EXPECT_EQ(client->counters().resent, 2 * client->counters().sent);
  EXPECT_EQ(rig.egress.peers.size(), 1);
  EXPECT_EQ(as_text(rig.egress.peers[0].received), "once");
}

TEST_F(ReplayTest, AFirstFlowServesOnceThoughItsRelayRestarts) {
  ASSERT_TRUE(is_claimed(0, 0));
  Rig restarted(small_fleet(), 2);
  Conversation replay(restarted, 0);
  replay.flow.key.client.port += 100;
  ASSERT_EQ(replay.tag.random, talks.front().tag.random);
  replay.offer_in_time();
  KNOWN_BUG(37, { EXPECT_TRUE(restarted.take<backplane::Claim>().empty()); });
}

using JoiningFlows = ReplayTest;

TEST_F(JoiningFlows, ALightUsersAreTakenWhenAHeavyUsersAreRefused) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_flows = 100;
  rig.reload(fleet);
  ASSERT_TRUE(is_claimed(0, 0));
  const uint64_t light = tunnel_of(talks.back());
  ASSERT_TRUE(is_claimed(2, 0));
  const uint64_t heavy = tunnel_of(talks.back());
  for (uint32_t number = 4; number < 200 && is_claimed(number, heavy); ++number) {
  }
  ASSERT_EQ(rig.stats()[Outcome::kFlowLimit], 1);
  EXPECT_TRUE(is_claimed(1, light));
}

}  // namespace
}  // namespace refract::relay
