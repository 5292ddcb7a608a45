// Which IPv6 packet a gate keeps for a successor, where no IP ID tells their order.

#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

class FlowLabel : public Path {
 protected:
  static constexpr uint32_t kOld = 0x11111, kNew = 0x22222;

  FlowLabel() {
    flow = Connection::ipv6();
    own_at_gate();
    send(kOld, 1000, 1);
  }

  // `ticks` is how far its timestamp is past the decoy's. Without that it has none.
  void send(uint32_t label, int64_t offset, std::optional<uint32_t> ticks) {
    const Bytes packet = flow.down(offset, 100);
    tcp::Segment segment = tcp::parse_segment(packet).value();
    segment.flow_label = label;
    segment.timestamps->value += ticks.value_or(0);
    segment.timestamps = ticks ? segment.timestamps : std::nullopt;
    emit(relay, 1, to_packet(segment));
  }

  uint32_t inherited() {
    offer_flows(path->tables());
    const auto won = ask<ClaimReply>(other, Claim{flow.id, 0, 2});
    ByteArray<backplane::kMaxPacket> whole{};
    std::ranges::copy(won.last.view(), whole.begin());
    return tcp::parse_segment(whole, tcp::Checksums::kIgnore).value().flow_label;
  }
};

INSTANTIATE_TEST_SUITE_P(Both, FlowLabel, testing::Values("native", "kernel"),
                         [](const auto& test) { return test.param; });

TEST_P(FlowLabel, ASuccessorGoesOnWithTheLatest) {
  send(kOld + 1, 1100, 201);
  send(kNew, 1100, 202);
  send(kOld, 1100, 200);
  EXPECT_EQ(inherited(), kNew);
}

TEST_P(FlowLabel, ANewOneIsKeptThoughItFollowsAtOnce) {
  send(kNew, 1100, 1);
  EXPECT_EQ(inherited(), kNew);
}

TEST_P(FlowLabel, NoneComesBackWithinOneTick) {
  send(kNew, 1200, 1);
  send(kOld, 1100, 1);
  EXPECT_EQ(inherited(), kNew);
}

TEST_P(FlowLabel, NoneComesBackWithoutTimestamps) {
  send(kNew, 1000, std::nullopt);
  send(kNew, 1200, std::nullopt);
  send(kOld, 1100, std::nullopt);
  EXPECT_EQ(inherited(), kNew);
}

}  // namespace
}  // namespace refract::tap::test
