// A flow whose packets can no longer reach its client ends once, and as after a reboot.

#include <gmock/gmock.h>

#include "relay/conversation.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;
using testing::IsEmpty;

struct DeadFlowTest : testing::Test {
  DeadFlowTest() {
    talk.offer_in_time();
    talk.answer_claim(backplane::Status::kOk);
    talk.acknowledge(Kind::kOwnReply, 1);
    rig.wait(20ms);
    talk.hear(rig);
  }

  Rig rig;
  Conversation talk{rig};
};

TEST_F(DeadFlowTest, ItIsReleasedWhenItsGateLeavesTheFleet) {
  config::Fleet fleet = small_fleet();
  fleet.taps.pop_back();
  rig.reload(fleet);
  ASSERT_THAT(rig.take<backplane::Release>(), IsEmpty()) << "that was another tap";
  std::erase_if(fleet.taps, [](const config::Tap& tap) { return tap.id == Conversation::kGate; });
  rig.reload(fleet);
  const auto releases = rig.take<backplane::Release>();
  ASSERT_FALSE(releases.empty());
  EXPECT_EQ(releases[0].epoch, 1);
}

TEST_F(DeadFlowTest, ARelayThatResetsAClientFirstTellsTheOtherTaps) {
  Rig other(small_fleet(), 2);
  const FlowKey& key = talk.flow.key;
  const tcp::Segment segment{{.seq = {5}, .ack = {77}, .flags = tcp::kAck}, key.client, key.decoy};
  other.send(1, Kind::kStraggler, tcp::to_packet(segment),
             std::bit_cast<uint32_t>(path_of({.delay = 20ms}, 57)));
  std::vector<uint16_t> told;
  for (const Rig::Sent& sent : other.take(Kind::kStraggler)) {
    told.push_back(sent.header.to.node);
    EXPECT_EQ(sent.body, tcp::to_packet(segment));
  }
  EXPECT_THAT(told, testing::ElementsAre(2, 3));
  EXPECT_THAT(other.take(Kind::kReset), IsEmpty());
}

// A second tap in series turns each of the owner's packets into a RST.
TEST_F(DeadFlowTest, AClientThatDoesNotHearTheGateIsResetByItsOwnTap) {
  talk.from_client({}, tcp::kRst, Kind::kDiverted);
  rig.wait(300ms);
  talk.from_client({}, tcp::kAck, Kind::kStraggler);
  rig.wait(1s);
  EXPECT_THAT(rig.take(Kind::kReset), IsEmpty()) << "the gate comes first";
  talk.from_client({}, tcp::kAck, Kind::kStraggler);
  rig.wait(100ms);
  EXPECT_EQ(rig.take(Kind::kReset).size(), 1);
}

// The client has backed off, and its next try may be 20 s away.
TEST_F(DeadFlowTest, AClientWhoseTapWasCutOffHearsSomethingWhenThatIsBack) {
  talk.from_client({});
  rig.wait(100ms);
  const Bytes kept = talk.client_packet(tcp::kAck, Bytes{23, 3, 3, 0, 64, 0});
  const tcp::Segment last = tcp::parse_segment(kept).value();
  rig.silent = {1};
  rig.wait(10s);
  rig.take(Kind::kEmit);
  rig.silent = {};
  rig.wait(300ms);
  const backplane::OwnReply report{{.flow = talk.flow, .epoch = 1},
                                   {.advanced = rig.now - 9s,
                                    .seq_end = last.end().value,
                                    .ack = last.ack.value,
                                    .known = 1,
                                    .window = last.window,
                                    .kept = 77}};
  rig.send(1, report);
  const Rig::Sent recall = rig.take(Kind::kRecall).at(0);
  EXPECT_EQ(recall.header.to.node, 1);
  EXPECT_EQ(recall.header.number, 77);
  EXPECT_EQ(tcp::parse_segment(recall.body).value().seq, last.seq);
  rig.send(1, Kind::kDiverted, kept);
  rig.wait(2s);
  EXPECT_EQ(tcp::parse_segment(rig.take(Kind::kEmit).at(0).body).value().ack, last.end());
  rig.send(1, report);
  EXPECT_THAT(rig.take(Kind::kRecall), IsEmpty()) << "it would draw an answer that no segment has";
}

TEST_F(DeadFlowTest, EveryReleaseSaysWhereTheClientsFinLay) {
  talk.from_client({}, tcp::kAck | tcp::kFin);
  rig.wait(20ms);
  const tcp::Seq end = tcp::parse_segment(talk.hear(rig).back()).value().ack;
  talk.from_client({});
  rig.wait(20ms);
  EXPECT_EQ(rig.take<backplane::Release>().at(0).client_end, end.value);
  rig.wipe(Conversation::kGate);
  rig.wait(50ms);
  EXPECT_EQ(rig.take<backplane::Release>().back().client_end, end.value);
}

}  // namespace
}  // namespace refract::relay
