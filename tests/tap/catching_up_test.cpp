// A tap that is catching up passes the connections that it has seen begin.

#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

class CatchingUp : public Path {
 protected:
  CatchingUp() { shared().ready = false; }

  bool passes_ack_of(int64_t uploaded) {
    return passes(Side::kDecoy, flow.packet(Side::kDecoy, tcp::kAck, 0, uploaded));
  }
};

INSTANTIATE_TEST_SUITE_P(Both, CatchingUp, testing::Values("native", "kernel"),
                         [](const auto& test) { return test.param; });

TEST_P(CatchingUp, EveryNewConnectionOutlivesItsHandshakesPlaceInTheCache) {
  const size_t count = 3 * path->tables().handshakes.size();
  ASSERT_LT(count, 30'000);
  for (size_t i = 0; i < count; ++i) {
    flow.id.key.client.port = 1 + i;
    from_decoy(flow.syn_ack());
  }
  size_t new_ones = 0;
  size_t others = 0;
  for (size_t i = 0; i < count; ++i) {
    flow.id.key.client.port = 1 + i;
    new_ones += passes_ack_of(0) ? 1 : 0;
    flow.id.key.client.port += count;
    others += passes_ack_of(0) ? 1 : 0;
  }
  EXPECT_EQ(new_ones, count);
  EXPECT_EQ(others, 0);
}

TEST_P(CatchingUp, ANewConnectionMayUploadAnyAmount) {
  constexpr int64_t kStep = 3'000'000;
  from_decoy(flow.syn_ack());
  for (int64_t uploaded = kStep; uploaded < 5'000'000'000; uploaded += kStep) {
    ASSERT_TRUE(passes_ack_of(uploaded)) << uploaded;
    ASSERT_TRUE(passes_ack_of(uploaded - kStep)) << "overtaken, at " << uploaded;
    ASSERT_FALSE(passes_ack_of(uploaded + 100'000'000)) << "another connection, at " << uploaded;
  }
}

TEST_P(CatchingUp, ANewConnectionHearsItsServersReset) {
  from_decoy(flow.syn_ack());
  const auto passes_reset = [&](int64_t sent) {
    return passes(Side::kDecoy, flow.packet(Side::kDecoy, tcp::kRst, sent, 0));
  };
  for (int64_t sent = 0; sent < 100'000'000; sent += 3'000'000) {
    ASSERT_TRUE(passes(Side::kDecoy, flow.down(sent, 100))) << sent;
    ASSERT_TRUE(passes_reset(sent + 100)) << sent;
    ASSERT_FALSE(passes_reset(sent - 20'000'000)) << "an earlier connection, at " << sent;
  }
}

}  // namespace
}  // namespace refract::tap::test
