// When a relay claims a flow, and what it makes of each answer or of none.

#include "relay/handoff_fixture.hpp"

namespace refract::relay {
namespace {

TEST_F(HandoffTest, ClaimsAtOnceWithTheCountAndAWill) {
  talk.offer_in_time();
  const auto claims = rig.take<Claim>();
  ASSERT_EQ(claims.size(), 1);
  EXPECT_EQ(claims[0].passed, 1);
  const auto will = Will::open(claims[0].will, crypto::Envelope(kWillsKey), talk.flow);
  EXPECT_EQ(will.value().filler_key, tunnel::filler_key(talk.tag.secret));
  EXPECT_FALSE(Will::open(claims[0].will, crypto::Envelope(kWillsKey), {talk.flow.key, 1}));
}

TEST_F(HandoffTest, Rule5ClaimAndOwnerNoticeAreRepeatedUntilAnswered) {
  talk.offer_in_time();
  rig.wait(5ms);
  EXPECT_GT(rig.take<Claim>().size(), 1);
  talk.answer_claim(Status::kOk);
  rig.wait(20ms);
  EXPECT_GT(rig.take<backplane::Own>().size(), 3);
  talk.acknowledge(Kind::kOwnReply, 1);
  rig.wait(1s);
  EXPECT_TRUE(rig.take<Claim>().empty() && rig.take<backplane::Own>().empty());
}

TEST_F(HandoffTest, Rule7WaitsForARecordBoundary) {
  watch_from({1, 2, 3});
  talk.handshake();
  const Bytes record = ticket();
  talk.from_decoy(ByteView(record).first(100));
  const Bytes rest = talk.decoy_packet(ByteView(record).subspan(100));
  talk.from_client(talk.request());
  EXPECT_TRUE(rig.take<Claim>().empty());
  rig.send(Conversation::kGate, Kind::kFromDecoy, rest, 3);
  EXPECT_EQ(rig.take<Claim>().at(0).passed, 3);
}

TEST_F(HandoffTest, Rule7GivesUpOnceTheDecoyHasAnswered) {
  talk.offer_in_time();
  rig.take<Claim>();
  talk.from_decoy(ticket());
  expect_plain(Outcome::kDecoyAnswered);
}

TEST_F(HandoffTest, ClaimsAgainWhenOnlyAnAckGotInFirst) {
  talk.offer_in_time();
  rig.take<Claim>();
  ++talk.decoy_packets;
  talk.answer_claim(Status::kMoved);
  EXPECT_TRUE(rig.take<Claim>().empty());
  rig.send(Conversation::kGate, Kind::kFromDecoy, talk.decoy_packet({}), 2);
  EXPECT_EQ(rig.take<Claim>().at(0).passed, 2);
  talk.answer_claim(Status::kMoved);  // a late copy of the first refusal
  talk.answer_claim(Status::kOk);
  EXPECT_EQ(rig.stats()[Outcome::kWon], 1);
}

TEST_F(HandoffTest, RuleCAnOpenClaimIsNeverReleased) {
  talk.offer_in_time();
  rig.wait(backplane::kOwnLease + 20ms);
  EXPECT_EQ(rig.stats()[Outcome::kGateSilent], 1);
  EXPECT_TRUE(rig.take<Release>().empty());
  EXPECT_EQ(rig.stats().entries, 0);
}

TEST_F(HandoffTest, NoClaimGoesToAGateThatHasMissedAPing) {
  watch_from({1, 2, 3});
  talk.handshake();
  rig.silent = {Conversation::kGate};
  rig.wait(2 * backplane::kPingInterval);
  talk.from_client(talk.request());
  rig.wait(backplane::kSilence - backplane::kPingInterval);
  EXPECT_EQ(rig.stats()[Outcome::kNoGate], 1) << "no later than a flow that has no offer yet";
  rig.silent = {};
  expect_plain(Outcome::kNoGate);
}

// The decoy's answer has to pass the same stalled gate, so the race is still open.
TEST_F(HandoffTest, AGateThatStallsBrieflyIsNotGivenUp) {
  watch_from({1, 2, 3});
  talk.handshake();
  rig.silent = {Conversation::kGate};
  rig.wait(2 * backplane::kPingInterval);
  talk.from_client(talk.request());
  rig.wait(5ms);
  EXPECT_TRUE(rig.take<Claim>().empty());
  rig.silent = {};
  rig.wait(backplane::kPingInterval);
  EXPECT_EQ(rig.stats()[Outcome::kNoGate], 0);
  ASSERT_FALSE(rig.take<Claim>().empty());
  talk.answer_claim(Status::kOk);
  EXPECT_EQ(rig.stats()[Outcome::kWon], 1);
}

TEST(NarrowBackplane, NoClaimGoesToAGateThatNoFullSegmentReaches) {
  Rig rig;
  rig.narrow = {Conversation::kGate};
  rig.wait(3s);
  ASSERT_EQ(rig.stats().narrow_taps, rig.narrow);
  Conversation talk{rig};
  talk.offer_in_time();
  EXPECT_TRUE(rig.take<Claim>().empty());
  EXPECT_EQ(rig.stats()[Outcome::kNoGate], 1);
}

TEST(NarrowBackplane, OneGoesToAGateWhoseWayIsOnlyALittleShort) {
  Rig rig;
  rig.narrow = {Conversation::kGate};
  rig.wait(3s);
  rig.narrow_way = 1600;
  rig.wait(3s);
  ASSERT_EQ(rig.stats().narrow_taps, rig.narrow);
  Conversation talk{rig};
  talk.offer_in_time();
  EXPECT_EQ(rig.take<Claim>().size(), 1);
}

TEST_F(HandoffTest, RuleCAGrantThatWaitedThroughAPauseIsAskedForAgain) {
  talk.offer_in_time();
  rig.take<Claim>();
  rig.now += 2s;
  rig.queued_for = 2s;
  talk.answer_claim(Status::kOk);
  rig.queued_for = 0s;
  rig.wait(1ms);
  EXPECT_TRUE(rig.take(Kind::kOwn).empty());
  EXPECT_FALSE(rig.take<Claim>().empty());
}

TEST(Handoff, AClaimIsRepeatedAfterASilenceOfAnyLength) {
  for (Duration phase = 30ms; phase < 65ms; phase += 3ms) {
    for (Duration silence = 65ms; silence < 95ms; silence += 1ms) {
      Rig rig;
      Conversation talk(rig);
      talk.offer_in_time();
      rig.wait(phase);
      rig.silent = {Conversation::kGate};
      rig.wait(silence);
      rig.silent = {};
      talk.answer_watch(Conversation::kGate, true);
      rig.take<Claim>();
      rig.wait(500ms);
      ASSERT_FALSE(rig.take<Claim>().empty()) << phase / 1ms << " " << silence / 1ms;
    }
  }
}

TEST_F(HandoffTest, AClaimThatWouldWinTooLateToBeUsedOnlyAsks) {
  talk.offer_in_time();
  rig.silent = {Conversation::kGate};
  EXPECT_FALSE(rig.take<Claim>().at(0).is_late);
  rig.wait(backplane::kGateSilence);
  rig.take<Claim>();
  rig.silent = {};
  rig.wait(100ms);
  EXPECT_TRUE(rig.take<Claim>().at(0).is_late);
  rig.send(Conversation::kGate,
           backplane::ClaimReply{.flow = talk.flow, .status = Status::kUnknown});
  expect_plain(Outcome::kGateRefused);
}

TEST_F(HandoffTest, AGrantThatIsConfirmedSecondsLateIsPlayedOutAsByASuccessor) {
  talk.offer_in_time();
  const Bytes last = talk.decoy_packet({});
  rig.wait(backplane::kGateSilence + 1s);
  rig.send(Conversation::kGate,
           backplane::ClaimReply{.flow = talk.flow,
                                 .epoch = 1,
                                 .next_seq = tcp::parse_segment(last)->end().value,
                                 .last = talk.passed(last)});
  EXPECT_TRUE(rig.take(Kind::kEmit).empty());
  talk.acknowledge(Kind::kOwnReply, 1);
  rig.wait(100ms);
  EXPECT_EQ(rig.stats()[Outcome::kSucceeded], 1);
  EXPECT_EQ(rig.stats().tunnels, 0);
  EXPECT_TRUE(rig.take<Release>().empty());
}

TEST_F(HandoffTest, NoRunOfPausesKeepsASuccessorAskingForGood) {
  talk.offer_in_time();
  rig.wait(backplane::kGateSilence + 1s);
  talk.answer_claim(Status::kOk);
  for (int pauses = 0; pauses < 10; ++pauses) {
    rig.now += 1min;
    rig.wait(1ms);
  }
  EXPECT_EQ(rig.stats().entries, 0);
}

TEST_F(HandoffTest, RuleCAClaimThatAWipedGateMayHaveGrantedIsForgotten) {
  talk.offer_in_time();
  rig.wipe(Conversation::kGate);
  rig.wait(20ms);
  talk.answer_claim(Status::kUnknown);
  EXPECT_EQ(rig.stats().entries, 0);
  EXPECT_TRUE(rig.take(Kind::kOwn).empty() && rig.take(Kind::kEmit).empty());
  EXPECT_TRUE(rig.take<Release>().empty()) << "a successor may have spoken";
  EXPECT_EQ(rig.take<backplane::Disowned>().size(), 3) << "so that the taps inquire at once";
}

TEST_F(HandoffTest, AGateThatMissesAPingGetsTwo) {
  talk.offer_in_time();
  rig.wait(100ms);
  rig.silent = {Conversation::kGate};
  rig.wait(3 * backplane::kPingInterval);
  EXPECT_EQ(rig.unanswered_pings, 1 + 2 + 2);
}

}  // namespace
}  // namespace refract::relay
