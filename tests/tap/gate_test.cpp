// A tagged flow's life at one tap.

#include "tap/path/gate.hpp"

#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

void expect_reset(const Connection& flow, const Effects& effects) {
  EXPECT_THAT(effects.to_client, IsEmpty());
  ASSERT_EQ(effects.to_decoy.size(), 1);
  const Bytes link = flow.frame(Side::kClient, {});
  const ByteView frame = effects.to_decoy[0];
  EXPECT_EQ(to_bytes(frame.first(link.size())), link);
  const auto reset = tcp::parse_segment(frame.subspan(link.size()));
  ASSERT_TRUE(reset) << "a bad checksum or length";
  EXPECT_EQ((FlowKey{reset->source, reset->destination}), flow.id.key);
  EXPECT_EQ(reset->flags, tcp::kRst);
  EXPECT_EQ(reset->seq.value, flow.id.client_isn + 601);
}

TEST_P(Path, AWholeHandoffInEveryEncapsulation) {
  const FlowId v6 = Connection::ipv6().id;
  const std::vector<Connection> cases{
      {flow.id, {}},
      {v6, {}},
      {flow.id, hex("8100 0007 0800")},
      {v6, hex("88a8 0007 8100 0008 86dd")},
      {flow.id, hex("8847 00001040 00002140")},
      {v6, hex("8100 0007 8100 0008 8847 00001040 00002140")},
  };
  for (uint16_t port = 1; const Connection& connection : cases) {
    SCOPED_TRACE(port);
    flow = connection;
    flow.id.key.client.port = port++;
    EXPECT_TRUE(passes(Side::kClient, flow.syn()));
    EXPECT_TRUE(passes(Side::kDecoy, flow.syn_ack()));
    const auto watched = ask<WatchReply>(relay, Watch{flow.id});
    EXPECT_TRUE(watched.is_gate);
    EXPECT_EQ(to_bytes(watched.syn_ack.view()), flow.syn_ack());

    EXPECT_TRUE(passes(Side::kDecoy, flow.down(0, 1428)));
    expect_carried(relay, Kind::kFromDecoy, flow.down(0, 1428), 1);
    const Bytes request = flow.up(517, Bytes(83, 'c'));
    EXPECT_TRUE(passes(Side::kClient, request));
    expect_carried(relay, Kind::kFromClient, request);

    EXPECT_EQ(claim(relay, 1), Status::kOk);
    use_grant();
    expect_reset(flow, from_decoy(flow.down(1428, 1000)));
    EXPECT_THAT(from_client(request).to_decoy, IsEmpty());
    expect_carried(relay, Kind::kDiverted, request, 1);
    EXPECT_THAT(emit(relay, 1, flow.down(1428, 1428)).to_client,
                ElementsAre(flow.frame(Side::kDecoy, flow.down(1428, 1428))));
  }
}

TEST_P(Path, NoGapOpensAtTheHandoff) {
  watch_at_gate();
  from_decoy(flow.down(0, 1000));
  const uint32_t end = tcp::parse_segment(flow.down(0, 1000))->end().value;
  EXPECT_EQ(ask<ClaimReply>(relay, Claim{.flow = flow.id, .passed = 1, .next_seq = end - 1}).status,
            Status::kMoved);
  ASSERT_EQ(ask<ClaimReply>(relay, Claim{.flow = flow.id, .passed = 1, .next_seq = end}).status,
            Status::kOk);
  EXPECT_EQ(emit(relay, 1, flow.down(1000, 0)).to_client.size(), 1);
  EXPECT_THAT(emit(relay, 1, flow.down(1100, 100)).to_client, IsEmpty());
  EXPECT_EQ(emit(relay, 1, flow.down(1000, 100)).to_client.size(), 1);
  EXPECT_EQ(emit(relay, 1, flow.down(1200, 100)).to_client.size(), 1);
}

TEST_P(Path, SilencesBehindIpOptionsExtensionsAndFirstFragments) {
  own_at_gate();
  Bytes packet = flow.down(1000, 8);
  packet.insert(packet.begin() + 20, {1, 1, 1, 0});
  packet[0] = 0x46;
  packet[3] += 4;
  packet[6] = 0x20;
  expect_reset(flow, from_decoy(packet));

  flow = Connection::ipv6();
  own_at_gate();
  packet = flow.down(1000, 8);
  const Bytes extensions = hex("2c00010400000000 0600000100000007");
  packet.insert(packet.begin() + 40, extensions.begin(), extensions.end());
  packet[5] += 16;
  packet[6] = 60;
  expect_reset(flow, from_decoy(packet));
}

TEST_P(Path, AClaimLosesToAPacketThatPassedFirst) {
  watch_at_gate();
  from_decoy(flow.down(0, 100));
  from_decoy(flow.down(100, 100));
  const auto refusal = ask<ClaimReply>(relay, Claim{flow.id, 1});
  EXPECT_EQ(refusal.status, Status::kMoved);
  EXPECT_EQ(refusal.passed, 2);
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(200, 100)));
  EXPECT_EQ(claim(relay, 3), Status::kOk);
  from_decoy(flow.down(300, 100));
  EXPECT_EQ(claim(relay, 3), Status::kOk) << "a repeat gets the same answer";
}

TEST_P(Path, RefusesClaimsThatAreNotTheWatchersOrComeLate) {
  EXPECT_EQ(claim(relay, 0), Status::kUnknown);
  watch_at_gate();
  EXPECT_EQ(ask<WatchReply>(other, Watch{flow.id}).status, Status::kTaken);
  EXPECT_EQ(claim(other, 0), Status::kTaken);
  EXPECT_EQ(claim(other, 0, 2), Status::kUnknown);
  age(kWatchLease / 2);
  EXPECT_TRUE(ask<WatchReply>(relay, Watch{flow.id}).is_gate);
  EXPECT_EQ(claim(relay, 0), Status::kUnknown);
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(0, 100)));
}

TEST_P(Path, IsNoGateOnAnEarlierConnectionsSynAck) {
  from_decoy(flow.syn_ack());
  flow.id.client_isn += 1 << 20;
  EXPECT_FALSE(ask<WatchReply>(relay, Watch{flow.id}).is_gate);
  EXPECT_EQ(claim(relay, 0), Status::kUnknown);
}

TEST_P(Path, HandsTheRelayNewSilencedDataAndResetsOnTheRest) {
  watch_at_gate();
  from_decoy(flow.down(0, 1000));
  ask<ClaimReply>(relay, Claim{flow.id, 1, 1, 500});
  use_grant();
  for (const int64_t sent : {1000, 1300}) {
    const Effects effects = from_decoy(flow.down(sent, 300));
    EXPECT_TRUE(effects.to_client.empty() && effects.to_decoy.empty());
    expect_carried(relay, Kind::kSilenced, flow.down(sent, 300));
  }
  expect_reset(flow, from_decoy(flow.down(1600, 300)));
  expect_reset(flow, from_decoy(flow.down(1000, 300)));
  expect_reset(flow, from_decoy(flow.down(1900, 0)));
  const Effects reset = from_decoy(flow.packet(Side::kDecoy, tcp::kRst | tcp::kAck, 1900, 600));
  EXPECT_TRUE(reset.to_client.empty() && reset.to_decoy.empty());
}

TEST_P(Path, DivertsSynsAndIcmpErrorsOfAnOwnedFlow) {
  own_at_gate();
  Connection next = flow;
  next.id.client_isn = 5'000'000;
  EXPECT_THAT(from_client(next.syn()).to_decoy, IsEmpty());
  expect_carried(relay, Kind::kDiverted, next.syn(), kOfAnotherConnection);

  Bytes error = hex("45000038 00000000 40010000 c6120201 c6120909 03040000 00000500");
  append(error, ByteView(flow.down(1000, 1400)).first(28));
  EXPECT_THAT(from_client(error).to_decoy, IsEmpty());
  expect_carried(relay, Kind::kDiverted, error, 1);
  error[20] = 8;  // an echo request
  EXPECT_TRUE(passes(Side::kClient, error));
}

TEST_P(Path, ASuccessorGetsTheWillAndTheOldEpochIsDropped) {
  watch_at_gate();
  ask<ClaimReply>(relay, Claim{.flow = flow.id, .will = {{'w', 'i', 'l', 'l'}, 4}});
  ask<ClaimReply>(relay, Claim{.flow = flow.id, .will = {{'l', 'a', 't', 'e'}, 4}});
  emit(relay, 1, flow.down(1000, 500));
  emit(relay, 1, flow.down(0, 100));
  EXPECT_EQ(claim(other, 0, 3), Status::kTaken);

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

TEST_P(Path, ATryAtWhichItsOwnerGivesUpCanBeAnswered) {
  ask(relay, Own{flow.id, 1, 2});
  from_client(flow.up(600, Bytes(100)));
  ask(relay, Release{flow.id, 1});
  const Bytes reset = flow.packet(Side::kDecoy, tcp::kRst, 0, 0);
  EXPECT_THAT(send_reset(reset).to_client, ElementsAre(flow.frame(Side::kDecoy, reset)));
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

TEST_P(Path, APlayedLossLeavesNoGapBehindTheDecoysLastByte) {
  watch_at_gate();
  from_decoy(flow.down(0, 1000));
  ASSERT_EQ(claim(relay, 1), Status::kOk);
  tell(relay, Kind::kEmit, emit_number(flow.id, 1) + kPlayedLoss, flow.down(1000, 1000));
  EXPECT_THAT(emit(relay, 1, flow.down(2000, 1000)).to_client, IsEmpty());
  EXPECT_EQ(emit(relay, 1, flow.down(1000, 1000)).to_client.size(), 1);
}

TEST_P(Path, EmitsNothingForAFlowThatIsNotOwned) {
  EXPECT_THAT(emit(relay, 1, flow.down(0, 10)).to_client, IsEmpty());
  watch_at_gate();
  EXPECT_THAT(emit(relay, 0, flow.down(0, 10)).to_client, IsEmpty());
}

TEST_P(Path, ATapThatIsNotTheGateLetsNoDecoyPacketPass) {
  EXPECT_FALSE(ask<WatchReply>(relay, Watch{flow.id}).is_gate);
  EXPECT_THAT(from_decoy(flow.down(0, 100)).to_client, IsEmpty());
  expect_carried(relay, Kind::kStray, flow.down(0, 100));
  EXPECT_EQ(ask(relay, Own{flow.id, 1, 2}).status, Status::kOk);
  expect_reset(flow, from_decoy(flow.down(0, 100)));
  EXPECT_THAT(emit(relay, 1, flow.down(0, 10)).to_client, IsEmpty());
}

TEST_P(Path, ATapThatStartedAfterTheSynWatchesButCannotSayThatItIsNoGate) {
  shared().started = path->now() - 1s;
  EXPECT_EQ(ask<WatchReply>(relay, Watch{.flow = flow.id, .age = {4000}}).status, Status::kUnknown);
  EXPECT_FALSE(passes(Side::kDecoy, flow.down(0, 100)));
}

TEST_P(Path, AWatchOutlastsItsGatesUntilItsEndIsKnown) {
  ask<WatchReply>(relay, Watch{flow.id});
  age(kOwnLease - 1s);
  EXPECT_FALSE(passes(Side::kDecoy, flow.down(0, 100)));
}

TEST_P(Path, AGrantOnlyDropsPacketsUntilItIsUsed) {
  watch_at_gate();
  ASSERT_EQ(claim(relay, 0), Status::kOk);
  const Effects effects = from_decoy(flow.down(0, 100));
  EXPECT_TRUE(effects.to_client.empty() && effects.to_decoy.empty());
  EXPECT_THAT(tell(other, Kind::kInquiry, 0, bytes_of(Inquiry{flow.id})).to_backplane, IsEmpty());
  emit(relay, 1, flow.down(0, 100));
  expect_reset(flow, from_decoy(flow.down(0, 100)));
  EXPECT_EQ(ask<Restore>(other, Inquiry{flow.id}).epoch, 1);
}

TEST_P(Path, ACopyThatFoundNoRoomIsNotDelivered) {
  ask(relay, Own{flow.id, 1, 2});
  const Entry& entry = *std::ranges::find(path->tables().flows, flow.id, &Entry::flow);
  for (const Status status : {Status::kFull, Status::kOk}) {
    tell(other, Kind::kRestoreReply, 0, bytes_of(Reply{flow.id, status}));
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
  const auto won = ask<ClaimReply>(other, Claim{flow.id, 0, 2});
  EXPECT_EQ(tcp::parse_segment(won.last.view())->ip_id, 502);
}

TEST_P(Path, ASecondTapThatSawTheSynAckYieldsToTheGateThatTheOwnerNames) {
  watch_at_gate();
  ask(relay, Own{flow.id, 1, 2});
  EXPECT_EQ(claim(other, 0, 2), Status::kUnknown);
}

TEST_P(Path, AWokenRelayCannotBringAForgottenFlowBackByWayOfAWatch) {
  ask<WatchReply>(relay, Watch{flow.id});
  const Own own{.flow = flow.id, .gate = 1};
  EXPECT_EQ(ask(relay, own).status, Status::kUnknown);
  EXPECT_THAT(emit(relay, 1, flow.down(0, 10)).to_client, IsEmpty());
}

TEST_P(Path, AWatchThatIsRepeatedAfterItExpiredTakesNoClaim) {
  watch_at_gate();
  from_decoy(flow.down(0, 100));
  age(kWatchLease + 1s);
  EXPECT_FALSE(ask<WatchReply>(relay, Watch{.flow = flow.id, .age = {11'000}}).is_gate);
  from_decoy(flow.down(100, 100));
  EXPECT_EQ(claim(relay, 1), Status::kUnknown);
}

TEST_P(Path, TheGateCountsAStrayAsItsOwn) {
  watch_at_gate();
  EXPECT_THAT(tell(relay, Kind::kStray, 0, flow.down(0, 100)).to_client,
              ElementsAre(flow.frame(Side::kDecoy, flow.down(0, 100))));
  expect_carried(relay, Kind::kFromDecoy, flow.down(0, 100), 1);
  EXPECT_EQ(claim(relay, 0), Status::kMoved);
  EXPECT_EQ(claim(relay, 1), Status::kOk);
  use_grant();
  expect_reset(flow, tell(relay, Kind::kStray, 0, flow.down(100, 100)));
}

TEST_P(Path, TheGatePassesStraysOfAWatchThatAnotherTapHoldsForLonger) {
  watch_at_gate();
  age(2 * kWatchLease);
  EXPECT_THAT(tell(relay, Kind::kStray, 0, flow.down(0, 100)).to_client,
              ElementsAre(flow.frame(Side::kDecoy, flow.down(0, 100))));
  flow.id.client_isn += 50'000'000;
  EXPECT_THAT(tell(relay, Kind::kStray, 0, flow.down(0, 100)).to_client, IsEmpty());
}

TEST_P(Path, AnEarlierFlowsGatePassesNoStrayOfALaterConnection) {
  own_at_gate();
  flow.id.client_isn += 50'000'000;
  const Effects effects = tell(relay, Kind::kStray, 0, flow.down(0, 100));
  EXPECT_THAT(effects.to_client, IsEmpty());
  EXPECT_THAT(effects.to_decoy, IsEmpty());
}

TEST_P(Path, TheGatePassesNoStrayOfAnOwnedFlowThatHasExpired) {
  own_at_gate();
  age(kLongLinger);
  EXPECT_THAT(tell(relay, Kind::kStray, 0, flow.down(1000, 100)).to_client, IsEmpty());
}

TEST_P(Path, AWipedTapAllowsForADecoyThatBackedOffWhileItsLinkWasDown) {
  shared().ready = false;
  ask(relay, Release{flow.id, 1});
  shared().ready = true;
  for (int retransmission = 0; retransmission < 2; ++retransmission) {
    age(120s);
    expect_reset(flow, from_decoy(flow.down(1000, 100)));
  }
}

TEST_P(Path, AReleasedFlowStaysPlainWhateverComesLate) {
  watch_at_gate();
  EXPECT_EQ(ask(relay, Release{flow.id}).status, Status::kOk);
  EXPECT_EQ(ask<WatchReply>(relay, Watch{flow.id}).status, Status::kUnknown);
  EXPECT_EQ(claim(relay, 0), Status::kUnknown);
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(0, 100)));
  EXPECT_TRUE(passes(Side::kClient, flow.up(600, {})));
  EXPECT_THAT(relay.inbox, IsEmpty());
}

TEST_P(Path, AWonClaimCannotBeTakenBack) {
  own_at_gate();
  EXPECT_EQ(ask(relay, Release{flow.id}).status, Status::kOwned);
  EXPECT_EQ(ask<WatchReply>(relay, Watch{flow.id}).status, Status::kTaken);
  expect_reset(flow, from_decoy(flow.down(1000, 100)));
}

TEST_P(Path, AClosedEntryOutlivesTheDecoysSocket) {
  own_at_gate();
  from_client(flow.up(600, {}));
  EXPECT_EQ(ask(relay, Release{.flow = flow.id, .epoch = 1, .time_wait = 1}).status, Status::kOk);
  EXPECT_EQ(ask(relay, Own{flow.id, 1, 1}).status, Status::kUnknown);
  EXPECT_THAT(from_client(flow.up(601, {})).to_decoy, IsEmpty());
  EXPECT_EQ(take(relay).header.kind, Kind::kStraggler);
  EXPECT_EQ(emit(relay, 1, flow.down(1000, 0)).to_client.size(), 1);

  age(kLongLinger - 5s);
  for (int retransmission = 0; retransmission < 3; ++retransmission) {
    expect_reset(flow, from_decoy(flow.down(1000, 100)));
    age(kLinger / 2);
  }
  age(kLinger + 1s);  // in all, over three times its longest pause
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(1000, 100)));
}

TEST_P(Path, AClosedEntryIsGoneWhenInitialSequenceNumbersWrap) {
  own_at_gate();
  age(15s);
  ask(relay, Release{flow.id, 1});
  age(259s);
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(1000, 100)));
}

TEST_P(Path, AClosedEntryOutlastsTheBackoffOfADecoyThatMissesItsResets) {
  own_at_gate();
  from_decoy(flow.down(1000, 100));
  ask(relay, Release{flow.id, 1});
  for (Duration timeout = 200ms; timeout < 200s; timeout *= 2) {
    age(std::min<Duration>(timeout, 120s));
    expect_reset(flow, from_decoy(flow.down(1000, 100)));
  }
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

TEST_P(Path, ALateClaimWinsOnlyIfItHadWonBefore) {
  watch_at_gate();
  const Claim late{.flow = flow.id, .is_late = 1};
  EXPECT_EQ(ask<ClaimReply>(relay, late).status, Status::kUnknown);
  EXPECT_EQ(claim(relay, 0), Status::kOk);
  EXPECT_EQ(ask<ClaimReply>(relay, late).status, Status::kOk);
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
  const ClaimReply won = ask<ClaimReply>(other, Claim{.flow = flow.id, .epoch = 2});
  EXPECT_EQ(tcp::parse_segment(won.last.view(), tcp::Checksums::kIgnore).value().flags, tcp::kRst);
}

TEST_P(Path, ALostFinDoesNotPassForAByte) {
  ask(relay, Own{flow.id, 1, 2});
  from_client(flow.up(600, Bytes(100)));
  from_client(flow.up(701, {}));
  EXPECT_EQ(ask<OwnReply>(other, Own{flow.id, 2, 2}).client.seq_end, flow.id.client_isn + 701);
}

TEST_P(Path, AClosedEntryNeverEatsANewConnection) {
  own_at_gate();
  from_client(flow.up(600, {}));
  ask(relay, Release{flow.id, 1});
  const Connection old = flow;
  flow.id.client_isn += 1'000'000;
  // As if its handshake had taken another link.
  EXPECT_TRUE(passes(Side::kClient, flow.up(0, Bytes(10))));
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(0, 10)));

  EXPECT_TRUE(passes(Side::kClient, flow.syn()));
  expect_reset(old, from_decoy(old.down(1000, 100)));
  EXPECT_TRUE(passes(Side::kDecoy, flow.syn_ack()));
  EXPECT_EQ(from_client(flow.up(0, hello_with({}))).hellos.size(), 1);
  EXPECT_TRUE(ask<WatchReply>(relay, Watch{flow.id}).is_gate);
  EXPECT_EQ(ask(relay, Release{.flow = old.id, .epoch = 1, .age = {1000}}).status, Status::kOk);
  EXPECT_EQ(claim(relay, 0), Status::kOk);
}

TEST_P(Path, AFullTableRefusesWatchesAndEvictsNothing) {
  own_at_gate();
  FlowId more = flow.id;
  size_t taken = 1;
  for (int i = 0; i < 500; ++i) {
    ++more.key.client.port;
    taken += ask<WatchReply>(relay, Watch{more}).status == Status::kOk ? 1 : 0;
  }
  EXPECT_EQ(taken, shared().home_buckets * Bucket::kWays);
  // Flows that have been claimed also get the spare buckets.
  for (int i = 0; i < 500; ++i) {
    ++more.key.client.port;
    taken += ask(relay, Release{more, 1}).status == Status::kOk ? 1 : 0;
  }
  EXPECT_EQ(taken, path->tables().flows.size());
  ++more.key.client.port;
  EXPECT_EQ(ask(relay, Release{more, 1}).status, Status::kFull);
  expect_reset(flow, from_decoy(flow.down(1000, 100)));
  age(kLongLinger);
  EXPECT_EQ(ask<WatchReply>(relay, Watch{more}).status, Status::kOk);
}

TEST_P(Path, ADrainingTapIsNoNewGateButKeepsOthersPromises) {
  self().draining = true;
  reconfigure();
  from_decoy(flow.syn_ack());
  EXPECT_EQ(ask<WatchReply>(relay, Watch{flow.id}).status, Status::kFull);
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(0, 100)));
  ++flow.id.key.client.port;
  EXPECT_EQ(ask(relay, Own{flow.id, 1, 2}).status, Status::kOk);
  expect_reset(flow, from_decoy(flow.down(0, 100)));
}

TEST_P(Path, AnObserverIsNoGateButStoresWatchesAndSilencesOwnedFlows) {
  self().observe_only = true;
  reconfigure();
  from_decoy(flow.syn_ack());
  EXPECT_EQ(ask<WatchReply>(relay, Watch{flow.id}).status, Status::kFull);
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(0, 100)));
  ++flow.id.key.client.port;
  EXPECT_EQ(ask<WatchReply>(relay, Watch{flow.id}).status, Status::kOk);
  EXPECT_FALSE(passes(Side::kDecoy, flow.down(0, 100)));
  EXPECT_EQ(ask(relay, Own{flow.id, 1, 2}).status, Status::kOk);
  expect_reset(flow, from_decoy(flow.down(0, 100)));
}

TEST_P(Path, AnEntryThatNobodyRenewsLastsForAsLongAsTheFlowCanSpeak) {
  own_at_gate();
  const Connection at_gate = flow;
  ++flow.id.key.client.port;
  const Connection owned = flow;
  ask(relay, Own{flow.id, 1, 2});
  ++flow.id.key.client.port;
  const Connection watched = flow;
  ask<WatchReply>(relay, Watch{flow.id});
  age(kLongLinger - 5s);
  for (const Connection& each : {at_gate, owned, watched}) {
    flow = each;
    EXPECT_FALSE(passes(Side::kDecoy, flow.down(1000, 100)));
  }
}

TEST_P(Path, ADecoyIsNotHeardWhoseResetAndRetriesWereAllLostForAWhile) {
  own_at_gate();
  expect_reset(flow, from_decoy(flow.down(1000, 100)));
  ask(relay, Release{flow.id, 1});
  age(2 * kLinger);
  expect_reset(flow, from_decoy(flow.down(1000, 100)));
}

TEST_P(Path, EachTryOfAClientKeepsItsOwnedEntry) {
  own_at_gate();
  for (int tries = 0; tries < 5; ++tries) {
    EXPECT_FALSE(passes(Side::kClient, flow.up(600, Bytes(10)))) << tries;
    age(100s);
    shared().shards_heard = {};
  }
}

TEST_P(Path, ACopyDoesNotOverrideTheOwnersOwnWord) {
  ask(relay, Own{flow.id, 1, 2});
  ask(other, Restore{.flow = flow.id,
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

TEST_P(Path, UntilReadyAnEarlierConnectionsEntryLetsNoLaterOneThrough) {
  shared().ready = false;
  for (const uint16_t epoch : {0, 1}) {
    ++flow.id.key.client.port;
    ask(relay, Release{flow.id, epoch});
    flow.id.client_isn += 100'000'000;
    EXPECT_FALSE(passes(Side::kDecoy, flow.down(0, 100)));
  }
}

TEST_P(Path, UntilReadyItServesTheConnectionsThatItHasSeenBegin) {
  shared().ready = false;
  EXPECT_FALSE(passes(Side::kDecoy, flow.down(0, 100)));
  EXPECT_TRUE(passes(Side::kDecoy, flow.syn_ack()));
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(0, 100)));
  flow.id.client_isn -= 100'000'000;
  EXPECT_FALSE(passes(Side::kDecoy, flow.down(0, 100))) << "an earlier one on its ports";
  ++flow.id.key.client.port;
  own_at_gate();
  EXPECT_EQ(emit(relay, 1, flow.down(1000, 10)).to_client.size(), 1);
}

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

}  // namespace
}  // namespace refract::tap::test
