// A virtual machine that is paused may find its clock where it left it. Nothing that the shard then
// says may be sooner, later or younger than it would be after an ordinary pause.

#include <gmock/gmock.h>

#include "relay/handoff_fixture.hpp"

namespace refract::relay {
namespace {

using testing::IsEmpty;

struct StoppedClock : HandoffTest {
  // The next pong shows it.
  void stop_for(Duration span) { rig.ahead += span; }
  void win() {
    talk.offer_in_time();
    talk.answer_claim(Status::kOk);
    talk.acknowledge(Kind::kOwnReply, 1);
    rig.wait(20ms);
    rig.take(Kind::kOwn);
  }
  template <typename Notice>
  Duration first_age_told_to(uint16_t tap) {
    for (const Rig::Sent& sent : rig.take(Notice::kKind)) {
      if (sent.header.to.node == tap) {
        return backplane::Message{sent.header, sent.body}.as<Notice>()->age.milliseconds * 1ms;
      }
    }
    return -1s;
  }
  void straggle() {
    talk.from_client({}, tcp::kAck, Kind::kStraggler,
                     std::bit_cast<uint32_t>(path_of({.delay = 40ms}, 57)));
  }
  bool is_overdue(Kind kind) {
    return rig.take(kind).at(0).header.number <
           backplane::reset_number(rig.now + rig.ahead - backplane::kLongestQueue);
  }
};

// Or that tap would take the flow for a later one on its ports, and forget the living one.
TEST_F(StoppedClock, AWipedTapIsToldAFlowsTrueAge) {
  win();
  for (const uint16_t tap : {1, 3, 1}) {
    stop_for(2s);
    rig.wipe(tap);
    rig.wait(50ms);
    EXPECT_EQ(floor<std::chrono::seconds>(first_age_told_to<backplane::Own>(tap)), rig.ahead);
    talk.acknowledge(Kind::kOwnReply, 1);
  }
}

TEST_F(StoppedClock, SoIsAWipedGate) {
  win();
  stop_for(2s);
  rig.silent = {1, 3};
  rig.wipe(Conversation::kGate);
  rig.wait(30ms);
  rig.silent = {};
  rig.wait(100ms);
  EXPECT_GT(first_age_told_to<Release>(Conversation::kGate), 2s);
}

TEST_F(StoppedClock, AWipedTapIsToldThoughNoOtherAnswers) {
  win();
  rig.silent = {1, 2};
  rig.wipe(3);
  rig.wait(backplane::kRollCall);
  EXPECT_GT(first_age_told_to<backplane::Own>(3), 0s);
}

TEST_F(StoppedClock, AHandshakeThatItSpoiltStaysPlain) {
  watch_from({1, 2, 3});
  talk.handshake();
  stop_for(58ms);
  talk.from_client(talk.request());
  expect_plain(Outcome::kUnknownDistance);
}

TEST_F(StoppedClock, AHelloThatCameMeanwhileStartsNoWatch) {
  rig.silent = {1, 2, 3};
  stop_for(2s);
  talk.hello();
  EXPECT_THAT(rig.take(Kind::kWatch), IsEmpty());
  EXPECT_EQ(rig.stats()[Outcome::kWatchLate], 1);
}

TEST(BriefStop, ShowsAtTheNextPong) {
  TapClock clock;
  Instant now{100s};
  for (int ping = 0; ping < 200; ++ping) {
    clock.add({300us, 300us}, now += backplane::kPingInterval);
  }
  EXPECT_EQ(clock.add({300us + 2ms, 300us - 2ms}, now + backplane::kPingInterval).ahead, 2ms);
}

TEST_F(StoppedClock, AHandshakeStaysPlainIfATapsClockHasStood) {
  watch_from({1, 2, 3});
  rig.ahead -= 5ms;
  talk.handshake();
  talk.from_client(talk.request());
  expect_plain(Outcome::kUnknownDistance);
}

TEST_F(StoppedClock, ATapCanTellThatAResetHasWaited) {
  straggle();
  rig.wait(50ms);
  EXPECT_FALSE(is_overdue(Kind::kReset));
  straggle();
  stop_for(2s);
  rig.wait(50ms);
  EXPECT_TRUE(is_overdue(Kind::kReset));
}

TEST_F(StoppedClock, AStrayThatCameMeanwhileIsDropped) {
  watch_from({1, 2, 3});
  stop_for(50ms);
  rig.send(3, Kind::kStray, talk.decoy_packet({}));
  EXPECT_THAT(rig.take(Kind::kStray), IsEmpty());
}

TEST_F(StoppedClock, AGateCanTellThatAStrayFromJustBeforeHasWaited) {
  watch_from({1, 2, 3});
  stop_for(2s);
  rig.queued_for = 2s;
  rig.send(3, Kind::kStray, talk.decoy_packet({}));
  EXPECT_EQ(rig.take(Kind::kStray).at(0).header.number, backplane::reset_number(rig.now));
}

// The client's try comes ahead of the first pong.
TEST_F(StoppedClock, NoResetIsEarlyThoughTheClocksHaveDriftedDuringACut) {
  win();
  rig.silent = {Conversation::kUpTap, Conversation::kGate};
  rig.wait(10s);
  rig.ahead -= 5ms;
  talk.from_client({}, tcp::kAck, Kind::kDiverted, backplane::kInDoubt);
  rig.wait(Conversation::kDecoyTrip - 1ms);
  EXPECT_THAT(rig.take(Kind::kReset), IsEmpty());
  rig.wait(5ms);
  EXPECT_EQ(rig.take(Kind::kReset).size(), 1);
}

}  // namespace
}  // namespace refract::relay
