// How long a tap's entry of a flow lasts, and which connections it covers.

#include "tap/path/gate.hpp"
#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

TEST_P(Path, ATryAtWhichItsOwnerGivesUpCanBeAnswered) {
  ask(relay, Own{flow.id, 1, 2});
  from_client(flow.up(600, Bytes(100)));
  ask(relay, Release{flow.id, 1});
  const Bytes reset = flow.packet(Side::kDecoy, tcp::kRst, 0, 0);
  EXPECT_THAT(send_reset(reset).to_client, ElementsAre(flow.frame(Side::kDecoy, reset)));
}

TEST_P(Path, AWatchOutlastsItsGatesUntilItsEndIsKnown) {
  ask<WatchReply>(relay, Watch{flow.id});
  age(kOwnLease - 1s);
  EXPECT_FALSE(passes(Side::kDecoy, flow.down(0, 100)));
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

}  // namespace
}  // namespace refract::tap::test
