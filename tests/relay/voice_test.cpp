// What a flow's first owner says to the client, and when.

#include "relay/voice_fixture.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;
using backplane::Status;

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
  for (uint32_t number = 0; number < 160; ++number) {
    Conversation talk(rig, number);
    talk.syn_lag = 350us * (number % 3);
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
  EXPECT_GT(early, 16);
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

// A server sends again only after a timeout, which also changes its IPv6 flow label.
TEST(Voice, SendsNoByteTwiceInTheBurstAfterAPause) {
  Rig rig;
  Conversation talk(rig);
  talk.offer_in_time();
  talk.answer_claim(Status::kOk);
  talk.acknowledge(Kind::kOwnReply, 1);
  ASSERT_TRUE(rig.take(Kind::kEmit).empty());
  rig.now += 1s;
  rig.queued_for = 300ms;
  talk.from_client({});
  rig.queued_for = {};
  rig.wait(1ms);
  std::set<uint32_t> starts;
  size_t repeats = 0;
  for (const Rig::Sent& sent : rig.take(Kind::kEmit)) {
    const tcp::Segment segment = tcp::parse_segment(sent.body).value();
    repeats += !segment.payload.empty() && !starts.insert(segment.seq.value).second ? 1 : 0;
  }
  ASSERT_FALSE(starts.empty());
  EXPECT_EQ(repeats, 0);
}

// Bug 3980. The client's records are under a key of that tunnel.
TEST_F(VoiceTest, AVisitGoesOnIfItsTunnelEndsDuringTheClaim) {
  constexpr Duration kUnusedLife = 50s;
  const Instant expiry = rig.now + kUnusedLife;
  listen(20ms);
  tunnel::Lane first(tunnel::Role::kClient, talk.tag.secret);
  tls::RecordSplitter splitter;
  ByteView rest = talk.heard().subspan(handoff_at);
  for (size_t offset = handoff_at; !first.greeting();) {
    const ByteView record = splitter.next(rest).value();
    first.open(offset, record, rig.now);
    offset += record.size();
  }
  talk.from_client({}, tcp::kRst, Kind::kDiverted);

  rig.wait(expiry - 8 * Conversation::kDecoyTrip - 1ms - rig.now);
  rig.take(Kind::kEmit);
  Conversation late(rig, 2);
  late.offer.tunnel = first.greeting()->tunnel;
  late.offer_in_time();
  ASSERT_EQ(rig.stats().tunnels, 1);
  rig.wait(2ms);
  ASSERT_EQ(rig.stats().tunnels, 0);
  late.answer_claim(Status::kOk);
  late.acknowledge(Kind::kOwnReply, 1);
  ASSERT_EQ(rig.stats()[Outcome::kWon], 2);

  tunnel::Lane lane(tunnel::Role::kClient, late.tag.secret);
  lane.attach(std::make_shared<tunnel::Tunnel>(
      tunnel::Role::kClient,
      accept_welcome(*first.greeting(), talk.tag.secret, talk.tag.ephemeral,
                     crypto::public_key(kStationKey))
          .value(),
      tunnel::Limits{}));
  const size_t offset = late.heard().size();
  rig.wait(20ms);
  late.hear(rig);
  rest = late.heard().subspan(offset);
  const auto opened = lane.open(offset, tls::RecordSplitter().next(rest).value(), rig.now);
  ASSERT_TRUE(opened);
  // Only a relay that has the flow's key can say so.
  EXPECT_EQ(opened->kind, Opened::Kind::kDetached);
}

}  // namespace
}  // namespace refract::relay
