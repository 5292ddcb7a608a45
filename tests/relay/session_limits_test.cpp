// A session's limits on descriptors, memory, rate, streams and places.

#include "known_bug.hpp"
#include "relay/session_fixture.hpp"

namespace refract::relay {
namespace {

using tunnel::Ending;

TEST_F(SessionTest, AUserWhoJoinsALongLineIsSentToRoomElsewhere) {
  std::vector<std::shared_ptr<Session>> others;
  for (; !context.seats.rations(); wait(10ms)) {
    std::ignore = context.seats.review(1.2, now);
  }
  for (uint64_t user = 100; user < 105; ++user) {
    context.seats.ask(*others.emplace_back(std::make_shared<Session>(context, user, secret, now)),
                      now);
  }
  const auto is_sent_away = [&] {
    EXPECT_TRUE(client->send_message(tunnel::MessageType::kWantTurn, {}));
    exchange();
    bool is_told = false;
    while (const auto message = client->poll_message()) {
      is_told |= message->type == tunnel::MessageType::kGoAway;
    }
    return is_told;
  };
  EXPECT_FALSE(is_sent_away());
  EXPECT_EQ(context.seats.in_line(), 6);
  context.seats.note_room_elsewhere(now);
  EXPECT_TRUE(is_sent_away());
  EXPECT_EQ(context.seats.in_line(), 5);
}

TEST_F(SessionTest, ARelayThatIsShortOfDescriptorsTakesNoNewUser) {
  context.admission.set_descriptors(20);
  for (int count = 0; count < 17; ++count) {
    ASSERT_EQ(context.admission.check_tunnel(*context.settings), std::nullopt);
    connect();
    exchange();
  }
  EXPECT_EQ(context.admission.check_tunnel(*context.settings), Outcome::kDescriptorLimit);
  id = client->open({"198.18.0.1", 443}).value();
  exchange();
  EXPECT_EQ(client->ending(id), Ending::kOverLimit) << "the last tenth is kept for light users";
}

TEST_F(SessionTest, WhatTheKernelHoldsForADestinationCountsAsMemory) {
  FakeEgress::Peer& peer = connect();
  while (peer.received.size() < 2 << 20) {
    client->write(id, Bytes(client->writable(id)));
    exchange();
    peer.undelivered = peer.received.size();
  }
  go_on(2s);
  const size_t with_them = context.stats.reserved();
  peer.undelivered = 0;
  peer.become(Socket::State::kOpen, now);
  exchange();
  KNOWN_BUG(1471, { EXPECT_GE(with_them, context.stats.reserved() + peer.received.size()); });
}

// Bug 5404.
TEST_F(SessionTest, ManyDownloadsKeepWithinTheTunnelsLimitAndStopNoOtherStream) {
  config::Fleet fleet = small_fleet();
  fleet.limits.kilobytes_per_tunnel = 1024;
  context.settings = settings_of(fleet);
  std::vector<FakeEgress::Peer*> peers(100);
  std::ranges::generate(peers, [&] { return &connect(); });
  for (FakeEgress::Peer* peer : peers) {
    peer->unread.resize(400'000);
    peer->become(Socket::State::kOpen, now);
  }
  size_t most = 0;
  for (int round = 0; round < 3000; ++round) {
    exchange(1);
    most = std::max(most, context.stats.buffered);
  }
  EXPECT_LE(most, 1 << 20);
  EXPECT_LT(peers.back()->unread.size(), 100'000) << "each has used up its credit";

  FakeEgress::Peer& other = connect();
  other.unread.resize(100'000);
  other.become(Socket::State::kOpen, now);
  exchange(10);
  EXPECT_EQ(other.unread.size(), 0);
}

TEST_F(SessionTest, AClientThatDoesNotReadHoldsBoundedMemory) {
  FakeEgress::Peer& peer = connect();
  peer.unread.resize(6 << 20);
  exchange(20);
  EXPECT_FALSE(peer.unread.empty());
  EXPECT_GT(context.stats.buffered, 0);
}

TEST_F(SessionTest, AGreedyUserGetsStreamsAndBuffersOnlyWithinTheShardsMemory) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_megabytes = 4;
  context.settings = settings_of(fleet);
  const Bytes upload(200'000);
  size_t most = 0;
  for (int i = 0; i < 100; ++i) {
    const size_t dialled = egress.peers.size();
    id = client->open({"198.18.0.1", 443}).value();
    client->write(id, ByteView(upload).first(std::min(upload.size(), client->writable(id))));
    exchange(5);
    if (egress.peers.size() > dialled) {
      egress.peers.back().room = 0;
      egress.peers.back().unread.resize(400'000);
      egress.peers.back().become(Socket::State::kOpen, now);
    }
    most = std::max(most, context.stats.reserved());
  }
  EXPECT_LE(most, 4 << 20);
  EXPECT_GT(context.stats.streams, 12);
  EXPECT_EQ(context.stats.streams, egress.peers.size());
  exchange(50);
  EXPECT_EQ(client->ending(id), Ending::kOverLimit);
}

TEST_F(SessionTest, KeepsToTheTunnelsRate) {
  config::Fleet fleet = small_fleet();
  fleet.limits.kilobits_per_second_per_tunnel = 800;
  context.settings = settings_of(fleet);
  connect().unread.resize(1 << 20);
  for (const Instant end = now + 5s; now < end; now += 20ms) {
    exchange(1);
    read();
  }
  EXPECT_NEAR(context.stats.useful_bytes, 500'000, 80'000);
}

TEST_F(SessionTest, UnderTheRateLimitANewStreamIsServedBesideManyDownloads) {
  config::Fleet fleet = small_fleet();
  fleet.limits.kilobits_per_second_per_tunnel = 512;
  context.settings = settings_of(fleet);
  const auto run = [&](Duration span) {
    for (const Instant end = now + span; now < end; now += 10ms) {
      exchange(1);
    }
  };
  for (int count = 0; count < 32; ++count) {
    connect();
  }
  for (FakeEgress::Peer& peer : egress.peers) {
    peer.unread.resize(200'000);
    peer.become(Socket::State::kOpen, now);
  }
  run(1s);
  id = client->open({"198.18.0.1", 443}).value();
  run(1s);
  ASSERT_EQ(egress.peers.size(), 33);
  egress.peers.back().unread = to_bytes(as_bytes("hello"));
  egress.peers.back().become(Socket::State::kOpen, now);
  run(1s);
  EXPECT_EQ(as_text(read()), "hello");
}

TEST_F(SessionTest, ARaisedLimitOnStreamsReachesALiveTunnel) {
  config::Fleet fleet = small_fleet();
  fleet.limits.streams_per_tunnel = 16;
  context.settings = settings_of(fleet);
  context.sessions.remove(1);
  session = std::make_shared<Session>(context, 1, secret, now);
  context.sessions.add(session);
  far.detach();
  far.attach(session->tunnel());
  exchange();
  context.settings = settings_of(small_fleet());
  context.sessions.account();
  for (int count = 0; count < 100; ++count) {
    client->open({"198.18.0.1", 443});
  }
  exchange();
  EXPECT_EQ(egress.peers.size(), 100);
}

TEST_F(SessionTest, ADrainingRelayDialsForNoNewStreamAndKeepsTheOldOnes) {
  const FakeEgress::Peer& old = connect();
  config::Fleet fleet = small_fleet();
  fleet.relays[0].draining = true;
  context.settings = settings_of(fleet);
  client->write(id, as_bytes("old"));
  const tunnel::StreamId late = client->open({"198.18.0.1", 443}).value();
  exchange();
  EXPECT_EQ(client->ending(late), Ending::kTunnelLost);
  EXPECT_EQ(egress.peers.size(), 1);
  EXPECT_EQ(as_text(old.received), "old");
}

TEST_F(SessionTest, AUserWhoWasSentAwayFindsAPlaceThoughItsChatGoesOn) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_tunnels = 1;
  const auto serving = context.settings = settings_of(fleet);
  fleet.relays[0].draining = true;
  const std::array<std::function<void()>, 2> ways{[&] { context.sessions.send_away(); },
                                                  [&] {
                                                    context.settings = settings_of(fleet);
                                                    client->open({"198.18.0.1", 443});
                                                  }};
  for (const auto& send_away : ways) {
    const FakeEgress::Peer& chat = connect();
    EXPECT_EQ(context.admission.check_tunnel(*serving), Outcome::kTunnelLimit);
    send_away();
    go_on(1s);
    context.settings = serving;
    EXPECT_EQ(context.admission.check_tunnel(*serving), std::nullopt);
    EXPECT_FALSE(chat.got_reset());
    come_back();
  }
}

TEST_F(SessionTest, NorDoesOneWithALongLineWhileAnotherHasRoom) {
  connect();
  for (int i = 0; i < 200; ++i) {
    std::ignore = context.seats.review(2, now += 15ms);
  }
  context.seats.ask(*session, now);
  ASSERT_EQ(context.seats.in_line(), 1);
  context.seats.note_room_elsewhere(now);
  const tunnel::StreamId late = client->open({"198.18.0.1", 443}).value();
  exchange();
  EXPECT_EQ(client->ending(late), Ending::kTunnelLost);
  EXPECT_EQ(client->ending(id), std::nullopt);
  EXPECT_EQ(egress.peers.size(), 1);
}

TEST_F(SessionTest, ATunnelBeyondTheLimitSendsItsClientAwayAndSoonGoes) {
  session = std::make_shared<Session>(context, 2, secret, now, Place::kNone);
  context.sessions.add(session);
  far.attach(session->tunnel());
  id = client->open({"198.18.0.1", 443}).value();
  exchange();
  EXPECT_EQ(client->poll_message().value().type, tunnel::MessageType::kGoAway);
  EXPECT_EQ(client->ending(id), Ending::kTunnelLost);
  EXPECT_TRUE(egress.peers.empty());
  far.detach();
  wait(11s);
  EXPECT_EQ(context.stats.tunnels, 1);
  EXPECT_EQ(context.admission.surplus_tunnels() + context.admission.placeless_tunnels(), 0);
}

TEST_F(SessionTest, AProbesTunnelTakesItsPlaceWhenItIsUsed) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_tunnels = 2;
  context.settings = settings_of(fleet);
  session = std::make_shared<Session>(context, 2, secret, now, Place::kAtFirstUse);
  context.sessions.add(session);
  far.attach(session->tunnel());
  exchange();
  EXPECT_EQ(context.admission.check_tunnel(*context.settings), std::nullopt);
  connect();
  EXPECT_EQ(client->ending(id), std::nullopt);
  EXPECT_EQ(context.admission.check_tunnel(*context.settings), Outcome::kTunnelLimit);
}

TEST_F(SessionTest, AProbesTunnelSendsItsClientAwayIfTheLastPlaceHasGoneMeanwhile) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_tunnels = 1;
  context.settings = settings_of(fleet);
  session = std::make_shared<Session>(context, 2, secret, now, Place::kAtFirstUse);
  context.sessions.add(session);
  far.attach(session->tunnel());
  id = client->open({"198.18.0.1", 443}).value();
  exchange();
  EXPECT_EQ(client->poll_message().value().type, tunnel::MessageType::kGoAway);
  EXPECT_EQ(client->ending(id), Ending::kTunnelLost);
  EXPECT_TRUE(egress.peers.empty());
  far.detach();
  wait(11s);
  EXPECT_EQ(context.stats.tunnels, 1);
  EXPECT_EQ(context.admission.surplus_tunnels() + context.admission.placeless_tunnels(), 0);
}

TEST_F(SessionTest, AUserWhoHasVanishedForAMinuteKeepsNoNewcomerOut) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_tunnels = 1;
  context.settings = settings_of(fleet);
  client->send_message(tunnel::MessageType::kWantTokens, {});
  exchange();
  far.detach();
  ASSERT_EQ(context.admission.check_tunnel(*context.settings), Outcome::kTunnelLimit);
  wait(1min);
  EXPECT_EQ(context.admission.check_tunnel(*context.settings), std::nullopt);

  // It was only idle.
  near.detach();
  tunnel::Lane next_near{Role::kClient, tunnel::Secret{8}};
  tunnel::Lane next_far{Role::kRelay, tunnel::Secret{8}};
  ASSERT_TRUE(next_near.attach(client) && next_far.attach(session->tunnel()));
  Bytes record(100);
  next_near.seal(0, record, now);
  next_far.open(0, record, now);
  session->poke(now);
  next_far.detach();
  EXPECT_EQ(context.admission.check_tunnel(*context.settings), Outcome::kTunnelLimit);
  wait(3min);
  EXPECT_TRUE(session->ended());
  EXPECT_EQ(context.admission.check_tunnel(*context.settings), std::nullopt);
}

}  // namespace
}  // namespace refract::relay
