// What a tap should do and does not. The journal says why, under each bug's number.

#include "known_bug.hpp"
#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

TEST_P(Path, AForgedSegmentFaresAlikeOnOrdinaryAndOwnedFlows) {
  const Bytes forged = flow.down(500'000, 10);
  ASSERT_TRUE(passes(Side::kDecoy, forged));
  own_at_gate();
  KNOWN_BUG(6, { EXPECT_TRUE(passes(Side::kDecoy, forged)); });
}

TEST_P(Path, ANewConnectionOnAnOwnedFlowsPortsLosesNoSyn) {
  own_at_gate();
  flow.id.client_isn += 50'000'000;
  KNOWN_BUG(31, { EXPECT_TRUE(passes(Side::kClient, flow.syn())); });
}

// Another tap is the gate, and has reset the decoy. The owner's notice to this one was lost.
TEST_P(Path, AForgedSynDrawsNoSynAckAtATapThatHoldsOnlyTheWatch) {
  ASSERT_FALSE(ask<WatchReply>(relay, Watch{flow.id}).is_gate);
  flow.id.client_isn += 50'000'000;
  KNOWN_BUG(215, {
    EXPECT_FALSE(passes(Side::kClient, flow.syn()) && passes(Side::kDecoy, flow.syn_ack()));
  });
}

TEST_P(Path, AnOrdinaryFlowLosesNothingAtATapThatIsCatchingUp) {
  shared().ready = false;
  KNOWN_BUG(33, { EXPECT_TRUE(passes(Side::kDecoy, flow.down(5000, 100))); });
}

TEST_P(Path, ASecondTapInSeriesPassesTheOwnersPackets) {
  ask(relay, Own{flow.id, 1, 2});
  KNOWN_BUG(88, { EXPECT_TRUE(passes(Side::kDecoy, flow.down(1000, 100))); });
}

TEST_P(Path, AHelloIsCheckedThoughAFloodOfSynsCameBeforeIt) {
  const Bytes hello = hello_with({});
  from_client(flow.syn());
  ASSERT_EQ(from_client(flow.up(0, hello)).hellos.size(), 1);
  ++flow.id.key.client.port;
  const Connection user = flow;
  for (int syn = 0; syn < 600; ++syn, ++flow.id.key.client.port) {
    from_client(flow.syn());
  }
  KNOWN_BUG(39, { EXPECT_EQ(from_client(user.up(0, hello)).hellos.size(), 1); });
}

// The grant was used, but the owner's notice cannot come.
TEST_P(Path, ACutOffGateWithAnUnusedGrantLetsANewConnectionEndTheOldSocket) {
  watch_at_gate();
  ASSERT_EQ(claim(relay, 0), Status::kOk);
  age(5s);
  // That socket's answer to a SYN that has taken another link.
  const Effects effects = from_decoy(flow.down(0, 0));
  ASSERT_THAT(effects.to_client, IsEmpty());
  KNOWN_BUG(1422, { EXPECT_EQ(effects.to_decoy.size(), 1); });
}

}  // namespace
}  // namespace refract::tap::test
