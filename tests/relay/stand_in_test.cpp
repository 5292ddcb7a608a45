// A warden answers watches in the place of tap 3.

#include "relay/handoff_fixture.hpp"

namespace refract::relay {
namespace {

using backplane::Briefing;
using backplane::StandIn;

constexpr uint16_t kWarden = 7;
constexpr uint16_t kLost = 3;

struct StandInTest : HandoffTest {
  StandInTest() {
    config::Fleet fleet = small_fleet();
    for (config::Tap& tap : fleet.taps) {
      tap.name = "tap" + std::to_string(tap.id);
    }
    fleet.wardens.push_back({{.name = "warden", .id = kWarden}, {"tap1", "tap2", "tap3"}});
    rig.reload(fleet);
    rig.silent = {kLost};
    rig.wait(200ms);
    // The rig learns the shard's boot from a ping, and a warden gets none.
    rig.introduce(kWarden);
    brief({.vouched = {{1, 2}}, .doubted = {{kLost}}, .stood_in = {{kLost}}});
  }

  void brief(Briefing briefing) {
    rig.wait(1ms);
    briefing.boot = rig.boot(kWarden);
    briefing.echo = rig.now;
    rig.send(kWarden, briefing);
  }

  void answer(Duration closed_for = 1s) {
    StandIn asked = rig.take<StandIn>().at(0);
    asked.closed_for = closed_for;
    rig.send(kWarden, asked, Kind::kStandInReply);
  }

  size_t claims_after_offer() {
    talk.handshake();
    talk.from_client(talk.request());
    return rig.take<Claim>().size();
  }

  std::vector<backplane::Watch> watches_for_lost_tap() {
    std::vector<backplane::Watch> watches;
    for (const Rig::Sent& sent : rig.take(Kind::kWatch)) {
      if (sent.header.to.node == kLost) {
        watches.push_back(*backplane::Message{sent.header, sent.body}.as<backplane::Watch>());
      }
    }
    return watches;
  }

  bool vouches_for(uint16_t tap) {
    rig.wait(2 * backplane::kPingInterval);
    return rig.last_ping.at(tap).vouched_through != Instant{};
  }
};

TEST_F(StandInTest, ItsAnswerLetsTheFlowBeClaimed) {
  watch_from({1, 2});
  answer();
  EXPECT_EQ(claims_after_offer(), 1);
  EXPECT_TRUE(watches_for_lost_tap().empty());
}

TEST_F(StandInTest, ItsOfferAloneDoesNot) {
  watch_from({1, 2});
  EXPECT_EQ(claims_after_offer(), 0);
  rig.wait(backplane::kReportLife + 1s);
  EXPECT_EQ(rig.stats()[Outcome::kTapSilent], 1);
}

TEST_F(StandInTest, NorDoesALinkThatWasClosedAsTheFlowBegan) {
  watch_from({1, 2});
  answer(4 * Conversation::kDecoyTrip);
  EXPECT_EQ(claims_after_offer(), 0);
  EXPECT_EQ(rig.stats()[Outcome::kTapSilent], 1);
}

TEST_F(StandInTest, NorDoesAnAnswerThatComesAfterTheClientsFinished) {
  watch_from({1, 2});
  talk.handshake();
  answer();
  talk.from_client(talk.request());
  EXPECT_EQ(rig.stats()[Outcome::kWatchLate], 1);
}

TEST_F(StandInTest, NorDoesAnAnswerOfAWardenThatHasSinceStoppedStandingIn) {
  watch_from({1, 2});
  answer();
  talk.handshake();
  brief({.vouched = {{1, 2}}, .doubted = {{kLost}}});
  talk.from_client(talk.request());
  EXPECT_TRUE(rig.take<Claim>().empty());
  EXPECT_EQ(rig.stats()[Outcome::kTapSilent], 1);
}

TEST_F(StandInTest, ATapThatIsRecalledMeanwhileIsToldWhichIsTheGate) {
  watch_from({1, 2});
  answer();
  rig.silent = {};
  rig.generations[kLost] = 1;
  rig.wait(50ms);
  const auto watches = watches_for_lost_tap();
  ASSERT_FALSE(watches.empty());
  EXPECT_EQ(watches.front().gate, Conversation::kGate);
}

TEST_F(StandInTest, AndMustAnswerForItselfIfTheWardenHadYetTo) {
  watch_from({1, 2});
  rig.silent = {};
  rig.generations[kLost] = 1;
  rig.wait(20ms);
  answer();
  EXPECT_EQ(claims_after_offer(), 0);
}

TEST_F(StandInTest, AnEarlierFlowOnItsPortsAtThatTapEndsNoFlow) {
  watch_from({1, 2});
  answer();
  ASSERT_EQ(claims_after_offer(), 1);
  talk.answer_claim(Status::kOk);
  rig.send(kLost, backplane::OwnReply{{.flow = talk.flow, .status = Status::kTaken}});
  EXPECT_TRUE(rig.take<Release>().empty());
}

TEST_F(StandInTest, TheShardVouchesForNoTapThatTheWardenLastDoubted) {
  rig.silent = {};
  brief({});
  EXPECT_TRUE(vouches_for(1));
  EXPECT_FALSE(vouches_for(kLost));
  rig.queued_for = 1s;
  brief({.vouched = {{kLost}}});
  rig.queued_for = 0s;
  EXPECT_FALSE(vouches_for(kLost)) << "that briefing was overtaken";
  brief({.vouched = {{kLost}}});
  EXPECT_TRUE(vouches_for(kLost));
}

}  // namespace
}  // namespace refract::relay
