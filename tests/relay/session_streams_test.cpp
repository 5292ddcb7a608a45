// How a session's streams end.

#include "as_daemon.hpp"
#include "relay/session_fixture.hpp"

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

}  // namespace
}  // namespace refract::relay
