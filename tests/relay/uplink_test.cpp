#include "relay/egress/uplink.hpp"

#include <map>
#include <ranges>

#include "relay/session_fixture.hpp"

namespace refract::relay {
namespace {

using tunnel::Ending;

struct UplinkTest : SessionTest {
  // As a shard does.
  void run_for(Duration span) {
    for (const Instant end = now + span; now < end; now += 50ms) {
      context.uplink.review(now);
      for (FakeEgress::Peer* probe : decoys_answer ? probes() : decltype(probes())()) {
        probe->become(Socket::State::kOpen, now);
      }
      if (resolver_answers) {
        answer_for_the_decoy();
      }
      exchange(1);
    }
  }

  void answer_for_the_decoy() {
    const auto open = std::ranges::find_if(egress.queries, [](const FakeEgress::Query& query) {
      return query.listener != nullptr && query.name == "decoy.example.";
    });
    if (open != egress.queries.end()) {
      open->answer({"198.18.4.1"}, now);
    }
  }

  void associate() {
    id = client->open(tunnel::Destination::association()).value();
    run_for(1s);
  }

  bool was_confirmed() {
    bool confirmed = false;
    while (const auto event = client->poll_event()) {
      confirmed |= event->stream == id && event->kind == tunnel::Event::Kind::kConfirmed;
    }
    return confirmed;
  }

  bool decoys_answer = false;
  bool resolver_answers = false;
};

TEST_F(UplinkTest, AStreamThatOnlyListensShowsALastingOutageAndWaits) {
  const FakeEgress::Peer& peer = connect();
  run_for(35s);
  EXPECT_EQ(client->ending(id), std::nullopt);
  EXPECT_EQ(context.uplink.outage(), Outage::kUplink);
  run_for(2min);
  EXPECT_EQ(client->ending(id), std::nullopt);
  EXPECT_FALSE(peer.got_reset());
}

TEST_F(UplinkTest, ATrialThatFailsKeepsNoUserAway) {
  const Instant asked = context.settings->last_trial() = now;
  run_for(10s);
  EXPECT_LT(context.settings->last_success().load(), asked);
  EXPECT_EQ(context.uplink.outage(), Outage::kNone);
  EXPECT_TRUE(takes_new_users());
  EXPECT_EQ(misses(), 0);
  decoys_answer = true;
  context.settings->last_trial() = now;
  run_for(1s);
  EXPECT_EQ(context.uplink.judge_way_out(now, now), Uplink::Verdict::kWorks);
}

TEST_F(UplinkTest, ItOutlivesAShortOne) {
  const FakeEgress::Peer& peer = connect();
  exchange();
  dial_in_vain();
  run_for(38s);
  decoys_answer = true;
  run_for(2min);
  EXPECT_FALSE(peer.got_reset());
}

TEST_F(UplinkTest, ARequestThatTheRelayHoldsDrawsNoErrorAndArrivesLater) {
  FakeEgress::Peer& peer = connect();
  peer.room = 100;
  exchange();
  const Bytes upload = noise(20'000);
  client->write(id, upload);
  client->finish(id);
  run_for(5min);
  ASSERT_FALSE(client->failing(id) || peer.got_reset());
  peer.room = SIZE_MAX;
  run_for(3s);
  EXPECT_EQ(peer.received, upload);
  EXPECT_TRUE(peer.got_fin && client->has_receipt(id));
}

TEST_F(UplinkTest, AServerWhoseOwnBytesHadAllArrivedGetsTheFinOfAWholeUpload) {
  FakeEgress::Peer& peer = connect();
  peer.room = 0;
  peer.sent_fin = true;
  exchange();
  ASSERT_EQ(client->ending(id), Ending::kFinished);
  client->give_receipt(id);
  client->write(id, Bytes(1000));
  client->finish(id);
  run_for(55s);
  ASSERT_FALSE(client->failing(id));
  peer.room = SIZE_MAX;
  run_for(2s);
  EXPECT_EQ(peer.received.size(), 1000);
  EXPECT_TRUE(peer.got_fin && !peer.got_reset());
}

struct BlockedUpload : UplinkTest {
  BlockedUpload() {
    peer.room = 100;
    exchange();
    upload = noise(client->writable(id));
    client->write(id, upload);
  }

  FakeEgress::Peer& peer = connect();
  Bytes upload;
};

TEST_F(BlockedUpload, WhatTheClientStillHoldsArrivesAfterALongOutage) {
  client->finish(id);
  run_for(2min);
  peer.room = SIZE_MAX;
  decoys_answer = true;
  ASSERT_FALSE(peer.got_reset());
  peer.become(Socket::State::kOpen, now);
  run_for(30s);
  EXPECT_TRUE(peer.received == upload) << peer.received.size() << " of " << upload.size();
  EXPECT_TRUE(peer.got_fin);
}

TEST_F(BlockedUpload, ItFailsOnlyOnceItsSocketHas) {
  run_for(10min);
  EXPECT_FALSE(client->failing(id));
  peer.sent_reset = true;
  peer.become(Socket::State::kOpen, now);
  run_for(1s);
  EXPECT_EQ(client->ending(id), Ending::kReset);
  EXPECT_EQ(peer.listener, nullptr);
}

TEST_F(UplinkTest, ASlowUploadGoesOn) {
  client->send_message(tunnel::MessageType::kPlaces, Writer().u32(512).view());
  const FakeEgress::Peer& peer = connect();
  for (int second = 0; second < 100; ++second, run_for(1s)) {
    client->write(id, Bytes(10));
  }
  EXPECT_FALSE(client->failing(id));
  EXPECT_EQ(peer.received.size(), 1000);
}

TEST_F(UplinkTest, OnlyALackOfPortsSendsAStreamElsewhere) {
  decoys_answer = true;
  egress.unstartable = address("198.18.0.1");
  const auto refusal = [&] {
    id = client->open({"198.18.0.1", 443}).value();
    run_for(2s);
    return client->ending(id);
  };
  EXPECT_EQ(refusal(), Ending::kOverLimit) << "there is no route";
  egress.source = address("198.18.9.9");
  EXPECT_EQ(refusal(), Ending::kNoPort);
}

TEST_F(UplinkTest, ASlowReaderGetsWhatHasArrivedAndExcusesNothing) {
  FakeEgress::Peer& download = connect();
  exchange();
  const Bytes sent = download.unread = noise(20 << 20);
  download.become(Socket::State::kOpen, now);
  size_t taken = 0;
  for (int turn = 0; turn < 10; ++turn) {
    run_for(5s);
    taken += client->peek(id).size();
    client->consume(id, client->peek(id).size());
  }
  EXPECT_EQ(context.uplink.outage(), Outage::kUplink);
  for (int turn = 0; turn < 10'000 && taken < sent.size(); ++turn) {
    run_for(50ms);
    taken += read().size();
  }
  EXPECT_EQ(taken, sent.size());
}

TEST_F(UplinkTest, AQuietStreamThatWorksTroublesNoDecoyAndOutlivesAFirewall) {
  FakeEgress::Peer& peer = connect();
  peer.answers_keep_alives = true;
  run_for(2min);
  EXPECT_EQ(egress.peers.size(), 1);
  for (const char* host : {"198.18.0.2", "198.18.0.3", "198.18.0.4"}) {
    dial_in_vain(host);
  }
  run_for(2min);
  EXPECT_EQ(context.uplink.outage(), Outage::kUplink);
  EXPECT_FALSE(peer.got_reset());
}

TEST_F(UplinkTest, ANewAssociationGoesElsewhereThoughNobodyHasDialled) {
  associate();
  run_for(4s);
  EXPECT_FALSE(was_confirmed());
  EXPECT_EQ(client->ending(id), Ending::kTunnelLost);
  EXPECT_EQ(context.uplink.outage(), Outage::kUplink);
}

TEST_F(UplinkTest, AnOpenAssociationWaitsForTheWayOut) {
  decoys_answer = true;
  associate();
  ASSERT_TRUE(was_confirmed());
  run_for(2min);
  decoys_answer = false;
  run_for(5min);
  EXPECT_EQ(context.uplink.outage(), Outage::kUplink);
  EXPECT_EQ(client->ending(id), std::nullopt);
}

TEST_F(UplinkTest, ALookupThatWasLostInABlipIsNotBlamedOnTheSite) {
  id = client->open({"site.example", 443}).value();
  run_for(4s);
  egress.queries.at(0).listener->handle_no_answer(now);
  run_for(1s);
  decoys_answer = true;
  egress.queries.at(1).answer({"198.18.4.1"}, now);
  run_for(1s);
  ASSERT_EQ(client->ending(id), std::nullopt);
  ASSERT_EQ(egress.queries.back().name, "site.example");
  egress.queries.back().answer({"198.18.0.1"}, now);
  egress.peers.back().become(Socket::State::kOpen, now);
  run_for(1s);
  EXPECT_TRUE(was_confirmed());
}

TEST_F(UplinkTest, ASilentNameIsAskedForTwiceAndThenBlamed) {
  decoys_answer = resolver_answers = true;
  id = client->open({"lame.example", 443}).value();
  run_for(25s);
  EXPECT_EQ(client->ending(id), Ending::kUnknownHost);
  EXPECT_EQ(std::ranges::count(egress.queries, "lame.example", &FakeEgress::Query::name), 2);
}

TEST_F(UplinkTest, AnAssociationWhoseLookupWasLostOutlivesAShortOutage) {
  decoys_answer = true;
  associate();
  for (const Duration outage : {9s, 12s, 16s, 20s}) {
    run_for(30s);
    decoys_answer = resolver_answers = false;
    client->send_datagram(id, {"turn.example", 3478}, Bytes(10), now);
    run_for(7s);
    ASSERT_EQ(egress.queries.back().name, "turn.example");
    egress.queries.back().listener->handle_no_answer(now);
    client->send_datagram(id, {"turn.example", 3478}, Bytes(10), now);
    run_for(outage - 7s);
    decoys_answer = true;
    // Until the next try of a query.
    run_for(5s);
    resolver_answers = true;
    run_for(10s);
    ASSERT_EQ(client->ending(id), std::nullopt) << outage / 1s;
  }
}

// Taps pass over a relay with two misses more, and count a crowded one as having four.
TEST_F(UplinkTest, AnUplinkThatStaysDeadDrawsNoUser) {
  dial_in_vain();
  run_for(10s);
  for (int second = 0; second < 60; ++second, run_for(1s)) {
    ASSERT_EQ(misses(), 15);
  }
}

TEST_F(UplinkTest, WhoeverComesAllTheSameIsSentOnAfterAPause) {
  dial_in_vain();
  run_for(10s);
  come_back();
  dial_in_vain();
  run_for(4s);
  EXPECT_EQ(client->ending(id), std::nullopt) << "or it would make tunnels as fast as it can";
  run_for(2s);
  EXPECT_EQ(client->ending(id), Ending::kTunnelLost);
}

TEST_F(UplinkTest, ACallCanShowThatItIsOnlyABan) {
  dial_in_vain();
  run_for(1min);
  come_back();
  associate();
  ASSERT_TRUE(was_confirmed());
  client->send_datagram(id, {"198.18.0.1", 3478}, Bytes(10), now);
  for (int turn = 0; turn < 20; ++turn) {
    run_for(5s);
    egress.ports.at(0).arrive({address("198.18.0.1"), 3478}, Bytes(10), now);
  }
  EXPECT_EQ(client->ending(id), std::nullopt);
  EXPECT_LT(context.uplink.outage(), Outage::kIpv4);
}

// Each family of the uplink answers every SYN in one manner.
struct TwoFamilies : UplinkTest {
  using enum Socket::State;

  TwoFamilies() {
    config::Fleet fleet = small_fleet();
    fleet.decoys.at(0).addresses.push_back(address("2001:db8:4::1"));
    context.settings = settings_of(fleet);
    egress.has_ipv6 = resolver_answers = true;
    egress.source = address("198.18.9.9");
  }

  void run_for(Duration span) {
    for (const Instant end = now + span; now < end; UplinkTest::run_for(100ms)) {
      if (chat != nullptr && chat->listener != nullptr) {
        chat->unread = Bytes(1);
        chat->become(kOpen, now);
      }
      for (size_t index = 0, count = egress.peers.size(); index < count; ++index) {
        FakeEgress::Peer& peer = egress.peers[index];
        const IpAddress& to = peer.endpoint.address;
        const Socket::State fate = bans.contains(to) ? bans[to] : to.is_v4() ? ipv4 : ipv6;
        if (peer.listener != nullptr && peer.state == kConnecting && fate != kConnecting) {
          peer.become(fate == kOpen && peer.endpoint.port == kClosedPort ? kRefused : fate, now);
        }
      }
    }
  }

  // Nothing if it was confirmed.
  std::optional<Ending> dial(const std::string& host, uint16_t port = 443) {
    id = client->open({host, port}).value();
    for (const Instant end = now + 45s; now < end; run_for(100ms)) {
      if (was_confirmed() || client->ending(id)) {
        return client->ending(id);
      }
    }
    return Ending::kReset;
  }

  // What the program hears, whose client tries again if it is sent away and finds no other relay.
  std::optional<Ending> dial_closed_port(const std::string& host) {
    if (dial(host, kClosedPort) == Ending::kTunnelLost) {
      come_back();
      return dial(host, kClosedPort);
    }
    return client->ending(id);
  }

  void start_chat() {
    chat = &connect();
    run_for(2s);
  }

  static constexpr uint16_t kClosedPort = 81;
  FakeEgress::Peer* chat = nullptr;
  // Decoys that answer in another manner.
  std::map<IpAddress, Socket::State> bans;
  Socket::State ipv4 = kOpen;
  Socket::State ipv6 = kOpen;
};

TEST_F(TwoFamilies, AStreamShowsThatItsOwnFamilyIsCutOffAndWaits) {
  ASSERT_EQ(dial("3ffe::1"), std::nullopt);
  const tunnel::StreamId other = id;
  ASSERT_EQ(dial("198.18.0.1"), std::nullopt);
  ipv4 = kConnecting;
  run_for(35s);
  EXPECT_EQ(client->ending(id), std::nullopt);
  EXPECT_EQ(context.uplink.outage(), Outage::kIpv4);
  run_for(15s);
  EXPECT_EQ(client->ending(id), std::nullopt);
  EXPECT_EQ(client->ending(other), std::nullopt);
  ipv4 = kOpen;
  run_for(1s);
  EXPECT_EQ(context.uplink.outage(), Outage::kNone);
}

TEST_F(TwoFamilies, AnAssociationWaitsForItsFamilyAndTheNextGoesElsewhere) {
  const auto call = [&](const char* peer) {
    id = client->open(tunnel::Destination::association()).value();
    run_for(1s);
    client->send_datagram(id, {peer, 3478}, Bytes(10), now);
    return id;
  };
  const tunnel::StreamId other = call("3ffe::1");
  call("198.18.0.1");
  ipv4 = kConnecting;
  run_for(50s);
  EXPECT_EQ(client->ending(id), std::nullopt);
  EXPECT_EQ(client->ending(other), std::nullopt);
  associate();
  EXPECT_EQ(client->ending(id), Ending::kTunnelLost);
}

TEST_F(TwoFamilies, ADialInADeadFamilyMovesItsTunnelOnce) {
  Uplink another(context.settings, egress, context.timers);
  ipv4 = kConnecting;
  EXPECT_EQ(dial("198.18.0.1"), Ending::kTunnelLost);
  EXPECT_GT(misses(), 5);
  another.review(now);
  come_back();
  EXPECT_EQ(dial("198.18.0.1"), Ending::kOverLimit);
  EXPECT_EQ(dial("3ffe::1"), std::nullopt);
  EXPECT_EQ(another.outage(), Outage::kIpv4);
}

TEST_F(TwoFamilies, ASiteWithBothIsReachedByTheOther) {
  ipv4 = kConnecting;
  dial("198.18.0.1");
  id = client->open({"site.example", 443}).value();
  exchange();
  egress.queries.back().answer({"198.18.0.1", "3ffe::1"}, now);
  run_for(3s);
  EXPECT_TRUE(was_confirmed());
}

TEST_F(TwoFamilies, Ipv6IsMissedOnlyIfItHasEverWorked) {
  ipv6 = kConnecting;
  EXPECT_EQ(dial("3ffe::1"), Ending::kOverLimit);
  EXPECT_EQ(misses(), 0);
  ipv6 = kOpen;
  EXPECT_EQ(dial("3ffe::1"), std::nullopt);
  ipv6 = kConnecting;
  EXPECT_EQ(dial("3ffe::1"), Ending::kTunnelLost);
  EXPECT_EQ(context.uplink.outage(), Outage::kIpv6);
}

TEST_F(TwoFamilies, AnUplinkThatResetsEverySynIsNotBlamedOnTheSite) {
  ipv4 = kRefused;
  EXPECT_EQ(dial("198.18.0.1"), Ending::kTunnelLost);
  EXPECT_EQ(context.uplink.outage(), Outage::kIpv4);
  ipv6 = kRefused;
  EXPECT_EQ(dial("198.18.0.1"), Ending::kTunnelLost);
  EXPECT_EQ(context.uplink.outage(), Outage::kUplink);
}

TEST_F(TwoFamilies, NorIsOneThatDoesSoForAMoment) {
  for (const Socket::State fault : {kRefused, kUnreachable}) {
    run_for(10s);
    ipv4 = ipv6 = fault;
    const tunnel::StreamId hit = client->open({"198.18.0.2", 443}).value();
    run_for(1s);
    ipv4 = ipv6 = kOpen;
    ASSERT_EQ(dial("198.18.0.1"), std::nullopt);
    run_for(2s);
    EXPECT_EQ(client->ending(hit), std::nullopt);
  }
}

TEST_F(TwoFamilies, NorIfNoProbeMeetsItAndAnOlderDialIsAnsweredMeanwhile) {
  client->open({"198.18.0.2", 443});
  exchange();
  id = client->open({"198.18.0.1", 443}).value();
  exchange();
  egress.peers.at(0).become(kOpen, now);
  exchange();
  egress.peers.at(1).become(kUnreachable, now);
  exchange();
  ASSERT_EQ(std::ranges::count(egress.peers, egress.peers[1].endpoint, &FakeEgress::Peer::endpoint),
            1)
      << "nothing shows yet that the outage is over";
  run_for(2s);
  EXPECT_TRUE(was_confirmed());
}

TEST_F(TwoFamilies, ASitesOwnRefusalIsPassedOn) {
  EXPECT_EQ(dial("198.18.0.1", kClosedPort), Ending::kRefused);
  EXPECT_EQ(dial("3ffe::1", kClosedPort), Ending::kRefused);
  EXPECT_EQ(misses(), 0);
}

TEST_F(TwoFamilies, SoItIsIfTheDecoysRejectARelayThatCarriesBytes) {
  start_chat();
  for (const char* decoy : {"198.18.4.1", "2001:db8:4::1"}) {
    bans[address(decoy)] = kRefused;
    for (int count = 0; count < 4; ++count) {
      ASSERT_EQ(dial_closed_port("198.18.0.1"), Ending::kRefused) << decoy;
    }
    EXPECT_EQ(context.uplink.outage(), Outage::kNone);
  }
}

TEST_F(TwoFamilies, AndHoweverManySitesRefuse) {
  start_chat();
  bans[address("198.18.4.1")] = kRefused;
  for (const char* site : {"198.18.0.1", "198.18.0.2", "198.18.0.3", "198.18.0.4"}) {
    EXPECT_EQ(dial_closed_port(site), Ending::kRefused) << site;
  }
}

TEST_F(TwoFamilies, AndThoughNoBytesArrive) {
  bans[address("198.18.4.1")] = bans[address("2001:db8:4::1")] = kRefused;
  EXPECT_EQ(dial_closed_port("198.18.0.1"), Ending::kRefused);
}

TEST_F(TwoFamilies, AFirewallThatRejectsOnlyNewConnectionsIsFoundOut) {
  start_chat();
  ipv4 = ipv6 = kRefused;
  client->open({"198.18.0.1", 443});
  client->open({"198.18.0.2", 443});
  EXPECT_EQ(dial("198.18.0.3"), Ending::kTunnelLost);
  EXPECT_EQ(context.uplink.outage(), Outage::kUplink);
}

TEST_F(TwoFamilies, EvenByItsFirstDial) {
  start_chat();
  ipv4 = ipv6 = kRefused;
  EXPECT_EQ(dial("198.18.0.1"), Ending::kTunnelLost);
  EXPECT_GE(misses(), 2) << "or taps could send its user straight back";
}

TEST_F(TwoFamilies, ABanInOneFamilyEndsNoAssociationThatOnlySends) {
  id = client->open(tunnel::Destination::association()).value();
  run_for(1s);
  ASSERT_TRUE(was_confirmed());
  bans[address("198.18.4.1")] = kConnecting;
  for (int second = 0; second < 60 && !client->ending(id); ++second, run_for(1s)) {
    client->send_datagram(id, {"198.18.0.1", 514}, Bytes(10), now);
  }
  EXPECT_EQ(client->ending(id), std::nullopt);
}

TEST_F(UplinkTest, SoItIsIfTheDecoysAreSilent) {
  egress.source = address("198.18.9.9");
  resolver_answers = true;
  id = client->open({"198.18.0.1", 443}).value();
  exchange();
  egress.peers.back().become(Socket::State::kRefused, now);
  run_for(9s);
  egress.peers.back().become(Socket::State::kRefused, now);
  exchange();
  EXPECT_EQ(client->ending(id), Ending::kRefused);
  EXPECT_EQ(context.uplink.outage(), Outage::kNone);
}

TEST_F(UplinkTest, ADeadResolverAffectsOnlyNamesAndDrawsNoUser) {
  decoys_answer = true;
  const auto ask_for_a_name = [&] {
    id = client->open({"site.example", 443}).value();
    run_for(7s);
    return client->ending(id);
  };
  ASSERT_EQ(ask_for_a_name(), Ending::kTunnelLost);
  EXPECT_TRUE(takes_new_users());
  EXPECT_GT(misses(), 5);

  come_back();
  EXPECT_EQ(ask_for_a_name(), Ending::kNoResolver);
  connect();
  exchange();
  EXPECT_TRUE(was_confirmed());
  run_for(2min);
  EXPECT_EQ(ask_for_a_name(), Ending::kTunnelLost) << "there may be one by now";
}

TEST_F(UplinkTest, ANameFromTheHostsFileHidesNoDeadResolver) {
  decoys_answer = true;
  const tunnel::StreamId sound = client->open({"site.example", 443}).value();
  for (int second = 0; second < 25 && !client->ending(sound); ++second, run_for(1s)) {
    client->open({"localhost", 443});
    exchange();
    std::ranges::find(egress.queries | std::views::reverse, "localhost", &FakeEgress::Query::name)
        ->answer({"127.0.0.1"}, now);
  }
  EXPECT_EQ(client->ending(sound), Ending::kTunnelLost);
  EXPECT_EQ(context.uplink.outage(), Outage::kResolver);
}

TEST_F(UplinkTest, AnAssociationThatNeedsADeadResolverWaitsAndTheNextGoesElsewhere) {
  decoys_answer = true;
  associate();
  for (int second = 0; second < 30 && !client->ending(id); ++second) {
    client->send_datagram(id, {"turn.example", 3478}, Bytes(10), now);
    run_for(1s);
    for (const FakeEgress::Query& query : egress.queries) {
      if (query.listener != nullptr) {
        query.listener->handle_no_answer(now);
      }
    }
  }
  EXPECT_EQ(client->ending(id), std::nullopt);
  EXPECT_EQ(context.uplink.outage(), Outage::kResolver);
  EXPECT_EQ(client->poll_message().value().type, tunnel::MessageType::kGoAway);
}

TEST_F(SessionTest, DialsToADeadSiteLeaveOthersTheirDescriptors) {
  constexpr size_t kDescriptors = 100;
  egress.spare_sockets().set_limit(kDescriptors, 30);
  for (int count = 0; count < 30; ++count) {
    client->open({"dead.example", 443});
    exchange();
    egress.queries.back().answer({"198.18.1.1", "198.18.1.2", "198.18.1.3", "198.18.1.4"}, now);
  }
  for (int second = 0; second < 10; ++second, go_on(1s)) {
    for (FakeEgress::Peer* probe : probes()) {
      probe->become(Socket::State::kOpen, now);
    }
  }
  const size_t closed = std::ranges::count(egress.peers, nullptr, &FakeEgress::Peer::listener);
  EXPECT_GE(egress.peers.size(), 120);
  EXPECT_LT(egress.peers.size() - closed, kDescriptors * 3 / 4);
  EXPECT_TRUE(SpareSockets::Claim(egress.spare_sockets(), 2).may_grow());
}

}  // namespace
}  // namespace refract::relay
