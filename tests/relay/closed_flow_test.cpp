// How long a flow that the server has closed goes on as its kernel would.

#include "relay/voice_fixture.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;

Bytes apaches_profile() {
  cover::Profile profile = Conversation::profile;
  profile.limits.idle.ms = 5000;
  return profile.store();
}

struct ClosedFlow : VoiceTest {
  ClosedFlow() : VoiceTest(apaches_profile()) {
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

TEST_F(TimeWait, CannotBeKeptUpForEver) {
  int answered = 0;
  while (answered < 20 && acknowledges_fin_after(30s)) {
    ++answered;
  }
  EXPECT_GE(answered, 4);
  EXPECT_LT(answered, 9);
}

}  // namespace
}  // namespace refract::relay
