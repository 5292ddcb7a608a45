// Packets that bear the decoy's address, and that somebody else has made.

#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

// Another connection's, far from the first one's numbers and near them.
std::vector<Bytes> syn_acks_on_the_ports_of(const Connection& flow) {
  return {flow.packet(Side::kDecoy, tcp::kSyn | tcp::kAck, 90'000'000, 50'000'000),
          flow.packet(Side::kDecoy, tcp::kSyn | tcp::kAck, -1, 1)};
}

TEST_P(Path, AForgedSynAckReachesTheClientAndLeavesTheOwnerItsFlow) {
  own_at_gate();
  for (const Bytes& forged : syn_acks_on_the_ports_of(flow)) {
    EXPECT_TRUE(passes(Side::kDecoy, forged)) << "as it would on an ordinary flow";
    EXPECT_FALSE(passes(Side::kDecoy, flow.down(1000, 100)));
    EXPECT_FALSE(passes(Side::kClient, flow.up(600, Bytes(10))));
    EXPECT_EQ(emit(relay, 1, flow.down(1000, 100)).to_client.size(), 1);
  }
}

TEST_P(Path, AForgedSynAckEndsNoWatch) {
  ask<WatchReply>(relay, Watch{flow.id});
  for (const Bytes& forged : syn_acks_on_the_ports_of(flow)) {
    EXPECT_TRUE(passes(Side::kDecoy, forged));
    EXPECT_FALSE(passes(Side::kDecoy, flow.down(0, 100)));
  }
  EXPECT_EQ(ask(relay, Own{flow.id, 1, 2}).status, Status::kOk);
}

TEST_P(Path, NoSynAckLetsAClosedFlowsDecoyBeHeard) {
  own_at_gate();
  ask(relay, Release{flow.id, 1});
  std::vector<Bytes> forgeries = syn_acks_on_the_ports_of(flow);
  forgeries.push_back(flow.syn_ack());
  for (const Bytes& forged : forgeries) {
    EXPECT_TRUE(passes(Side::kDecoy, forged));
    EXPECT_FALSE(passes(Side::kDecoy, flow.down(1000, 100)));
  }
}

TEST_P(Path, AReplayedSynOpensAConnectionOnAClosedFlowsPorts) {
  constexpr int64_t kLater = 90'000'000;
  own_at_gate();
  ask(relay, Release{flow.id, 1});
  EXPECT_TRUE(passes(Side::kClient, flow.syn()));
  EXPECT_TRUE(passes(Side::kDecoy, flow.packet(Side::kDecoy, tcp::kSyn | tcp::kAck, kLater, 0)));
  EXPECT_TRUE(passes(Side::kClient, flow.packet(Side::kClient, tcp::kAck, 0, kLater + 1)));
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(kLater + 1, 100)));
}

}  // namespace
}  // namespace refract::tap::test
