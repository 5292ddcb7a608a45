// When an owner keeps its flow, and when it falls silent: rule B above all.

#include "relay/voice_fixture.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;
using backplane::Status;

TEST_F(VoiceTest, RuleBAFlowDiesWithItsGatesMemoryBeforeThatHasCaughtUp) {
  rig.wipe(Conversation::kGate);
  rig.wait(20ms);
  rig.take(Kind::kEmit);
  const backplane::Release release = rig.take<backplane::Release>().at(0);
  EXPECT_EQ(release.epoch, 1);
  EXPECT_EQ(release.path.ttl, claim.path.ttl);
  EXPECT_TRUE(listen(1s).empty());
  EXPECT_NE(rig.last_ping[Conversation::kGate].caught_up, rig.boot(Conversation::kGate));
  talk.acknowledge(Kind::kReleaseReply, 1);
  rig.wait(50ms);
  EXPECT_EQ(rig.last_ping[Conversation::kGate].caught_up, rig.boot(Conversation::kGate));
}

TEST_F(VoiceTest, AFlowThatItsGateHasLostIsLeftToTheTapsToReset) {
  listen(20ms);
  talk.from_client({});
  rig.wait(2s);
  const backplane::Reply unknown{.flow = talk.flow, .status = Status::kUnknown};
  rig.send(Conversation::kGate, Kind::kDeposed, backplane::bytes_of(unknown),
           backplane::emit_number(talk.flow, 1));
  const auto releases = rig.take<backplane::Release>();
  ASSERT_EQ(releases.size(), 3);
  EXPECT_EQ(releases[0].remains, backplane::Release::Remains::kSocket);
  EXPECT_FALSE(releases[0].time_wait);
}

TEST_F(VoiceTest, ATapInDoubtIsReassured) {
  talk.from_client({}, tcp::kSyn, Kind::kDiverted, 1);
  rig.wait(200ms);
  EXPECT_FALSE(rig.take<backplane::Own>().empty());
}

TEST_F(VoiceTest, AnOwnerFallsSilentAndAnswersWhenATapHasClosedItsFlow) {
  talk.from_client({}, tcp::kAck, Kind::kStraggler);
  EXPECT_EQ(rig.take<backplane::Release>().at(0).epoch, 1);
  EXPECT_TRUE(listen(5s).empty());
  EXPECT_EQ(rig.take(Kind::kReset).size(), 1);
}

TEST_F(VoiceTest, RuleBAWaitingClientsFlowOutlastsOnlyAShortSilenceOfItsGate) {
  for (const Duration outage : {1900ms, 2200ms}) {
    rig.silent = {Conversation::kGate};
    rig.wait(1500ms);
    talk.from_client({}, tcp::kAck, Kind::kDiverted, backplane::kInDoubt);
    rig.wait(outage - 1500ms);
    rig.silent = {};
    rig.wait(200ms);
    EXPECT_EQ(rig.take<backplane::Release>().empty(), outage < backplane::kGateSilence);
  }
}

TEST_F(VoiceTest, RuleBAnOwnersOwnPauseIsNotItsGatesSilence) {
  rig.silent = {Conversation::kGate};
  rig.wait(1500ms);
  talk.from_client({}, tcp::kAck, Kind::kDiverted, backplane::kInDoubt);
  rig.silent = {};
  rig.now += 900ms;
  rig.wait(200ms);
  EXPECT_TRUE(rig.take<backplane::Release>().empty());
}

TEST_F(VoiceTest, RuleBAnOwnersOwnPauseDoesNotAddToItsGatesSilence) {
  rig.silent = {Conversation::kGate};
  rig.wait(1s);
  rig.now += 2s;
  rig.wait(500ms);
  talk.from_client({}, tcp::kAck, Kind::kDiverted, backplane::kInDoubt);
  EXPECT_TRUE(rig.take<backplane::Release>().empty());
  rig.wait(1s);
  EXPECT_FALSE(rig.take<backplane::Release>().empty());
}

TEST_F(VoiceTest, AFlowThatWasIdleMeanwhileStaysSilent) {
  listen(20ms);
  talk.from_client({});
  listen(1s);
  rig.silent = {Conversation::kGate};
  rig.wait(1s);
  rig.silent = {};
  EXPECT_TRUE(listen(200ms).empty());
}

TEST_F(VoiceTest, AReleaseIsProlongedIfItsGateThenGoesAway) {
  rig.send(Conversation::kGate, Kind::kSilenced, talk.decoy_packet(Bytes(10)));
  talk.from_client({}, tcp::kRst, Kind::kDiverted);
  rig.wait(200ms);
  ASSERT_FALSE(rig.take<backplane::Release>().empty());
  talk.acknowledge(Kind::kReleaseReply, 1);
  rig.silent = {Conversation::kGate};
  rig.wait(3s);
  EXPECT_EQ(rig.take<backplane::Release>().at(0).remains, backplane::Release::Remains::kSocket);
}

TEST_F(VoiceTest, ADecoyMayHaveMissedItsResetWhileAnyTapIsSilent) {
  rig.send(Conversation::kGate, Kind::kSilenced, talk.decoy_packet(Bytes(10)));
  rig.silent = {3};
  listen(200ms);
  talk.from_client({}, tcp::kRst, Kind::kDiverted);
  listen(100ms);
  EXPECT_EQ(rig.take<backplane::Release>().at(0).remains, backplane::Release::Remains::kSocket);
}

struct OldFlow : VoiceTest, testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(OldFlow, IsGivenUpBeforeATapThatMissesItsRenewalsForgetsIt) {
  const auto [seconds, is_heard] = GetParam();
  Rig heir(small_fleet(), 2);
  heir.silent = is_heard ? std::set<uint16_t>{} : std::set<uint16_t>{3};
  inherit_after(2, heir, 0ms, 0, {1000U * seconds});
  for (const uint16_t tap : {1, 2, 3}) {
    if (!heir.silent.contains(tap)) {
      heir.send(tap, backplane::OwnReply{{.flow = talk.flow, .epoch = 2}});
    }
  }
  heir.wait(backplane::kOwnRenewal - 1s);
  EXPECT_TRUE(heir.take<backplane::Release>().empty());
  heir.wait(2s);
  EXPECT_EQ(heir.take<backplane::Release>().empty(), is_heard || seconds < 100);
}

INSTANTIATE_TEST_SUITE_P(Ages, OldFlow,
                         testing::Combine(testing::Values(90, 110), testing::Bool()));

// No route crosses the tap that is away, so no ordinary connection suffers.
TEST_F(VoiceTest, AnOldFlowIsClosedAsByItsDecoyWhenAnIdleTapIsAway) {
  Rig heir(small_fleet(), 2);
  heir.silent = {3};
  inherit_after(2, heir, 0ms, 0, {110'000});
  for (const uint16_t tap : {1, 2}) {
    heir.send(tap, backplane::OwnReply{{.flow = talk.flow, .epoch = 2}});
  }
  const auto flags_within = [&](Duration span) {
    uint8_t flags = 0;
    for (const Instant end = heir.now + span; heir.now < end;) {
      heir.wait(100ms);
      const std::vector<Bytes> packets = talk.hear(heir);
      for (const Bytes& packet : packets) {
        flags |= flags_of(packet);
      }
      if (!packets.empty()) {
        heir.send(Conversation::kUpTap, Kind::kDiverted, talk.client_packet(tcp::kAck, {}));
      }
    }
    return flags & (tcp::kFin | tcp::kRst);
  };
  EXPECT_EQ(flags_within(backplane::kOwnRenewal - backplane::kTimeToLeave - 1s), 0);
  const size_t before = talk.heard().size();
  EXPECT_EQ(flags_within(2s), tcp::kFin);
  EXPECT_EQ(talk.heard().size() - before, 39 + cover::kAlertSize);
}

TEST_F(VoiceTest, AGatesCableThatLosesPingsAndPacketsAlikeIsNoQueue) {
  crypto::Random losses(1);
  double most = 0;
  for (const Instant end = rig.now + 5s; rig.now < end; rig.wait(1ms)) {
    rig.silent = losses.unit() < 0.6 ? std::set{Conversation::kGate} : std::set<uint16_t>{};
    most = std::max(most, rig.stats().pressure);
  }
  EXPECT_LT(most, 1);
}

// A tap doubts the owner whenever a client repeats itself, which a censor can bring about.
TEST_F(VoiceTest, AnOldFlowOutlivesATapsDoubtJustBeforeItsRenewal) {
  Rig heir(small_fleet(), 2);
  inherit_after(2, heir, 0ms, 0, {110'000});
  for (const uint16_t tap : {1, 2, 3}) {
    heir.send(tap, backplane::OwnReply{{.flow = talk.flow, .epoch = 2}});
  }
  heir.wait(backplane::kOwnRenewal - backplane::kDoubtAnswer / 2);
  heir.take<backplane::Own>();
  heir.send(Conversation::kUpTap, Kind::kDiverted, talk.client_packet(tcp::kAck),
            backplane::kInDoubt);
  heir.wait(backplane::kDoubtAnswer);
  EXPECT_TRUE(heir.take<backplane::Release>().empty());
  EXPECT_FALSE(heir.take<backplane::Own>().empty());
}

TEST_F(VoiceTest, AnOwnerThatATapHasRefusedNeverSpeaksAgain) {
  rig.silent = {Conversation::kGate};
  rig.wait(1s);
  rig.send(1, backplane::OwnReply{{.flow = talk.flow, .status = Status::kTaken}});
  rig.take(Kind::kEmit);
  rig.send(1, backplane::OwnReply{{.flow = talk.flow, .epoch = 1}, {.known = 1}});
  rig.silent = {};
  rig.wait(1s);
  EXPECT_TRUE(rig.take(Kind::kEmit).empty());
}

TEST_F(VoiceTest, AResetFlowLingersAndLeavesALaterConnectionAlone) {
  listen(20ms);
  talk.from_client({}, tcp::kRst, Kind::kDiverted);
  listen(100ms);
  EXPECT_NE(rig.take<backplane::Release>().at(0).remains, backplane::Release::Remains::kNothing);
  talk.from_client({}, tcp::kSyn, Kind::kDiverted, backplane::kOfAnotherConnection);
  EXPECT_TRUE(listen(100ms).empty());
}

TEST_F(VoiceTest, AfterAPauseItGivesUpTheFlowButNotTheTunnel) {
  rig.now += 1s;
  rig.wait(5ms);
  const backplane::Reply taken{.flow = talk.flow, .status = Status::kTaken, .epoch = 2};
  rig.send(Conversation::kGate, Kind::kDeposed, backplane::bytes_of(taken),
           backplane::emit_number(talk.flow, 1));
  rig.take(Kind::kEmit);
  EXPECT_TRUE(listen(5s).empty());
  EXPECT_TRUE(rig.take<backplane::Release>().empty());
  EXPECT_EQ(rig.stats().entries, 0);
  EXPECT_EQ(rig.stats().tunnels, 1);
}

}  // namespace
}  // namespace refract::relay
