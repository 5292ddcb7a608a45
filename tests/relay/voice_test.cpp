#include <gtest/gtest.h>

#include "known_bug.hpp"
#include "relay/conversation.hpp"
#include "relay/will.hpp"
#include "tunnel/lane.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;
using backplane::Status;
using Opened = tunnel::Lane::Opened;

// A flow whose claim has just won.
struct VoiceTest : testing::Test {
  VoiceTest() {
    talk.offer_in_time();
    claim = rig.take<backplane::Claim>().at(0);
    talk.answer_claim(Status::kOk);
    talk.acknowledge(Kind::kOwnReply, 1);
    rig.take(Kind::kOwn);
    handoff_at = talk.heard().size();
  }

  std::vector<Bytes> listen(Duration span) {
    rig.wait(span);
    return talk.hear(rig);
  }

  // The records since the handoff, as the client's lane opens them.
  std::vector<std::pair<size_t, Opened>> records() const {
    tunnel::Lane lane(tunnel::Role::kClient, talk.tag.secret);
    std::vector<std::pair<size_t, Opened>> all;
    tls::RecordSplitter splitter;
    ByteView rest = talk.heard().subspan(handoff_at);
    for (size_t offset = handoff_at; const auto record = splitter.next(rest);) {
      // A lane that has no tunnel cannot open frames.
      all.emplace_back(record->size(), lane.open(offset, *record, rig.now).value_or(Opened{}));
      offset += record->size();
    }
    return all;
  }

  void expect_the_visits_records() const {
    std::vector<size_t> expected;
    for (const cover::Step& step : talk.visit.steps.server) {
      if (step.size > 0) {
        expected.push_back(step.size);
      }
    }
    const auto all = records();
    ASSERT_EQ(all.size(), expected.size());
    for (size_t i = 0; i < all.size(); ++i) {
      EXPECT_EQ(all[i].first, expected[i]);
    }
  }

  // Gives the flow to another relay after the first `count` of this one's packets.
  void die_after(size_t count, Rig& heir) {
    inherit_after(count, heir, 0ms);
    talk.acknowledge(heir, Kind::kOwnReply, 2);
    heir.wait(30ms);
  }

  // No tap has answered its owner notice yet.
  void inherit_after(size_t count, Rig& heir, Duration silence, uint8_t closed = 0,
                     backplane::Age age = {}) {
    rig.wait(20ms);
    auto emitted = rig.take(Kind::kEmit);
    emitted.resize(count);
    talk.hear(emitted);
    heir.wait(rig.now + silence - heir.now);
    heir.send(Conversation::kGate,
              backplane::Orphan{{.flow = talk.flow, .epoch = 1, .closed = closed, .age = age}});
    EXPECT_EQ(heir.take<backplane::Claim>().at(0).epoch, 2);
    last = tcp::parse_segment(emitted.back().body).value();
    heir.send(
        Conversation::kGate,
        backplane::ClaimReply{.flow = talk.flow,
                              .epoch = 2,
                              .next_seq = tcp::parse_segment(emitted.back().body)->end().value,
                              .last = talk.passed(emitted.back().body),
                              .will = claim.will});
  }

  Rig rig;
  Conversation talk{rig};
  backplane::Claim claim;
  size_t handoff_at = 0;
  tcp::Header last;
};

uint8_t flags_of(const Bytes& packet) { return tcp::parse_segment(packet)->flags; }

TEST_F(VoiceTest, AnswersWhenTheDecoyWouldWithTheVisitsRecords) {
  EXPECT_TRUE(listen(Conversation::kDecoyTrip - 1us).empty());
  EXPECT_FALSE(listen(1ms).empty());
  listen(10ms);
  expect_the_visits_records();
  EXPECT_EQ(records().at(0).second.kind, Opened::Kind::kGreeting);
  EXPECT_EQ(rig.stats().tunnels, 1);
}

TEST_F(VoiceTest, ClosesAfterTheClientAndReleasesTheFlow) {
  listen(20ms);
  talk.from_client({}, tcp::kAck | tcp::kFin);
  EXPECT_TRUE(flags_of(listen(20ms).back()) & tcp::kFin);
  talk.from_client({});
  rig.wait(20ms);
  EXPECT_EQ(rig.take<backplane::Release>().at(0).epoch, 1);
  rig.wait(10min);
  EXPECT_EQ(rig.stats().entries + rig.stats().flows + rig.stats().tunnels, 0);
}

TEST_F(VoiceTest, AResetWithAnOldStampLetsTheWaitingPacketsLeaveFirst) {
  rig.wait(4ms);
  talk.from_client({}, tcp::kAck, Kind::kDiverted);
  rig.queued_for = 20ms;
  talk.from_client({}, tcp::kRst, Kind::kDiverted);
  rig.queued_for = 0s;
  rig.wait(5ms);
  EXPECT_TRUE(rig.take<backplane::Release>().empty());
  listen(100ms);
  expect_the_visits_records();
  EXPECT_FALSE(rig.take<backplane::Release>().empty());
}

TEST_F(VoiceTest, AClosedFlowDoesNotAnswerWhatWaitedThroughAPause) {
  listen(20ms);
  talk.from_client({}, tcp::kAck | tcp::kFin);
  listen(20ms);
  talk.from_client({});
  listen(20ms);
  rig.queued_for = 1500ms;
  rig.now += 2s;
  talk.from_client(Bytes(10), tcp::kAck, Kind::kDiverted);
  rig.queued_for = 0s;
  EXPECT_TRUE(listen(100ms).empty());
}

TEST(Voice, PlaysNoLossOnATryAfterALongBackoff) {
  constexpr int kFlows = 60;
  std::map<Duration, int> answered;
  for (int seed = 1; seed <= kFlows; ++seed) {
    Rig rig(small_fleet(), seed);
    Conversation talk(rig);
    talk.roughness = {.loss = UINT16_MAX};
    talk.offer_in_time();
    talk.answer_claim(Status::kOk);
    talk.acknowledge(Kind::kOwnReply, 1);
    for (const Duration pause : {1s, 10s}) {
      rig.wait(pause);
      rig.take(Kind::kEmit);
      talk.from_client({}, tcp::kSyn, Kind::kDiverted);
      rig.wait(20ms);
      answered[pause] += std::ranges::any_of(rig.take(Kind::kEmit), [&](const Rig::Sent& sent) {
        return sent.header.number == backplane::emit_number(talk.flow, 1);
      });
    }
  }
  EXPECT_LT(answered[1s], kFlows);
  EXPECT_EQ(answered[10s], kFlows);
}

TEST(Voice, ShowsItsGateThePacketsThatItPlaysAsLost) {
  size_t lost = 0;
  for (int seed = 1; seed <= 30; ++seed) {
    Rig rig(small_fleet(), seed);
    Conversation talk(rig);
    talk.roughness = {.loss = UINT16_MAX};
    talk.offer_in_time();
    talk.answer_claim(Status::kOk);
    talk.acknowledge(Kind::kOwnReply, 1);
    rig.wait(20ms);
    std::optional<tcp::Seq> next;
    for (const Rig::Sent& sent : rig.take(Kind::kEmit)) {
      const tcp::Segment segment = tcp::parse_segment(sent.body).value();
      EXPECT_EQ(segment.seq, std::exchange(next, segment.end()).value_or(segment.seq));
      lost += sent.header.number == backplane::emit_number(talk.flow, 1) + backplane::kPlayedLoss;
    }
  }
  EXPECT_GT(lost, 0);
}

TEST_F(VoiceTest, AStalledOwnerTakesTheAcknowledgementThatATapCouldNotSend) {
  const tcp::Segment last = tcp::parse_segment(listen(20ms).back()).value();
  ASSERT_GE(listen(10s).size(), 2);
  rig.send(Conversation::kUpTap, backplane::OwnReply{{.flow = talk.flow, .epoch = 1},
                                                     {.advanced = rig.now - 9s,
                                                      .seq_end = last.ack.value,
                                                      .ack = last.end().value,
                                                      .known = 1,
                                                      .window = 60'000}});
  EXPECT_TRUE(listen(30s).empty());
}

// The client's alert and FIN pass the tap together, and the decoy's jitter often parts them.
TEST(Voice, MayCloseBeforeItHasSeenTheClientsFin) {
  Rig rig;
  size_t early = 0;
  for (uint32_t number = 0; number < 40; ++number) {
    Conversation talk(rig, number, 10ms + 2ms * (number % 3));
    talk.offer_in_time();
    talk.answer_claim(Status::kOk);
    talk.acknowledge(Kind::kOwnReply, 1);
    rig.wait(40ms);
    talk.hear(rig);
    talk.from_client(Conversation::seal(talk.client_cipher, tls::ContentType::kAlert, Bytes{1, 0}));
    talk.from_client({}, tcp::kAck | tcp::kFin);
    rig.wait(40ms);
    const std::vector<Bytes> last = talk.hear(rig);
    ASSERT_FALSE(last.empty());
    early += (flags_of(last.back()) & tcp::kFin) == 0;
    talk.from_client({});
  }
  EXPECT_GT(early, 4);
}

TEST_F(VoiceTest, ABadRecordDrawsAnAlertAndAClose) {
  listen(20ms);
  Bytes record =
      Conversation::seal(talk.client_cipher, tls::ContentType::kApplicationData, Bytes(9));
  record[9] ^= 1;
  talk.from_client(record);
  EXPECT_TRUE(flags_of(listen(20ms).back()) & tcp::kFin);
  EXPECT_EQ(records().back().first, cover::kAlertSize);
  EXPECT_EQ(records().back().second.alert, tls::Alert::kBadRecordMac);
}

TEST_F(VoiceTest, IgnoresAsManyOddRecordsAsItsDecoy) {
  listen(20ms);
  for (const bool closes : {false, false, true}) {
    talk.from_client(cover::example_of(cover::Oddity::kChangeCipherSpec));
    EXPECT_EQ((flags_of(listen(100ms).back()) & tcp::kFin) != 0, closes);
  }
}

TEST_F(VoiceTest, EndsAnIdleConnectionWhenAndHowItsDecoyDoes) {
  listen(20ms);
  talk.from_client({});
  const size_t before = records().size();
  EXPECT_TRUE(listen(64'900ms).empty());
  EXPECT_TRUE(flags_of(listen(120ms).back()) & tcp::kFin);
  ASSERT_EQ(records().size(), before + 2);
  EXPECT_EQ(records()[before].first, 39);
  EXPECT_EQ(records().back().second.alert, tls::Alert::kCloseNotify);
}

TEST_F(VoiceTest, AClientThatFallsSilentIsNotKeptForEver) {
  listen(20ms);
  talk.from_client({});
  EXPECT_TRUE(listen(50s).empty());
  EXPECT_FALSE(listen(20s).empty());
  rig.wait(10min);
  EXPECT_EQ(rig.stats().entries, 0);
}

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

TEST_F(VoiceTest, ASuccessorCompletesAHalfSentRecordAndTheVisit) {
  Rig heir(small_fleet(), 2);
  ASSERT_GT(talk.visit.steps.server.at(3).size, 1500);
  rig.wait(20ms);
  size_t count = 0;
  while (tcp::parse_segment(rig.peek(Kind::kEmit).at(count++).body)->payload.size() < 1400) {
  }
  die_after(count, heir);
  const auto packets = talk.hear(heir);
  EXPECT_EQ(tcp::parse_segment(packets.at(0))->ip_id, static_cast<uint16_t>(last.ip_id + 1));
  expect_the_visits_records();
  EXPECT_EQ(records().back().second.kind, Opened::Kind::kFiller);
  EXPECT_EQ(heir.stats()[Outcome::kSucceeded], 1);
}

TEST_F(VoiceTest, ASuccessorNeverSpeaksIfAnyTapHasClosedTheFlow) {
  Rig heir(small_fleet(), 2);
  inherit_after(1, heir, 100ms);
  heir.send(Conversation::kGate, backplane::OwnReply{{.flow = talk.flow, .epoch = 2}});
  heir.wait(30ms);
  heir.send(Conversation::kUpTap,
            backplane::OwnReply{{.flow = talk.flow, .status = Status::kUnknown, .epoch = 1}});
  heir.wait(1s);
  EXPECT_EQ(heir.take<backplane::Release>().at(0).epoch, 2);
  EXPECT_TRUE(heir.take(Kind::kEmit).empty());
}

TEST_F(VoiceTest, ASuccessorOnlyReleasesAFlowThatItsGateSaysIsOver) {
  Rig heir(small_fleet(), 2);
  inherit_after(1, heir, 4s, 1);
  talk.acknowledge(heir, Kind::kOwnReply, 2);
  heir.wait(1s);
  EXPECT_EQ(heir.take<backplane::Release>().at(0).epoch, 2);
  EXPECT_TRUE(heir.take(Kind::kEmit).empty());
}

TEST_F(VoiceTest, ASuccessorOnlyReleasesAFlowThatWasAborted) {
  rig.wait(20ms);
  tcp::Segment abort = tcp::parse_segment(rig.peek(Kind::kEmit).at(0).body).value();
  abort.payload = {};
  abort.flags = tcp::kRst | tcp::kAck;
  Rig heir(small_fleet(), 2);
  heir.send(Conversation::kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 1}});
  heir.send(Conversation::kGate, backplane::ClaimReply{.flow = talk.flow,
                                                       .epoch = 2,
                                                       .next_seq = abort.seq.value,
                                                       .last = talk.passed(tcp::to_packet(abort)),
                                                       .will = claim.will});
  talk.acknowledge(heir, Kind::kOwnReply, 2);
  heir.wait(1s);
  EXPECT_EQ(heir.take<backplane::Release>().at(0).epoch, 2);
  EXPECT_TRUE(heir.take(Kind::kEmit).empty());
}

TEST_F(VoiceTest, ASuccessorAcknowledgesWhatWasDivertedToTheDeadRelay) {
  Rig heir(small_fleet(), 2);
  die_after(1, heir);
  const tcp::Seq next = last.ack + 20'001;
  heir.send(Conversation::kUpTap, backplane::OwnReply{{.flow = talk.flow, .epoch = 2},
                                                      {.advanced = heir.now,
                                                       .seq_end = next.value,
                                                       .ack = last.seq.value,
                                                       .known = 1,
                                                       .fin = 1,
                                                       .window = 60'000}});
  heir.wait(60ms);
  EXPECT_EQ(tcp::parse_segment(talk.hear(heir).back())->ack, next);
}

TEST_F(VoiceTest, ASuccessorAcknowledgesNoByteThatPassedNoTap) {
  Rig heir(small_fleet(), 2);
  die_after(1, heir);
  const tcp::SeqRange run{last.ack + 2000, last.ack + 3000};
  heir.send(Conversation::kUpTap, backplane::OwnReply{{.flow = talk.flow, .epoch = 2},
                                                      {.advanced = heir.now,
                                                       .seq_end = run.end.value,
                                                       .ack = last.seq.value,
                                                       .known = 1,
                                                       .window = 60'000,
                                                       .run_start = run.start.value}});
  heir.wait(60ms);
  const tcp::Header answer = tcp::parse_segment(talk.hear(heir).back()).value();
  EXPECT_EQ(answer.ack, last.ack);
  EXPECT_EQ(answer.sack, (tcp::SackBlocks{{run}, 1}));
}

TEST_F(VoiceTest, ALateSuccessorDoesNotMakeUpForEveryTimeoutSince) {
  Rig heir(small_fleet(), 2);
  inherit_after(1, heir, 10s);
  talk.acknowledge(heir, Kind::kOwnReply, 2);
  heir.wait(20ms);
  std::set<uint32_t> starts;
  size_t repeats = 0;
  for (const Rig::Sent& sent : heir.take(Kind::kEmit)) {
    const tcp::Segment segment = tcp::parse_segment(sent.body).value();
    repeats += segment.payload.empty() || starts.insert(segment.seq.value).second ? 0 : 1;
  }
  EXPECT_FALSE(starts.empty());
  EXPECT_LE(repeats, 1) << "a tail-loss probe";
}

TEST_F(VoiceTest, ASuccessorIsNotMisledByATapThatTheRouteHasLeft) {
  Rig heir(small_fleet(), 2);
  rig.wait(20ms);
  const std::vector<Rig::Sent> emitted = rig.peek(Kind::kEmit);
  const tcp::Seq end = tcp::parse_segment(emitted.back().body)->end();
  die_after(emitted.size(), heir);
  for (const auto& [tap, ack] : {std::pair{3, end - 100}, {1, end}}) {
    heir.send(tap,
              backplane::OwnReply{
                  {.flow = talk.flow, .epoch = 2},
                  {.seq_end = last.ack.value, .ack = ack.value, .known = 1, .window = 60'000}});
  }
  heir.wait(5s);
  EXPECT_EQ(heir.stats().endings, Stats().endings);
}

TEST_F(VoiceTest, ASuccessorAnswersAtOnceWhatTheDecoyWouldHaveAnsweredByNow) {
  Rig heir(small_fleet(), 2);
  rig.wait(20ms);
  const Instant requested = rig.now + 20ms;
  inherit_after(rig.peek(Kind::kEmit).size(), heir, 80ms);
  const tcp::Seq next = last.ack + 1;
  heir.send(Conversation::kUpTap, backplane::OwnReply{{.flow = talk.flow, .epoch = 2},
                                                      {.advanced = requested,
                                                       .seq_end = next.value,
                                                       .ack = last.seq.value,
                                                       .known = 1,
                                                       .window = 60'000}});
  talk.acknowledge(heir, Kind::kOwnReply, 2);
  heir.wait(Conversation::kDecoyTrip / 2);
  EXPECT_EQ(tcp::parse_segment(talk.hear(heir).at(0))->ack, next);
}

TEST_F(VoiceTest, ASuccessorThatNoTapTellsOfTheClientSendsTheLastSegmentAgain) {
  Rig heir(small_fleet(), 2);
  rig.wait(20ms);
  die_after(rig.peek(Kind::kEmit).size(), heir);
  heir.wait(100ms);
  EXPECT_TRUE(heir.take(Kind::kRecall).empty());
  heir.wait(1s);
  EXPECT_FALSE(heir.take(Kind::kRecall).empty());
}

TEST_F(VoiceTest, ASuccessorAnswersAFinThatTheDeadRelayOnlyAcknowledged) {
  Rig heir(small_fleet(), 2);
  rig.wait(20ms);
  const tcp::Seq end = tcp::parse_segment(rig.peek(Kind::kEmit).back().body)->end();
  die_after(rig.peek(Kind::kEmit).size(), heir);
  heir.send(Conversation::kUpTap, backplane::OwnReply{{.flow = talk.flow, .epoch = 2},
                                                      {.advanced = heir.now,
                                                       .seq_end = last.ack.value,
                                                       .ack = end.value,
                                                       .known = 1,
                                                       .fin = 1,
                                                       .window = 60'000}});
  heir.wait(50ms);
  const auto packets = talk.hear(heir);
  EXPECT_TRUE(!packets.empty() && (flags_of(packets.back()) & tcp::kFin));
}

TEST_F(VoiceTest, ASuccessorReleasesAFlowThatTheClientHasLeft) {
  enum class Report : uint8_t { kFin, kReset, kOldBytes, kNeither };
  rig.wait(20ms);
  tcp::Segment fin = tcp::parse_segment(rig.peek(Kind::kEmit).back().body).value();
  fin.seq = fin.end();
  fin.payload = {};
  fin.flags = tcp::kFin | tcp::kAck;
  for (const Report report : {Report::kFin, Report::kReset, Report::kOldBytes, Report::kNeither}) {
    Rig heir(small_fleet(), 2);
    heir.wait(50s);
    heir.send(Conversation::kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 1}});
    heir.send(Conversation::kGate, backplane::ClaimReply{.flow = talk.flow,
                                                         .fin_sent = 1,
                                                         .epoch = 2,
                                                         .next_seq = fin.end().value,
                                                         .last = talk.passed(tcp::to_packet(fin)),
                                                         .will = claim.will});
    backplane::ClientProgress client{.advanced = rig.now,
                                     .seq_end = fin.ack.value,
                                     .ack = fin.end().value,
                                     .known = 1,
                                     .window = 60'000};
    client.seq_end += report == Report::kOldBytes ? 24 : 0;
    client.fin = report == Report::kFin ? 1 : 0;
    client.known = report == Report::kReset ? backplane::ClientProgress::kReset : 1;
    heir.send(Conversation::kUpTap, backplane::OwnReply{{.flow = talk.flow, .epoch = 2}, client});
    talk.acknowledge(heir, Kind::kOwnReply, 2);
    // With no word of it, the minute counts from the last packet and not from the succession.
    heir.wait(report >= Report::kOldBytes ? 11s : 100ms);
    EXPECT_FALSE(heir.take<backplane::Release>().empty());
    EXPECT_TRUE(heir.take(Kind::kEmit).empty());
  }
}

TEST_F(VoiceTest, ASuccessorDoesNotAnswerAReportOfTheClientsLastAck) {
  Rig heir(small_fleet(), 2);
  rig.wait(20ms);
  const tcp::Seq end = tcp::parse_segment(rig.peek(Kind::kEmit).back().body)->end();
  die_after(rig.peek(Kind::kEmit).size(), heir);
  const auto report = [&](tcp::Seq ack) {
    heir.send(Conversation::kUpTap, backplane::OwnReply{{.flow = talk.flow, .epoch = 2},
                                                        {.advanced = heir.now,
                                                         .seq_end = (last.ack + 1).value,
                                                         .ack = ack.value,
                                                         .known = 1,
                                                         .fin = 1,
                                                         .window = 60'000}});
    heir.wait(50ms);
    return talk.hear(heir);
  };
  const Bytes packet = report(end).back();
  const tcp::Segment fin = tcp::parse_segment(packet).value();
  ASSERT_TRUE(fin.has(tcp::kFin));
  const FlowKey& key = talk.flow.key;
  const tcp::Segment ack{{.seq = fin.ack, .ack = fin.end(), .flags = tcp::kAck, .window = 60'000},
                         key.client,
                         key.decoy};
  heir.send(Conversation::kUpTap, Kind::kDiverted, tcp::to_packet(ack));
  EXPECT_TRUE(report(fin.end()).empty());
}

TEST_F(VoiceTest, AnOldReportOfTheClientsWindowDoesNotPutAResetBehindIt) {
  Rig heir(small_fleet(), 2);
  rig.wait(20ms);
  const tcp::Seq end = tcp::parse_segment(rig.peek(Kind::kEmit).back().body)->end();
  die_after(rig.peek(Kind::kEmit).size(), heir);
  heir.send(3,
            backplane::OwnReply{
                {.flow = talk.flow, .epoch = 2},
                {.seq_end = last.ack.value, .ack = (end - 4000).value, .known = 1, .window = 1}});
  heir.wait(5s);
  const std::vector<Rig::Sent> emitted = heir.take(Kind::kEmit);
  const auto reset = std::ranges::find_if(
      emitted, [](const Rig::Sent& sent) { return (flags_of(sent.body) & tcp::kRst) != 0; });
  ASSERT_NE(reset, emitted.end());
  EXPECT_EQ(tcp::parse_segment(reset->body)->seq, end);
}

// The client has all but the dead relay's last packet.
struct HoleTest : VoiceTest {
  HoleTest() {
    rig.wait(20ms);
    lost = rig.peek(Kind::kEmit).back().body;
    die_after(rig.peek(Kind::kEmit).size(), heir);
    heir.send(
        Conversation::kUpTap,
        backplane::OwnReply{
            {.flow = talk.flow, .epoch = 2},
            {.seq_end = last.ack.value, .ack = last.seq.value, .known = 1, .window = 60'000}});
    while (heir.peek(Kind::kRecall).empty() && heir.now < rig.now + 2s) {
      heir.wait(1ms);
    }
    heir.take(Kind::kEmit);
    const Bytes padded = heir.take(Kind::kRecall).at(0).body;
    blank = tcp::to_packet(tcp::parse_segment(padded).value());
  }

  Rig heir{small_fleet(), 2};
  Bytes lost;
  Bytes blank;
};

TEST_F(HoleTest, ASuccessorFillsItFromTheGatesArchive) {
  heir.send(Conversation::kGate, Kind::kRecalled, blank, 77);
  EXPECT_EQ(heir.take(Kind::kRecall).at(0).header.number, 77);
  Bytes torn = lost;
  torn.back() ^= 1;
  heir.send(Conversation::kGate, Kind::kRecalled, torn);
  heir.wait(20ms);
  EXPECT_TRUE(heir.take(Kind::kEmit).empty());
  heir.send(Conversation::kGate, Kind::kRecalled, lost);
  heir.wait(1ms);
  const Bytes again = heir.take(Kind::kEmit).at(0).body;
  EXPECT_EQ(tcp::parse_segment(again)->seq, last.seq);
  EXPECT_EQ(to_bytes(tcp::parse_segment(again)->payload),
            to_bytes(tcp::parse_segment(lost)->payload));
}

TEST_F(HoleTest, AFlowEndsNormallyThoughTheGateHasLostTheBytes) {
  heir.send(Conversation::kGate, Kind::kRecalled, blank);
  heir.wait(20ms);
  const Bytes next = talk.hear(heir).at(0);
  KNOWN_BUG(18, { EXPECT_FALSE(flags_of(next) & tcp::kRst); });
}

TEST_F(HoleTest, ASuccessorDoesNotAbortIntoADeadLink) {
  heir.unplugged = {Conversation::kGate};
  heir.wait(5s);
  EXPECT_TRUE(heir.take(Kind::kEmit).empty());
  heir.unplugged = {};
  heir.wait(20ms);
  heir.send(Conversation::kGate, Kind::kRecalled, blank);
  heir.wait(20ms);
  EXPECT_TRUE(flags_of(talk.hear(heir).at(0)) & tcp::kRst);
}

TEST_F(HoleTest, ASuccessorResetsTheFlowIfTheGateHasLostTheBytes) {
  heir.send(Conversation::kGate, Kind::kRecalled, blank);
  heir.wait(20ms);
  EXPECT_TRUE(flags_of(talk.hear(heir).at(0)) & tcp::kRst);
  heir.wait(300ms);
  EXPECT_FALSE(heir.take<backplane::Release>().empty());
  EXPECT_TRUE(heir.take(Kind::kEmit).empty()) << "what a tap said before may be behind the client";
}

TEST_F(VoiceTest, ASuccessorResetsAFlowWhoseWillHasJumboSegments) {
  const crypto::Envelope envelope(kBackplaneKey);
  crypto::Random random(1);
  Will will = Will::open(claim.will, envelope, talk.flow).value();
  will.legacy.terms.client_mss = will.legacy.terms.decoy_mss = 8961;
  claim.will = will.seal(envelope, talk.flow, random);
  Rig heir(small_fleet(), 2);
  die_after(1, heir);
  const auto packets = talk.hear(heir);
  ASSERT_EQ(packets.size(), 1);
  EXPECT_TRUE(flags_of(packets[0]) & tcp::kRst);
}

TEST_F(VoiceTest, ASuccessorWithoutAWillResetsTheFlow) {
  Rig heir(small_fleet(), 2);
  claim.will = {};
  die_after(1, heir);
  const auto packets = talk.hear(heir);
  ASSERT_EQ(packets.size(), 1);
  EXPECT_TRUE(flags_of(packets[0]) & tcp::kRst);
  for (const config::Tap& tap : small_fleet().taps) {
    heir.send(tap.id, backplane::Reply{.flow = talk.flow, .epoch = 2}, Kind::kOwnReply);
  }
  heir.wait(backplane::kWatchLease);
  EXPECT_EQ(heir.take<backplane::Release>().at(0).epoch, 2);
}

TEST_F(VoiceTest, ASuccessorHangsUpAtAnOverlongRecordAsItsDecoyWould) {
  Rig heir(small_fleet(), 2);
  die_after(1, heir);
  talk.hear(heir);
  const Bytes header = cover::example_of(cover::Oddity::kOverlong);
  heir.send(Conversation::kUpTap, Kind::kDiverted, talk.client_packet(tcp::kAck, header));
  heir.wait(100ms);
  const std::vector<Bytes> reaction = talk.hear(heir);
  ASSERT_FALSE(reaction.empty()) << "its TCP has the bytes";
  KNOWN_BUG(36, { EXPECT_TRUE(flags_of(reaction.back()) & tcp::kFin); });
}

}  // namespace
}  // namespace refract::relay
