// What a gate notes of its owners' packets.

#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

struct GateHistory : Path {
  GateHistory() { own_at_gate(); }

  History history() {
    offer_flows(path->tables());
    return ask<ClaimReply>(other, Claim{flow.id, 0, 2}).will.history;
  }

  // The numbers count the client's bytes.
  void sack(int64_t acked, std::initializer_list<std::pair<int64_t, int64_t>> blocks) {
    tcp::Segment segment =
        tcp::parse_segment(flow.packet(Side::kDecoy, tcp::kAck, 1000, acked)).value();
    segment.payload = {};
    segment.timestamps = has_timestamps ? segment.timestamps : std::nullopt;
    for (const auto& [start, end] : blocks) {
      segment.sack.blocks.at(segment.sack.count++) = {segment.ack - acked + start,
                                                      segment.ack - acked + end};
    }
    EXPECT_EQ(emit(relay, 1, to_packet(segment)).to_client.size(), 1);
  }

  std::map<uint32_t, uint32_t> sacked() {
    std::map<uint32_t, uint32_t> blocks;
    for (const History noted = history(); const auto& [start, end] : noted.sacked) {
      if (start != end) {
        blocks[start - flow.id.client_isn - 1] = end - flow.id.client_isn - 1;
      }
    }
    return blocks;
  }

  bool has_timestamps = true;
};

using testing::Pair;

TEST_P(GateHistory, SackedBlocksAreJoinedAndOutliveTheirHeaders) {
  sack(600, {{700, 800}});
  sack(600, {{900, 1000}, {700, 800}});
  sack(600, {{1100, 1200}, {1300, 1400}, {1500, 1600}});
  sack(600, {{1100, 1400}});
  sack(800, {{100, 200}, {1700, 1800}});
  sack(800, {{1150, 1160}});
  EXPECT_THAT(sacked(),
              ElementsAre(Pair(900, 1000), Pair(1100, 1400), Pair(1500, 1600), Pair(1700, 1800)));
}

TEST_P(GateHistory, SoAreFourBlocksWithoutTimestamps) {
  has_timestamps = false;
  sack(600, {{700, 800}, {900, 1000}, {1100, 1200}, {1300, 1400}});
  EXPECT_EQ(sacked().size(), 4);
}

TEST_P(GateHistory, RepeatsAreCountedAcrossBareAcks) {
  for (const auto& [start, size] : {std::pair{1000, 500},
                                    {1500, 500},
                                    {1500, 500},
                                    {1000, 500},
                                    {2000, 0},
                                    {1000, 500},
                                    {2000, 0}}) {
    emit(relay, 1, flow.down(start, size));
  }
  const History noted = history();
  EXPECT_EQ(noted.seq, Connection::kDecoyIsn + 1001);
  EXPECT_EQ(noted.length, 500);
  EXPECT_EQ(noted.repeats, 2);
  EXPECT_TRUE(noted.advanced.is_known() && noted.sent_before.is_known());
}

TEST_P(GateHistory, TheRestOfASegmentThatWasCutAnewIsNotFull) {
  for (const auto& [start, size] : {std::pair{1000, 1400}, {1000, 1100}, {2100, 300}}) {
    emit(relay, 1, flow.down(start, size));
  }
  EXPECT_EQ(history().mss, 1100 + 12);
}

TEST_P(GateHistory, AnyTapTellsWhenItLastHeardTheClient) {
  EXPECT_FALSE(ask<OwnReply>(relay, Own{flow.id, 1, 1}).heard.is_known());
  from_client(flow.up(600, {}));
  EXPECT_TRUE(ask<OwnReply>(relay, Own{flow.id, 1, 1}).heard.is_known());
}

INSTANTIATE_TEST_SUITE_P(Both, GateHistory, testing::Values("native", "kernel"),
                         [](const auto& each) { return each.param; });

}  // namespace
}  // namespace refract::tap::test
