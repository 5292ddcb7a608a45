// What a session does when the relay's uplink or resolver may be dead.

#include "relay/session_fixture.hpp"

namespace refract::relay {
namespace {

using tunnel::Ending;

TEST_F(SessionTest, DialsWithNoPortShowBesideTheMissesThatEveryRelayHas) {
  context.settings->misses().add(12, now);
  const uint32_t of_a_sound_relay = misses();
  context.settings->moved_dials().add(50, now);
  EXPECT_EQ(misses(), of_a_sound_relay + 2) << "more would favour a relay that is out of date";
}

TEST_F(SessionTest, ARelayThatReachesNoDestinationSendsItsUsersAwayUntilADecoyAnswers) {
  dial_in_vain();
  go_on(3s);
  EXPECT_EQ(client->ending(id), std::nullopt);
  go_on(2s);
  EXPECT_EQ(client->ending(id), Ending::kTunnelLost);
  EXPECT_EQ(context.uplink.outage(), Outage::kUplink);
  go_on(20s);
  ASSERT_EQ(probes().size(), 1);
  probes()[0]->become(Socket::State::kOpen, now);
  EXPECT_EQ(context.uplink.outage(), Outage::kNone);
  go_on(20s);
  EXPECT_TRUE(probes().empty());
}

TEST_F(SessionTest, ItDoesNotWaitForASilentDialToTimeOut) {
  connect();
  exchange();
  id = client->open({"198.18.0.1", 443}).value();
  go_on(7s);
  EXPECT_EQ(client->ending(id), Ending::kTunnelLost);
}

TEST_F(SessionTest, ADeadResolverSendsUsersAwayThoughDecoysAnswer) {
  id = client->open({"site.example", 443}).value();
  exchange();
  egress.queries.at(0).listener->handle_no_answer(now);
  exchange();
  probes().at(0)->become(Socket::State::kOpen, now);
  go_on(5s);
  EXPECT_EQ(client->ending(id), Ending::kTunnelLost);
  EXPECT_EQ(context.uplink.outage(), Outage::kResolver);
  ASSERT_EQ(egress.queries.back().name, "decoy.example.");
  egress.queries.back().answer({"198.18.4.1"}, now);
  EXPECT_EQ(context.uplink.outage(), Outage::kNone);
}

TEST_F(SessionTest, OneNameWhoseServersAreDeadDoesNot) {
  id = client->open({"lame.example", 443}).value();
  exchange();
  egress.queries.at(0).listener->handle_no_answer(now);
  exchange();
  probes().at(0)->become(Socket::State::kOpen, now);
  egress.queries.at(1).answer({"198.18.4.1"}, now);
  go_on(100ms);
  egress.queries.at(2).listener->handle_no_answer(now);
  exchange();
  EXPECT_EQ(client->ending(id), Ending::kUnknownHost);
  EXPECT_EQ(context.stats.own_failures, 0);
  go_on(10s);
  EXPECT_EQ(context.uplink.outage(), Outage::kNone);
}

TEST_F(SessionTest, TheRelaysOtherShardsFindOutWithNoUserOfTheirOwn) {
  Uplink another(context.settings, egress, context.timers);
  another.review(now);
  EXPECT_TRUE(egress.peers.empty());
  dial_in_vain();
  go_on(5s);
  another.review(now);
  go_on(5s);
  EXPECT_EQ(another.outage(), Outage::kUplink);
}

TEST_F(SessionTest, APauseOfTheRelayIsNoDeadUplink) {
  dial_in_vain();
  now += 10s;
  serve();
  EXPECT_EQ(context.uplink.outage(), Outage::kNone);
}

// Whether a decoy had answered before.
struct IdleBan : SessionTest, testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Both, IdleBan, testing::Bool());

TEST_P(IdleBan, AnIdleRelayThatTheDecoysHaveBannedKeepsNoUserOut) {
  if (GetParam()) {
    dial_in_vain();
    probes().at(0)->become(Socket::State::kOpen, now);
    go_on(1s);
  }
  dial_in_vain();
  for (int second = 0; second < 60; ++second, go_on(1s)) {
    ASSERT_TRUE(takes_new_users());
  }
  EXPECT_EQ(context.uplink.outage(), Outage::kUplink);
  come_back();
  connect();
  exchange();
  EXPECT_EQ(context.uplink.outage(), Outage::kNone);
  EXPECT_EQ(misses(), 0);
}

// A download goes on while no decoy answers.
struct BannedSessionTest : SessionTest {
  void download_for(Duration span) {
    id = download;
    for (const Instant end = now + span; now < end; go_on(1s)) {
      sound.unread = noise(100);
      sound.become(Socket::State::kOpen, now);
      exchange();
      ASSERT_EQ(read().size(), 100);
    }
  }

  void SetUp() override {
    download_for(1s);
    dial_in_vain();
    download_for(6s);
  }

  FakeEgress::Peer& sound = connect();
  const tunnel::StreamId download = id;
};

TEST_F(BannedSessionTest, ABanByTheDecoysIsNoDeadUplink) {
  for (int again = 0; again < 5; ++again) {
    EXPECT_EQ(context.uplink.outage(), Outage::kNone);
    EXPECT_EQ(misses(), 0);
    dial_in_vain();
    download_for(20s);
  }
}

TEST_F(BannedSessionTest, NorIsItOnAShardWithNoStream) {
  Uplink another(context.settings, egress, context.timers);
  for (int second = 0; second < 10; ++second) {
    context.uplink.review(now);
    another.review(now);
    for (FakeEgress::Query& query : egress.queries) {
      if (query.listener != nullptr) {
        query.answer({"198.18.4.1"}, now);
      }
    }
    download_for(1s);
    EXPECT_EQ(another.outage(), Outage::kNone);
  }
}

TEST_F(BannedSessionTest, AFirewallThatAdmitsNoNewConnectionIsOne) {
  dial_in_vain("198.18.0.2");
  dial_in_vain("198.18.0.3");
  download_for(1s);
  EXPECT_EQ(context.uplink.outage(), Outage::kUplink);
  EXPECT_EQ(misses(), 15);
}

TEST_F(BannedSessionTest, OldBytesExcuseNothing) {
  go_on(65s);
  EXPECT_EQ(context.uplink.outage(), Outage::kUplink);
}

TEST_F(SessionTest, AUserWhoAsksForDeadNamesKeepsTheTunnel) {
  connect();
  for (int name = 0; name < 20; ++name) {
    id = client->open({"gone.example", 443}).value();
    exchange();
    egress.queries.back().answer({}, now);
    exchange();
    ASSERT_EQ(client->ending(id), Ending::kUnknownHost);
  }
  EXPECT_FALSE(client->poll_message());
  connect().unread = noise(100);
  exchange();
  EXPECT_EQ(read().size(), 100);
}

TEST_F(SessionTest, AUserWhoseDestinationIsDownStaysWhileOthersAreAnswered) {
  for (int round = 0; round < 20; ++round) {
    const tunnel::StreamId failing = client->open({"198.18.0.2", 443}).value();
    exchange();
    FakeEgress::Peer& down = egress.peers.back();
    connect();
    exchange();
    down.become(Socket::State::kUnreachable, now);
    exchange();
    egress.peers.back().become(Socket::State::kUnreachable, now);
    exchange();
    ASSERT_EQ(client->ending(failing), Ending::kUnreachable);
  }
  EXPECT_EQ(egress.peers.size(), 60) << "no decoy need be asked";
  EXPECT_FALSE(client->poll_message());
}

TEST_F(SessionTest, SoDoesOneWhoIsAloneAndThatCostsADecoyOneConnectionASecond) {
  const Instant start = now;
  for (int round = 0; round < 20; ++round) {
    dial_in_vain();
    while (!client->ending(id)) {
      for (FakeEgress::Peer* probe : probes()) {
        probe->become(Socket::State::kOpen, now);
      }
      go_on(10ms);
      if (probes().empty() && egress.peers.back().listener != nullptr) {
        egress.peers.back().become(Socket::State::kUnreachable, now);
      }
    }
    ASSERT_EQ(client->ending(id), Ending::kUnreachable);
  }
  EXPECT_LE(egress.peers.size() - 40, (now - start) / 1s + 1);
  EXPECT_EQ(misses(), 0);
  EXPECT_FALSE(client->poll_message());
}

}  // namespace
}  // namespace refract::relay
