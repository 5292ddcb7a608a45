// How a relay answers for a flow that is not its own.

#include "relay/handoff_fixture.hpp"

namespace refract::relay {
namespace {

TEST_F(HandoffTest, ASuccessorKeepsClaimingThroughItsGatesOutage) {
  rig.send(Conversation::kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 1}});
  rig.silent = {Conversation::kGate};
  rig.wait(2 * backplane::kWatchLease);
  rig.take<Claim>();
  rig.silent = {};
  rig.wait(1s);
  EXPECT_FALSE(rig.take<Claim>().empty());
}

TEST_F(HandoffTest, ADeadRelaysFlowsTakeNoRoomFromUsers) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_flows = 4;
  rig.reload(fleet);
  for (uint32_t number = 1; number <= 4; ++number) {
    rig.send(Conversation::kGate,
             backplane::Orphan{{.flow = Conversation(rig, number).flow, .epoch = 1}});
  }
  rig.wait(backplane::kPingInterval);
  ASSERT_EQ(rig.stats().flows, 4);
  EXPECT_LT(rig.stats().pressure, 0.1);
  talk.hello();
  EXPECT_EQ(rig.stats().flows, 5);
}

TEST_F(HandoffTest, ASuccessorsClaimDoesNotKeepAWipedGateWaiting) {
  rig.send(Conversation::kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 1}});
  rig.wipe(Conversation::kGate);
  rig.wait(200ms);
  EXPECT_EQ(rig.last_ping[Conversation::kGate].caught_up, rig.boot(Conversation::kGate));
}

TEST_F(HandoffTest, ASuccessorIgnoresTheRefusalOfItsEarlierEpoch) {
  rig.send(Conversation::kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 2}});
  rig.send(1, backplane::Reply{.flow = talk.flow, .status = Status::kTaken, .epoch = 2},
           Kind::kOwnReply);
  EXPECT_TRUE(rig.take<Release>().empty());
}

TEST_F(HandoffTest, ASuccessorIgnoresAnswersToItsEarlierClaims) {
  constexpr uint16_t kGate = Conversation::kGate;
  rig.send(kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 1}});
  rig.send(kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 3}});
  rig.send(kGate, backplane::ClaimReply{.flow = talk.flow, .status = Status::kTaken, .epoch = 3});
  rig.send(kGate, backplane::ClaimReply{.flow = talk.flow, .epoch = 2});
  rig.wait(1ms);
  rig.send(kGate, backplane::ClaimReply{.flow = talk.flow, .epoch = 4});
  EXPECT_EQ(rig.take<backplane::Own>().at(0).epoch, 4);
}

TEST_F(HandoffTest, AnOrphanOfAnEarlierConnectionDisplacesNoFlow) {
  talk.offer_in_time();
  backplane::Orphan orphan{{.flow = talk.flow, .epoch = 1, .age = {80'000}}};
  orphan.flow.client_isn -= 50'000'000;
  rig.send(Conversation::kGate, orphan);
  EXPECT_EQ(rig.take<Claim>().back().flow, talk.flow);
}

TEST_F(HandoffTest, RuleAASuccessorWithNothingToGoOnSaysNothing) {
  rig.send(Conversation::kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 1}});
  rig.send(Conversation::kGate,
           backplane::ClaimReply{.flow = talk.flow, .epoch = 2, .next_seq = 5000});
  rig.wait(5s);
  EXPECT_TRUE(rig.take(Kind::kEmit).empty() && rig.take(Kind::kReset).empty());
  EXPECT_EQ(rig.take<Release>().at(0).epoch, 2);
}

TEST_F(HandoffTest, RuleAAStragglerIsAnsweredThoughASuccessorsClaimIsOpen) {
  rig.send(Conversation::kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 1}});
  rig.send(3, Kind::kStraggler, talk.client_packet(tcp::kAck));
  rig.send(Conversation::kGate, backplane::ClaimReply{.flow = talk.flow, .epoch = 2});
  talk.acknowledge(Kind::kOwnReply, 2);
  rig.wait(10ms);
  EXPECT_EQ(rig.take(Kind::kReset).size(), 1);
  EXPECT_TRUE(rig.take(Kind::kEmit).empty());
  EXPECT_EQ(rig.take<Release>().at(0).epoch, 2);
}

TEST_F(HandoffTest, RuleAARelayTellsATapInDoubtThatItDoesNotHaveTheFlow) {
  const FlowKey& key = talk.flow.key;
  const Bytes packet = tcp::to_packet({{.flags = tcp::kAck}, key.client, key.decoy});
  rig.send(3, Kind::kDiverted, packet, backplane::kNoDoubt);
  EXPECT_TRUE(rig.take(Kind::kDisowned).empty());
  rig.send(3, Kind::kDiverted, packet, backplane::kInDoubt);
  EXPECT_EQ(rig.take<backplane::Disowned>().at(0).flow.key, key);
}

TEST_F(HandoffTest, RuleAAStragglerDrawsOneResetWhenTheDecoysWouldCome) {
  const FlowKey& key = talk.flow.key;
  const auto path = std::bit_cast<uint32_t>(path_of({.delay = 20ms}, 57));
  const auto straggle = [&](uint8_t flags) {
    const tcp::Segment segment{{.seq = {5}, .ack = {77}, .flags = flags}, key.client, key.decoy};
    rig.send(3, Kind::kStraggler, tcp::to_packet(segment), path);
  };
  straggle(tcp::kAck);
  straggle(tcp::kAck | tcp::kRst);
  rig.wait(20ms);
  EXPECT_TRUE(rig.take(Kind::kReset).empty());
  rig.wait(1ms);
  const auto resets = rig.take(Kind::kReset);
  ASSERT_EQ(resets.size(), 1);
  EXPECT_EQ(resets[0].header.to.node, 3);
  EXPECT_EQ(tcp::Header(tcp::parse_segment(resets[0].body).value()),
            (tcp::Header{.seq = {77}, .flags = tcp::kRst, .ttl = 57}));
  rig.wait(10s);
  EXPECT_TRUE(rig.take(Kind::kReset).empty());
}

}  // namespace
}  // namespace refract::relay
