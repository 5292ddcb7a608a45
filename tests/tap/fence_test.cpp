// What a tap passes once its lease has lapsed.

#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

class Fence : public Path {
 protected:
  Fence() {
    self().lease = config::Lease::kFencing;
    reconfigure();
    shared().lease.until = kNever;
  }

  void lapse() { shared().lease.until = path->now(); }
  Bytes reset_at(int64_t sent) { return flow.packet(Side::kDecoy, tcp::kRst, sent, 0); }
  Bytes ack_at(int64_t sent, int64_t acknowledged) {
    return flow.packet(Side::kDecoy, tcp::kAck, sent, acknowledged);
  }
};

INSTANTIATE_TEST_SUITE_P(Both, Fence, testing::Values("native", "kernel"),
                         [](const auto& test) { return test.param; });

TEST_P(Fence, HoldsBackOnlyTheDecoyOfAConnectionThatMovesHere) {
  lapse();
  EXPECT_FALSE(passes(Side::kDecoy, flow.down(0, 100)));
  EXPECT_FALSE(passes(Side::kDecoy, reset_at(100)));
  EXPECT_TRUE(passes(Side::kClient, flow.up(600, Bytes(10))));
  ++flow.id.key.decoy.port;
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(0, 100))) << "no listed decoy";
}

TEST_P(Fence, PassesConnectionsThatCameUnderTheLeaseOrBeginHere) {
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(0, 100)));
  lapse();
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(100, 100)));
  ++flow.id.key.client.port;
  EXPECT_TRUE(passes(Side::kDecoy, flow.syn_ack()));
  for (int64_t moved = 0; moved < 100'000'000; moved += 3'000'000) {
    ASSERT_TRUE(passes(Side::kDecoy, ack_at(moved, moved))) << moved;
    ASSERT_TRUE(passes(Side::kDecoy, reset_at(moved))) << moved;
    ASSERT_TRUE(passes(Side::kDecoy, ack_at(moved, moved + 3'000'000))) << moved;
  }
}

TEST_P(Fence, IsNotOpenedByAnEarlierConnectionsNote) {
  constexpr int64_t kOutOfTimeWait = 65'537;
  from_decoy(flow.syn_ack());
  lapse();
  for (const int64_t later : {kOutOfTimeWait, 30 * kOutOfTimeWait}) {
    EXPECT_FALSE(passes(Side::kDecoy, ack_at(later, later)));
    EXPECT_FALSE(passes(Side::kDecoy, reset_at(later)));
  }
}

TEST_P(Fence, IsNotOpenedByAnEarlierConnectionsWatch) {
  watch_at_gate();
  lapse();
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(0, 100)));
  EXPECT_FALSE(passes(Side::kDecoy, ack_at(50'000'000, 50'000'000)));
  ask(relay, Release{flow.id});
  EXPECT_FALSE(passes(Side::kDecoy, ack_at(50'000'000, 50'000'000)));
}

}  // namespace
}  // namespace refract::tap::test
