// How one tap watches a tagged flow, grants its claim and silences its decoy.

#include "tap/path/gate.hpp"

#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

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
  age(kClaimWindow);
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

TEST_P(Path, ATapThatStartedAfterTheSynWatchesButCannotSayThatItIsNoGate) {
  shared().started = path->now() - 1s;
  EXPECT_EQ(ask<WatchReply>(relay, Watch{.flow = flow.id, .age = {4000}}).status, Status::kUnknown);
  EXPECT_FALSE(passes(Side::kDecoy, flow.down(0, 100)));
}

TEST_P(Path, AGrantOnlyDropsPacketsUntilItIsUsed) {
  watch_at_gate();
  ASSERT_EQ(claim(relay, 0), Status::kOk);
  const Effects effects = from_decoy(flow.down(0, 100));
  EXPECT_TRUE(effects.to_client.empty() && effects.to_decoy.empty());
  EXPECT_THAT(tell(neighbour(), Kind::kInquiry, 0, bytes_of(Inquiry{flow.id})).to_backplane,
              IsEmpty());
  emit(relay, 1, flow.down(0, 100));
  expect_reset(flow, from_decoy(flow.down(0, 100)));
  EXPECT_EQ(ask<Restore>(neighbour(), Inquiry{flow.id}).epoch, 1);
}

TEST_P(Path, ASecondTapThatSawTheSynAckYieldsToTheGateThatTheOwnerNames) {
  watch_at_gate();
  ask(relay, Own{flow.id, 1, 2});
  EXPECT_EQ(claim(other, 0, 2), Status::kUnknown);
}

TEST_P(Path, AWonClaimCannotBeTakenBack) {
  own_at_gate();
  EXPECT_EQ(ask(relay, Release{flow.id}).status, Status::kOwned);
  EXPECT_EQ(ask<WatchReply>(relay, Watch{flow.id}).status, Status::kTaken);
  expect_reset(flow, from_decoy(flow.down(1000, 100)));
}

TEST_P(Path, ALateClaimWinsOnlyIfItHadWonBefore) {
  watch_at_gate();
  const Claim late{.flow = flow.id, .is_late = 1};
  EXPECT_EQ(ask<ClaimReply>(relay, late).status, Status::kUnknown);
  EXPECT_EQ(claim(relay, 0), Status::kOk);
  EXPECT_EQ(ask<ClaimReply>(relay, late).status, Status::kOk);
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

}  // namespace
}  // namespace refract::tap::test
