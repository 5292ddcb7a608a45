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

TEST_P(Path, ADecoyThatMissedItsResetIsNotHeardHoweverLateItSpeaks) {
  own_at_gate();
  ask(relay, Release{.flow = flow.id, .epoch = 1, .remains = Release::Remains::kSocket});
  age(10min);
  const Bytes fin = flow.packet(Side::kDecoy, tcp::kFin | tcp::kAck, 1000, 600);
  KNOWN_BUG(32, { EXPECT_THAT(from_decoy(fin).to_client, IsEmpty()); });
}

TEST_P(Path, AnOrdinaryFlowLosesNothingAtATapThatIsCatchingUp) {
  shared().ready = false;
  KNOWN_BUG(33, { EXPECT_TRUE(passes(Side::kDecoy, flow.down(5000, 100))); });
}

TEST_P(Path, AResetHasTheLabelThatLeadsToTheDecoy) {
  const Connection upward{flow.id, hex("8847 00007140")};
  send(Interface::kClient, upward.frame(Side::kClient, upward.syn()));
  flow.shim = hex("8847 00009140");
  from_decoy(flow.syn_ack());
  ask(relay, Own{flow.id, 1, 2});
  const Bytes reset = from_decoy(flow.down(0, 100)).to_decoy.at(0);
  KNOWN_BUG(35, { EXPECT_EQ(to_bytes(ByteView(reset).subspan(12, 6)), upward.shim); });
}

}  // namespace
}  // namespace refract::tap::test
