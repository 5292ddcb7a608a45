// A tap whose sides have been swapped, so that each end's packets come by the other's port.

#include "known_bug.hpp"
#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

class Reversed : public Path {
 protected:
  bool is_heard(const Bytes& packet) { return passes(Side::kClient, packet); }
};

INSTANTIATE_TEST_SUITE_P(Both, Reversed, testing::Values("native", "kernel"),
                         [](const auto& test) { return test.param; });

TEST_P(Reversed, NoDecoyOfARefractedFlowIsHeard) {
  for (const Connection& each : {Connection(), Connection::ipv6()}) {
    flow = each;
    ask<WatchReply>(relay, Watch{flow.id});
    EXPECT_FALSE(is_heard(flow.down(1000, 100)));
    ask(relay, Own{flow.id, 1, 2});
    EXPECT_FALSE(is_heard(flow.down(1000, 100)));
    EXPECT_FALSE(is_heard(flow.packet(Side::kDecoy, tcp::kRst, 5000, 0)));
    ask(relay, Release{flow.id, 1});
    age(2 * kLinger);
    EXPECT_FALSE(is_heard(flow.down(1000, 100)));
  }
}

TEST_P(Reversed, NorWhileTheTapCatchesUp) {
  shared().ready = false;
  KNOWN_BUG(1381, { EXPECT_FALSE(is_heard(flow.down(1000, 100))); });
}

TEST_P(Reversed, AllOtherFlowsPass) {
  ask<WatchReply>(relay, Watch{flow.id});
  ask(relay, Release{flow.id});
  EXPECT_TRUE(is_heard(flow.down(1000, 100)));
  ++flow.id.key.client.port;
  EXPECT_TRUE(is_heard(flow.down(1000, 100)));
  ask(relay, Release{flow.id, 1});
  flow.id.client_isn += 50'000'000;
  EXPECT_TRUE(passes(Side::kDecoy, flow.syn()));
  EXPECT_TRUE(is_heard(flow.syn_ack()));
  EXPECT_TRUE(is_heard(flow.down(0, 100)));
}

TEST_P(Reversed, AForgeryFromTheClientsSideChangesNothingAtASoundGate) {
  watch_at_gate();
  from_client(flow.down(0, 1000));
  EXPECT_EQ(claim(relay, 0), Status::kOk);
}

}  // namespace
}  // namespace refract::tap::test
