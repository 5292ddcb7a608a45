#include "relay/tunnels/session.hpp"

#include <gtest/gtest.h>

#include "as_daemon.hpp"
#include "config/bundle.hpp"
#include "known_bug.hpp"
#include "relay/session_fixture.hpp"
#include "wire/absence.hpp"

namespace refract::relay {
namespace {

using tunnel::Ending;

TEST_F(SessionTest, AnExceptionEndsItsTunnelAndResetsItsStreams) {
  as_daemon([&] {
    const FakeEgress::Peer& peer = connect();
    egress.throws = true;
    client->open({"198.18.0.1", 443});
    exchange();
    EXPECT_TRUE(session->ended());
    EXPECT_EQ(peer.listener, nullptr);
    EXPECT_FALSE(peer.closed_cleanly);
  });
}

TEST_F(SessionTest, DialsWithNoPortShowBesideTheMissesThatEveryRelayHas) {
  context.settings->misses().add(12, now);
  const uint32_t of_a_sound_relay = misses();
  context.settings->portless_dials().add(50, now);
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

TEST_F(SessionTest, AnIdleRelayThatTheDecoysHaveBannedKeepsNoUserOut) {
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

TEST_F(SessionTest, AnAnswerStillComesAfterTheClientsHalfClose) {
  FakeEgress::Peer& peer = connect();
  client->write(id, as_bytes("question"));
  client->finish(id);
  exchange();
  EXPECT_EQ(as_text(peer.received), "question");
  EXPECT_TRUE(peer.got_fin);

  const Bytes answer = peer.unread = noise(100'000);
  peer.sent_fin = true;
  peer.become(Socket::State::kOpen, now);
  exchange(10);
  EXPECT_EQ(read(), answer);
  EXPECT_EQ(client->ending(id), Ending::kFinished);
  client->close(id, Ending::kFinished);
  exchange();
  EXPECT_TRUE(peer.closed_cleanly);
  EXPECT_EQ(context.stats.streams, 0);
  EXPECT_EQ(context.stats.useful_bytes, 100'008);
}

TEST_F(SessionTest, AnUploadGoesOnAfterTheDestinationsHalfCloseAndWaitsForItsRoom) {
  FakeEgress::Peer& peer = connect();
  peer.sent_fin = true;
  peer.room = 1000;
  const Bytes upload = noise(30'000);
  client->write(id, upload);
  client->finish(id);
  exchange(5);
  EXPECT_EQ(client->ending(id), Ending::kFinished);
  client->give_receipt(id);
  exchange();
  EXPECT_FALSE(peer.got_fin);

  peer.room = SIZE_MAX;
  peer.become(Socket::State::kOpen, now);
  serve();
  EXPECT_EQ(peer.received, upload);
  EXPECT_TRUE(peer.got_fin && peer.closed_cleanly);
}

TEST_F(SessionTest, AResetReachesTheClientAsAnErrorAfterTheBytesBeforeIt) {
  FakeEgress::Peer& peer = connect();
  const Bytes prefix = peer.unread = noise(100'000);
  peer.sent_reset = true;
  peer.become(Socket::State::kOpen, now);
  exchange(10);
  EXPECT_EQ(read(), prefix);
  EXPECT_EQ(client->ending(id), Ending::kReset);
}

TEST_F(SessionTest, AClientsAbortResetsTheDestination) {
  const FakeEgress::Peer& peer = connect();
  client->close(id, Ending::kReset);
  exchange();
  EXPECT_TRUE(peer.got_reset() && !peer.got_fin);
}

TEST_F(SessionTest, TheStationsOwnNodesAreForbidden) {
  id = client->open({"198.19.0.2", 7300}).value();
  exchange();
  EXPECT_EQ(client->ending(id), Ending::kForbidden);
  EXPECT_TRUE(egress.peers.empty());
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

TEST_F(SessionTest, AnAbandonedTunnelResetsItsDestinationsAndLeavesNothing) {
  const FakeEgress::Peer& peer = connect();
  far.detach();
  wait(kLongestDesertion - 2s);
  EXPECT_FALSE(peer.got_reset());
  wait(3s);
  EXPECT_TRUE(peer.got_reset());
  EXPECT_EQ(context.stats.streams, 0);
  EXPECT_EQ(context.sessions.find(1), nullptr);
  EXPECT_EQ(context.stats.tunnels + context.stats.streams + context.stats.buffered, 0);
}

TEST_F(SessionTest, ADestinationThatIsBlockedInWritingIsResetAsSoon) {
  FakeEgress::Peer& peer = connect();
  peer.undelivered = 1000;
  peer.unread = Bytes(10'000'000);
  peer.become(Socket::State::kOpen, now);
  far.detach();
  wait(kLongestDesertion - 2s);
  ASSERT_FALSE(peer.unread.empty() || peer.got_reset());
  wait(3s);
  EXPECT_TRUE(peer.got_reset());
}

TEST_F(SessionTest, AnAcknowledgementThatWaitedThroughAPauseCountsFromWhenItPassedTheTap) {
  const FakeEgress::Peer& peer = connect();
  wait(5s);
  const Instant passed = std::exchange(now, now + 8s);
  Bytes record(kRecord);
  far.seal(offset, record, now);
  far.delivered(offset, passed);
  far.detach();
  wait(kLongestDesertion - 10s);
  EXPECT_FALSE(peer.got_reset());
  wait(3s);
  EXPECT_TRUE(peer.got_reset());
}

TEST_F(SessionTest, RecordsThatWereHeldUpThroughAnOutageDoNotProlongADestinationsWait) {
  const FakeEgress::Peer& peer = connect();
  client->write(id, as_bytes("late"));
  wait(kLongestDesertion - 6s);
  exchange();
  far.detach();
  EXPECT_EQ(as_text(peer.received), "late");
  wait(7s);
  EXPECT_TRUE(peer.got_reset());
}

TEST_F(SessionTest, NorDoesAFlowThatItsClientStillReadsWhenItHasGivenTheTunnelUp) {
  const FakeEgress::Peer& peer = connect();
  wait(52s);
  client->leave();
  far.delivered(offset, now);
  exchange(1);
  EXPECT_TRUE(peer.got_reset());
  far.detach();
  wait(7s);
  EXPECT_TRUE(session->ended());
}

TEST_F(SessionTest, AFinishedUploadIsDeliveredThoughItsClientHasLeft) {
  FakeEgress::Peer& peer = connect();
  peer.room = 0;
  client->write(id, as_bytes("all of it"));
  client->finish(id);
  client->leave();
  exchange();
  wait(2min);
  peer.room = SIZE_MAX;
  peer.become(Socket::State::kOpen, now);
  serve();
  EXPECT_EQ(as_text(peer.received), "all of it");
  EXPECT_TRUE(peer.got_fin);
}

TEST_F(SessionTest, AClientWhoseTcpTakesARecordAfterAnOutageKeepsItsStreams) {
  const FakeEgress::Peer& peer = connect();
  wait(44s);
  exchange();
  far.delivered(offset, now);
  wait(kLongestDesertion - 2s);
  EXPECT_FALSE(peer.got_reset());
}

TEST_F(SessionTest, AnIdleClientsFirstRecordIsEnoughForItsNewStream) {
  exchange();
  wait(100s);
  const FakeEgress::Peer& peer = connect();
  wait(kLongestDesertion - 2s);
  EXPECT_FALSE(peer.got_reset());
}

TEST_F(SessionTest, AUserWhoseStreamsHaveEndedKeepsItsTunnelForAsLongAsItTrustsIt) {
  FakeEgress::Peer& peer = connect();
  peer.sent_fin = true;
  peer.become(Socket::State::kOpen, now);
  client->finish(id);
  exchange(5);
  client->close(id, Ending::kFinished);
  for (int round = 0; round < 10 && !client->settled(); ++round) {
    exchange(1);
  }
  ASSERT_TRUE(client->settled());
  far.detach();
  wait(130s);
  EXPECT_FALSE(session->ended());
  wait(21s);
  EXPECT_TRUE(session->ended());
}

TEST_F(SessionTest, AFinishedUploadOutlastsItsClientAndAnyStall) {
  FakeEgress::Peer& peer = connect();
  peer.room = 0;
  const Bytes upload = noise(30'000);
  client->write(id, upload);
  client->finish(id);
  exchange(5);
  far.detach();
  wait(kLongestDesertion + 9min);
  EXPECT_EQ(context.stats.streams, 1);
  peer.room = SIZE_MAX;
  peer.become(Socket::State::kOpen, now);
  serve();
  EXPECT_EQ(peer.received, upload);
  EXPECT_TRUE(peer.got_fin);
  wait(1min);
  EXPECT_TRUE(session->ended());
}

TEST_F(SessionTest, AStreamIsCountedUntilItsClientHasItsBytes) {
  FakeEgress::Peer& peer = connect();
  client->finish(id);
  peer.unread = noise(100'000);
  peer.sent_fin = true;
  peer.become(Socket::State::kOpen, now);
  exchange(20);
  EXPECT_EQ(context.stats.streams, 1);
  read();
  client->close(id, Ending::kFinished);
  exchange(1);
  EXPECT_EQ(context.stats.streams, 0);
}

TEST_F(SessionTest, AStreamIsCountedUntilItsDestinationHasItsBytes) {
  FakeEgress::Peer& peer = connect();
  peer.sent_fin = true;
  peer.undelivered = 6;
  client->write(id, as_bytes("upload"));
  client->finish(id);
  exchange(5);
  client->close(id, Ending::kFinished);
  exchange();
  wait(10min);
  EXPECT_EQ(context.stats.streams, 1);
  peer.undelivered = 0;
  wait(2s);
  EXPECT_EQ(context.stats.streams, 0);
  EXPECT_TRUE(peer.closed_cleanly);
}

TEST_F(SessionTest, AnAbortedStreamKeepsItsPlaceAtTheClientWhileItHasOneAtTheRelay) {
  exchange(1);
  id = client->open({"198.18.0.1", 443}).value();
  client->write(id, as_bytes("early"));
  client->close(id, Ending::kReset);
  exchange();
  EXPECT_EQ(client->stream_count(), 1);
  egress.peers.back().become(Socket::State::kRefused, now);
  exchange();
  probes().at(0)->become(Socket::State::kOpen, now);
  go_on(50ms);
  egress.peers.back().become(Socket::State::kRefused, now);
  exchange();
  EXPECT_TRUE(client->settled());
  EXPECT_EQ(context.stats.streams, 0);
}

TEST_F(SessionTest, ABundleThatIsPublishedLaterIsSentUnasked) {
  client->send_message(tunnel::MessageType::kWantBundle, Writer().u64(1).view());
  exchange();
  EXPECT_FALSE(client->poll_message());

  const auto newer = settings_of(small_fleet());
  newer->set_bundle(config::sign_bundle({.serial = 2, .decoys = {{"a.example", {{}}}}}, {}));
  context.settings = newer;
  context.sessions.announce_bundle(now);
  exchange(10);
  EXPECT_EQ(as_text(client->poll_message().value().body), newer->bundle());
}

TEST_F(SessionTest, AProfileThatIsTooLargeToSendHoldsUpNoOtherMessage) {
  // Empty blocks after zlib's header leave it sound.
  constexpr size_t kHeaders = 23;
  const ByteView small = Rig::stored_profile();
  Writer large;
  large.bytes(small.first(kHeaders));
  const Bytes empty_block{0, 0, 0, 0xff, 0xff};
  for (size_t size = 0; size <= tunnel::max_message(Role::kClient); size += empty_block.size()) {
    large.bytes(empty_block);
  }
  const auto settings = settings_of(small_fleet());
  settings->catalogue().add_decoy({.name = "a.example", .addresses = {{}}},
                                  large.bytes(small.subspan(kHeaders)).take());
  context.settings = settings;

  client->send_message(tunnel::MessageType::kCheckShares,
                       Writer().u8(1).u32(0).bytes(as_bytes("a.example")).view());
  client->send_message(tunnel::MessageType::kWantTokens, {});
  exchange(10);
  const auto message = client->poll_message();
  ASSERT_TRUE(message);
  EXPECT_EQ(message->type, tunnel::MessageType::kTokens);
}

TEST_F(SessionTest, ItSendsAShareToAClientThatHasAnUnknownOneOrAsksForMore) {
  using tunnel::MessageType;
  const auto settings = settings_of(small_fleet());
  settings->catalogue().add_decoy({.name = "a.example"},
                                  cover::SampleBuilder({.recordings = 640}).store());
  context.settings = settings;
  const auto ask = [&](MessageType type, Writer& body) {
    client->send_message(type, body.bytes(as_bytes("a.example")).view());
    exchange(20);
    return client->poll_message();
  };
  const auto first = ask(MessageType::kCheckShares, Writer().u8(1).u32(7)).value();
  ASSERT_EQ(first.type, MessageType::kProfile);
  const cover::Profile share = cover::Profile::parse(first.body);
  EXPECT_EQ(share.recordings.size(), cover::kShareRecordings);
  EXPECT_FALSE(ask(MessageType::kCheckShares, Writer().u8(1).u32(share.id)));
  EXPECT_TRUE(ask(MessageType::kCheckShares, Writer().u8(2).u32(share.id).u32(7)));
  EXPECT_FALSE(ask(MessageType::kCheckShares, Writer().u8(200)));
  EXPECT_FALSE(ask(MessageType::kWantShare, Writer().u8('b')));

  const auto next = ask(MessageType::kWantShare, Writer().bytes({})).value();
  ASSERT_EQ(next.type, MessageType::kShare);
  Reader in(next.body);
  EXPECT_EQ(static_cast<cover::ShareKind>(in.u8()), cover::ShareKind::kLasting);
  const uint32_t id_of_next = cover::Profile::parse(in.rest()).id;
  EXPECT_NE(id_of_next, share.id);
  EXPECT_TRUE(settings->catalogue().profile(id_of_next));
}

TEST_F(SessionTest, AClientWithOnlyTheStarterIsSentAShareOfThePool) {
  const auto settings = settings_of(small_fleet());
  settings->catalogue().add_decoy({.name = "a.example"}, Rig::stored_profile());
  const Catalogue::Decoy& decoy = settings->catalogue().decoys().front();
  const Bytes batch = cover::SampleBuilder({.host = decoy.script->whole.host, .seed = 7}).store();
  settings->catalogue().add_pool(decoy.listed.name, {{{0, cover::PoolIndex::State::kOpen}, batch}});
  context.settings = settings;
  client->send_message(
      tunnel::MessageType::kCheckShares,
      Writer().u8(1).u32(decoy.script->starter.id).bytes(as_bytes(decoy.listed.name)).view());
  exchange(20);
  EXPECT_EQ(client->poll_message().value().type, tunnel::MessageType::kShare);
}

TEST_F(SessionTest, AFloodOfRequestsIsAnsweredAFewAtATime) {
  constexpr int kRequests = 200;
  for (int sent = 0; sent < kRequests; ++sent) {
    ASSERT_TRUE(client->send_message(tunnel::MessageType::kWantTokens, {}));
  }
  int answers = 0;
  const auto run = [&](int milliseconds) {
    for (; milliseconds > 0; --milliseconds) {
      exchange(1);
      while (client->poll_message()) {
        ++answers;
      }
    }
  };
  run(100);
  EXPECT_GT(answers, 20);
  EXPECT_LT(answers, 50);
  run(4000);
  EXPECT_EQ(answers, kRequests);
}

TEST_F(SessionTest, TokensLeadBackToThisShard) {
  context.home = {kRelayId, 3};
  client->send_message(tunnel::MessageType::kWantTokens, {});
  exchange();
  const tunnel::Message message = client->poll_message().value();
  Reader tokens(message.body);
  const IpAddress decoy = address("198.18.1.1");
  const crypto::Tag tag = crypto::make_tag({tokens.array<16>(), tokens.array<32>()}, decoy);
  const auto verdict = context.mint.check({tag.random, tag.session_id, decoy}, context.wall_time);
  EXPECT_TRUE(verdict.tagged());
  EXPECT_EQ(verdict.home, context.home);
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
