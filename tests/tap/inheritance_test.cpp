// What a tap keeps of an owned flow for a successor and for other taps.

#include "tap/path/gate.hpp"
#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

TEST_P(Path, ASuccessorGetsTheWillAndTheOldEpochIsDropped) {
  watch_at_gate();
  ask<ClaimReply>(relay,
                  Claim{.flow = flow.id, .will = {.bytes = {'w', 'i', 'l', 'l'}, .size = 4}});
  ask<ClaimReply>(relay,
                  Claim{.flow = flow.id, .will = {.bytes = {'l', 'a', 't', 'e'}, .size = 4}});
  emit(relay, 1, flow.down(1000, 500));
  emit(relay, 1, flow.down(0, 100));
  EXPECT_EQ(claim(other, 0, 3), Status::kTaken);

  offer_flows(path->tables());
  const auto estate = ask<ClaimReply>(other, Claim{flow.id, 0, 2});
  EXPECT_EQ(estate.status, Status::kOk);
  EXPECT_EQ(as_text(estate.will.view()), "will");
  EXPECT_EQ(estate.next_seq, Connection::kDecoyIsn + 1501);
  EXPECT_EQ(to_bytes(estate.last.view()), to_bytes(ByteView(flow.down(0, 100)).first(52)));

  for (const uint32_t epoch : {1, 2}) {
    EXPECT_THAT(emit(relay, epoch, flow.down(1500, 10)).to_client, IsEmpty());
    const MockRelay::Received notice = take(relay);
    EXPECT_EQ(notice.header.kind, Kind::kDeposed);
    EXPECT_EQ(notice.as<Reply>().status, Status::kTaken);
  }
  EXPECT_EQ(claim(relay, 0, 2), Status::kTaken);
  EXPECT_EQ(ask(relay, Own{flow.id, 1, 1}).status, Status::kTaken);
  EXPECT_EQ(ask(relay, Release{flow.id, 1}).status, Status::kTaken);
  EXPECT_EQ(emit(other, 2, flow.down(1500, 10)).to_client.size(), 1);
  from_client(flow.up(600, {}));
  expect_carried(other, Kind::kDiverted, flow.up(600, {}));
}

TEST_P(Path, OnlyTheOwnerRecallsEmittedPacketsAndOnlyUntilTheyAreOverwritten) {
  const auto recall = [&](MockRelay& from, uint32_t offset, uint32_t rest) {
    Bytes blank = flow.down(offset, 0);
    blank.resize(kMaxPacket);
    EXPECT_THAT(tell(from, Kind::kRecall, rest, blank).to_client, IsEmpty());
  };
  own_at_gate();
  const uint32_t count = DataPath::kGeometry.archive_size + 1;
  for (uint32_t i = 1; i <= count; ++i) {
    emit(relay, 1, flow.down(1000 * i, 1000));
  }
  recall(other, 1000 * count, 0);
  EXPECT_THAT(other.inbox, IsEmpty());
  ASSERT_EQ(claim(other, 0, 2), Status::kOk);
  recall(other, 1000 * count + 999, 0);
  expect_carried(other, Kind::kRecalled, flow.down(1000 * count, 1000));

  recall(other, 2000, 0);
  const MockRelay::Received unfinished = take(other);
  EXPECT_EQ(unfinished.body, flow.down(2000, 0));
  recall(other, 2000, unfinished.header.number);
  expect_carried(other, Kind::kRecalled, flow.down(2000, 1000));
  recall(other, 1999, unfinished.header.number);
  expect_carried(other, Kind::kRecalled, flow.down(1999, 0));
}

TEST_P(Path, ATapKeepsAClientsLastTryForAnOwnerThatItDoesNotHear) {
  const Own own{flow.id, 1, 2};
  const Bytes request = flow.up(600, Bytes(100));
  ask(relay, own);
  shared().peer(shared().find_peer({relay.id})).heard = path->now() + 1h;
  from_client(request);
  EXPECT_EQ(ask<OwnReply>(relay, own).client.kept, 0);
  shared().peer(shared().find_peer({relay.id})).heard = path->now() - 2 * kKeptAfter;
  from_client(request);
  const uint32_t kept = ask<OwnReply>(relay, own).client.kept;
  tcp::Segment blank = tcp::parse_segment(flow.down(0, 0)).value();
  blank.seq = tcp::parse_segment(request).value().seq;
  Bytes recall = to_packet(blank);
  recall.resize(kMaxPacket);
  other.inbox.clear();
  tell(other, Kind::kRecall, kept, recall);
  EXPECT_THAT(other.inbox, IsEmpty());
  tell(relay, Kind::kRecall, kept, recall);
  expect_carried(relay, Kind::kDiverted, request);
}

TEST_P(Path, APlayedLossReachesTheArchiveAndNotTheClient) {
  own_at_gate();
  emit(relay, 1, flow.down(1000, 1000));
  const uint32_t number = emit_number(flow.id, 1) + kPlayedLoss;
  EXPECT_THAT(tell(relay, Kind::kEmit, number, flow.down(2000, 1000)).to_client, IsEmpty());
  EXPECT_THAT(relay.inbox, IsEmpty());
  ASSERT_EQ(claim(other, 0, 2), Status::kOk);
  Bytes blank = flow.down(2000, 0);
  blank.resize(kMaxPacket);
  tell(other, Kind::kRecall, 0, blank);
  expect_carried(other, Kind::kRecalled, flow.down(2000, 1000));
}

TEST_P(Path, ACopyThatFoundNoRoomIsNotDelivered) {
  ask(relay, Own{flow.id, 1, 2});
  const Entry& entry = *std::ranges::find(path->tables().flows, flow.id, &Entry::flow);
  for (const Status status : {Status::kFull, Status::kOk}) {
    tell(neighbour(), Kind::kRestoreReply, 0, bytes_of(Reply{flow.id, status}));
    EXPECT_EQ(entry.restored_to != 0, status == Status::kOk);
  }
}

TEST_P(Path, AnOvertakenPacketIsNotASuccessorsLast) {
  own_at_gate();
  const Bytes packet = flow.down(1000, 0);
  tcp::Segment later = tcp::parse_segment(packet).value();
  later.ack += 500;
  emit(relay, 1, to_packet(later));
  emit(relay, 1, packet);
  offer_flows(path->tables());
  const auto won = ask<ClaimReply>(other, Claim{flow.id, 0, 2});
  EXPECT_EQ(tcp::parse_segment(won.last.view())->ack, later.ack);
}

TEST_P(Path, ASuccessorGoesOnFromTheHighestIpId) {
  own_at_gate();
  const Bytes packet = flow.down(1000, 0);
  tcp::Segment segment = tcp::parse_segment(packet).value();
  for (const uint16_t ip_id : {502, 501}) {
    segment.ip_id = ip_id;
    emit(relay, 1, to_packet(segment));
  }
  offer_flows(path->tables());
  const auto won = ask<ClaimReply>(other, Claim{flow.id, 0, 2});
  EXPECT_EQ(tcp::parse_segment(won.last.view())->ip_id, 502);
}

TEST_P(Path, TheOwnerNoticeTellsASuccessorHowFarTheClientHasCome) {
  EXPECT_FALSE(ask<OwnReply>(relay, Own{flow.id, 1, 2}).client.known);
  from_client(flow.packet(Side::kClient, tcp::kAck | tcp::kFin, 700, 50, Bytes(100)));
  from_client(flow.packet(Side::kClient, tcp::kAck, 600, 60, Bytes(100)));
  const ClientProgress client = ask<OwnReply>(other, Own{flow.id, 2, 2}).client;
  EXPECT_TRUE(client.known && client.fin);
  EXPECT_EQ(client.seq_end, flow.id.client_isn + 802);
  EXPECT_EQ(client.ack, Connection::kDecoyIsn + 61);
  EXPECT_EQ(client.timestamp, 7);
}

TEST_P(Path, ASuccessorIsToldWhenTheClientLastAcknowledgedMore) {
  ask(relay, Own{flow.id, 1, 2});
  from_client(flow.up(600, Bytes(100)));
  const Instant between = ask<OwnReply>(relay, Own{flow.id, 1, 2}).client.advanced;
  from_client(flow.packet(Side::kClient, tcp::kAck, 700, 50));
  EXPECT_GT(ask<OwnReply>(other, Own{flow.id, 2, 2}).client.advanced, between);
}

TEST_P(Path, AFinIsReportedThoughTheAckBehindItCameFirst) {
  ask(relay, Own{flow.id, 1, 2});
  from_client(flow.up(701, {}));
  from_client(flow.packet(Side::kClient, tcp::kAck | tcp::kFin, 700, 0));
  EXPECT_EQ(ask<OwnReply>(other, Own{flow.id, 2, 2}).client.fin, 1);
}

TEST_P(Path, ASuccessorLearnsOfItsOwnersResetThoughThatHadNoAck) {
  own_at_gate();
  emit(relay, 1, flow.packet(Side::kDecoy, tcp::kRst, 1000, 0));
  offer_flows(path->tables());
  const ClaimReply won = ask<ClaimReply>(other, Claim{.flow = flow.id, .epoch = 2});
  EXPECT_EQ(tcp::parse_segment(won.last.view(), tcp::Checksums::kIgnore).value().flags, tcp::kRst);
}

// The tap has lost these clients, and so got no watch. The successor has the older fleet file.
TEST_P(Path, ATapThatWasSentNoWatchDoesNotRefuseASuccessorForAnEndedFlow) {
  ask<WatchReply>(relay, Watch{flow.id});
  ask(relay, Own{flow.id, 1, 2});
  ASSERT_EQ(ask(relay, Release{.flow = flow.id, .epoch = 1}).status, Status::kOk);
  flow.id.client_isn += 50'000'000;
  EXPECT_EQ(ask(other, Own{flow.id, 2, 2}).status, Status::kFull);
  EXPECT_EQ(ask(other, Own{flow.id, 2, 2, {60'000}}).status, Status::kTaken) << "an earlier flow";
}

TEST_P(Path, ALostFinDoesNotPassForAByte) {
  ask(relay, Own{flow.id, 1, 2});
  from_client(flow.up(600, Bytes(100)));
  from_client(flow.up(701, {}));
  EXPECT_EQ(ask<OwnReply>(other, Own{flow.id, 2, 2}).client.seq_end, flow.id.client_isn + 701);
}

TEST_P(Path, ACopyDoesNotOverrideTheOwnersOwnWord) {
  ask(relay, Own{flow.id, 1, 2});
  ask(neighbour(), Restore{.flow = flow.id,
                           .owner_boot = MockRelay::kBoot + 2,
                           .lease = 100s,
                           .owner = {relay.id},
                           .epoch = 1,
                           .gate = 2});
  for (int tries = 0; tries < 3; ++tries) {
    age(kOrphanLife);
    relay.inbox.clear();
    from_client(flow.up(600, Bytes(10)));
    EXPECT_EQ(take(relay).header.kind, Kind::kDiverted);
  }
}

}  // namespace
}  // namespace refract::tap::test
