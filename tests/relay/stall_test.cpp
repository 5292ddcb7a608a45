#include <gtest/gtest.h>

#include "relay/conversation.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;

struct StallTest : testing::Test {
  StallTest() {
    talk.offer_in_time();
    talk.answer_claim(backplane::Status::kOk);
    talk.acknowledge(Kind::kOwnReply, 1);
    rig.take(Kind::kOwn);
  }

  Rig rig;
  Conversation talk{rig};
};

TEST_F(StallTest, NoFlowIsAnnouncedAgain) {
  for (const Duration stall : {30ms, 100ms, 250ms}) {
    rig.now += stall;
    rig.wait(100ms);
    EXPECT_TRUE(rig.take(Kind::kOwn).empty());
  }
}

TEST_F(StallTest, AnAnswerThatIsDueWhenItBeginsIsNotMissed) {
  rig.silent = {1, 2, 3};
  rig.wait(20ms);
  rig.now += 250ms;
  rig.wait(10ms);
  EXPECT_EQ(rig.stats().taps_up, 3);
  rig.silent = {};
  rig.wait(100ms);
  EXPECT_TRUE(rig.take(Kind::kOwn).empty());
}

TEST_F(StallTest, ADeadTapIsMissedBetweenStalls) {
  rig.silent = {1};
  for (int i = 0; i < 4; ++i) {
    rig.wait(30ms);
    rig.now += 70ms;
  }
  rig.wait(1ms);
  EXPECT_EQ(rig.stats().taps_up, 2);
}

TEST_F(StallTest, TheOperatorIsToldOfSilenceThatLastsAndNotOfLatePongs) {
  rig.silent = {1, 2, 3};
  rig.wait(500ms);
  EXPECT_FALSE(rig.stats().is_cut_off);
  EXPECT_TRUE(rig.stats().silent_taps.empty());
  rig.wait(1s);
  EXPECT_TRUE(rig.stats().is_cut_off);
  EXPECT_EQ(rig.stats().silent_taps.size(), 3);
}

TEST_F(StallTest, ATapThatAnswersOnlyNowAndThenIsNamed) {
  for (int i = 0; i < 3; ++i) {
    rig.silent = {};
    rig.wait(150ms);
    EXPECT_TRUE(rig.stats().silent_taps.empty());
    rig.silent = {3};
    rig.wait(800ms);
  }
  EXPECT_EQ(rig.stats().silent_taps, std::set<uint16_t>{3});
}

}  // namespace
}  // namespace refract::relay
