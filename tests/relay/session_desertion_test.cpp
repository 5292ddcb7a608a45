// A session whose client has gone or fallen silent.

#include "relay/session_fixture.hpp"
#include "wire/absence.hpp"

namespace refract::relay {
namespace {

using tunnel::Ending;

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

TEST_F(SessionTest, BytesInTheKernelAreLeasedUntilTheirClientCountsAsGone) {
  FakeEgress::Peer& peer = connect();
  peer.undelivered = 7;
  client->write(id, as_bytes("request"));
  for (int round = 0; round < 2; ++round) {
    go_on(5s);
    EXPECT_LT(egress.leases().time_to_kill(now), now + kHorizon - 20s);
    EXPECT_GT(egress.leases().time_to_kill(now), now + kLongestDesertion);
  }
  const Instant silent_since = now;
  wait(5min);
  EXPECT_LT(egress.leases().time_to_kill(now), silent_since + kHorizon - 20s);
  EXPECT_GT(egress.leases().time_to_kill(now + 1h), now + 1h + 5s) << "a shard that runs late";
  peer.undelivered = 0;
  wait(2s);
  EXPECT_EQ(egress.leases().time_to_kill(now), kNever);
}

TEST_F(SessionTest, AFinishedUploadNeedsNoLease) {
  connect().undelivered = 7;
  client->write(id, as_bytes("request"));
  exchange();
  EXPECT_NE(egress.leases().time_to_kill(now), kNever);
  client->finish(id);
  exchange();
  EXPECT_EQ(egress.leases().time_to_kill(now), kNever);
}

TEST_F(SessionTest, ARelayThatDiesLeavesItsKernelNoBytesOfAProgramThatAwaitsItsReceipt) {
  FakeEgress::Peer& peer = connect();
  peer.sent_fin = true;
  peer.undelivered = 7;
  peer.become(Socket::State::kOpen, now);
  client->write(id, as_bytes("request"));
  client->finish(id);
  exchange();
  client->give_receipt(id);
  exchange();
  EXPECT_TRUE(peer.got_fin);
  EXPECT_FALSE(peer.closed_cleanly);
  client->announce_departure(id);
  exchange();
  EXPECT_TRUE(peer.closed_cleanly);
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
  far.delivered(offset + kRecord, passed);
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
  hear_record();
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

}  // namespace
}  // namespace refract::relay
