// How long a flow that the server has closed goes on as its kernel would.

#include "known_bug.hpp"
#include "relay/voice_fixture.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;

Bytes apaches_profile(uint16_t reads_on_ms) {
  cover::Profile profile = Conversation::profile;
  profile.limits.idle.ms = 5000;
  profile.limits.idle.parting.reads_on_ms = reads_on_ms;
  return profile.store();
}

struct ClosedFlow : VoiceTest {
  explicit ClosedFlow(uint16_t reads_on_ms = 0) : VoiceTest(apaches_profile(reads_on_ms)) {
    listen(20ms);
    talk.from_client({});
  }

  // Linux doubles its pauses, and gives up in silence at the first timeout after 102 s.
  void expect_fins_for_as_long_as_linux() {
    ASSERT_TRUE(flags_of(listen(45s).back()) & tcp::kFin);
    const std::vector<Bytes> late = listen(10min);
    EXPECT_FALSE(late.empty());
    for (const Bytes& packet : late) {
      EXPECT_TRUE(flags_of(packet) & tcp::kFin);
    }
    EXPECT_EQ(rig.stats().entries, 0);
  }
};

TEST_F(ClosedFlow, RepeatsItsFinAfterTheVisitsEnd) {
  talk.from_client({}, tcp::kAck | tcp::kFin);
  expect_fins_for_as_long_as_linux();
}

TEST_F(ClosedFlow, RepeatsItsFinAfterTheIdleTimeout) { expect_fins_for_as_long_as_linux(); }

TEST_F(ClosedFlow, RepeatsItsFinAfterTheClientsAlert) {
  talk.from_client(Conversation::seal(talk.client_cipher, tls::ContentType::kAlert, Bytes{2, 40}));
  expect_fins_for_as_long_as_linux();
}

// The profile is as the probe makes it.
TEST_F(ClosedFlow, WaitsForTheFinAsLongAsApacheDoesAfterAVisit) {
  talk.from_client(Conversation::seal(talk.client_cipher, tls::ContentType::kAlert, Bytes{1, 0}));
  ASSERT_TRUE(flags_of(listen(100ms).back()) & tcp::kFin);
  talk.from_client({});
  rig.wait(70s);
  rig.send(Conversation::kUpTap, Kind::kStraggler, talk.client_packet(tcp::kAck | tcp::kFin));
  const std::vector<Bytes> answers = listen(100ms);
  KNOWN_BUG(1305, { EXPECT_TRUE(!answers.empty() && flags_of(answers[0]) == tcp::kAck); });
}

// The server has only half-closed, and the client has acknowledged that.
struct HalfClosedFlow : ClosedFlow {
  HalfClosedFlow() : ClosedFlow(30'000) {
    EXPECT_TRUE(flags_of(listen(5100ms).back()) & tcp::kFin);
    talk.from_client({});
  }

  uint8_t answer_after(Duration silence, ByteView bytes, uint8_t flags) {
    rig.wait(silence);
    talk.from_client(bytes, flags);
    return flags_of(listen(100ms).at(0));
  }
};

TEST_F(HalfClosedFlow, TakesLateBytes) {
  EXPECT_EQ(answer_after(1s, Bytes(24), tcp::kAck), tcp::kAck);
}

TEST_F(HalfClosedFlow, ClosesInTheEnd) {
  EXPECT_EQ(answer_after(31s, Bytes(24), tcp::kAck), tcp::kRst);
}

TEST_F(HalfClosedFlow, WaitsAMinuteMoreForTheFin) {
  EXPECT_EQ(answer_after(85s, {}, tcp::kAck | tcp::kFin), tcp::kAck);
}

// The server has closed first, and the client's FIN has been acknowledged.
struct TimeWait : ClosedFlow {
  TimeWait() {
    listen(5100ms);
    fin = talk.client_packet(tcp::kAck | tcp::kFin);
    EXPECT_TRUE(acknowledges_fin_after(0s));
    EXPECT_TRUE(has_told_taps());
  }

  bool acknowledges_fin_after(Duration pause) {
    rig.wait(pause);
    rig.send(Conversation::kUpTap, pause == 0s ? Kind::kDiverted : Kind::kStraggler, fin);
    const std::vector<Bytes> answers = listen(100ms);
    return rig.take(Kind::kReset).empty() && answers.size() == 1 &&
           flags_of(answers[0]) == tcp::kAck;
  }

  bool has_told_taps() {
    const auto releases = rig.take<backplane::Release>();
    talk.acknowledge(Kind::kReleaseReply, 1);
    return !releases.empty() && releases.back().time_wait != 0;
  }

  Bytes fin;
};

TEST_F(TimeWait, LastsAMinute) {
  EXPECT_TRUE(acknowledges_fin_after(59s));
  EXPECT_FALSE(has_told_taps());
}

TEST_F(TimeWait, LastsNoLonger) {
  EXPECT_FALSE(acknowledges_fin_after(65s));
  EXPECT_EQ(rig.stats().entries, 0);
}

TEST_F(TimeWait, StartsAgainWithEachFinAlsoAtTheTaps) {
  EXPECT_TRUE(acknowledges_fin_after(25s));
  rig.wait(30s);
  EXPECT_TRUE(has_told_taps());
  EXPECT_TRUE(acknowledges_fin_after(20s));
}

TEST_F(TimeWait, StartsAgainWithABareAck) {
  rig.wait(45s);
  rig.send(Conversation::kUpTap, Kind::kStraggler, talk.client_packet(tcp::kAck));
  EXPECT_TRUE(acknowledges_fin_after(40s));
}

TEST_F(TimeWait, CanBeKeptUpAsLinuxsCan) {
  for (int tries = 0; tries < 20; ++tries) {
    EXPECT_TRUE(acknowledges_fin_after(40s));
  }
}

TEST_F(TimeWait, CannotBeKeptUpForEverInATableThatFills) {
  config::Fleet fleet = small_fleet();
  fleet.relays.front().max_flows = 1;
  rig.reload(fleet);
  int answered = 0;
  while (answered < 20 && acknowledges_fin_after(30s)) {
    ++answered;
  }
  EXPECT_GE(answered, 4);
  EXPECT_LT(answered, 9);
}

}  // namespace
}  // namespace refract::relay
