#include "tcp/loss_reaction.hpp"

#include <gmock/gmock.h>

#include "tcp/startup_pace.hpp"

namespace refract::tcp {
namespace {

using testing::HasSubstr;
using testing::Optional;

TEST(LossReaction, OnlyCubicsShareAtOncePasses) {
  EXPECT_EQ((LossReaction{10, 7, 1ms, 60ms}.difference()), std::nullopt);
  EXPECT_EQ((LossReaction{32, 22, 1ms, 60ms}.difference()), std::nullopt);
  EXPECT_THAT((LossReaction{10, 5, 1ms, 60ms}.difference()), Optional(HasSubstr("keeps 5")));
  // BBR, whose segments a stall on the way has bunched.
  EXPECT_THAT((LossReaction{10, 9, 1ms, 60ms}.difference()), Optional(HasSubstr("keeps 9")));
  EXPECT_THAT((LossReaction{10, 7, 15ms, 60ms}.difference()), Optional(HasSubstr("paces")));
}

// The counts are those of Linux 7.3.
TEST(LossReaction, WithoutSackCubicPassesAndRenoDoesNot) {
  for (const auto [window, cubic, reno] :
       {std::array{8, 4, 3}, {10, 6, 4}, {12, 7, 5}, {16, 10, 7}, {20, 13, 9}}) {
    EXPECT_EQ((LossReaction{window, cubic, 1ms, 60ms, false}.difference()), std::nullopt);
    EXPECT_NE((LossReaction{window, reno, 1ms, 60ms, false}.difference()), std::nullopt);
    EXPECT_NE((LossReaction{window, cubic, 1ms, 60ms}.difference()), std::nullopt);
  }
}

TEST(StartupPace, OnlyThatOfLinuxsBbrIsNamed) {
  EXPECT_EQ((StartupPace{10, 286ms, 10ms, 1}.control()), Control::kBbr);
  EXPECT_EQ((StartupPace{20, 286ms, 5ms, 3}.control()), Control::kBbrBehindFq);
  // A gain of 2.77, CUBIC behind fq, and a shaper that holds a whole window.
  EXPECT_EQ((StartupPace{10, 286ms, 10'420us, 1}.control()), std::nullopt);
  EXPECT_EQ((StartupPace{10, 286ms, 7600us, 3}.control()), std::nullopt);
  EXPECT_EQ((StartupPace{10, 286ms, 10ms, 20}.control()), std::nullopt);
}

// Of a flight of 20 that BBR sends every 10 ms, and that `shift` moves on its way.
int percent_of(const std::function<Duration(int, Duration)>& shift) {
  std::vector<Duration> arrivals(20);
  for (int place = 0; place < 20; ++place) {
    arrivals[place] = shift(place, std::max<Duration>(place * 10ms - 5ms, 0s));
  }
  return StartupPace{10, 286ms, paced_gap(arrivals).value(), 1}.percent();
}

TEST(StartupPace, IsMeasuredThoughSegmentsAreLateOrComeTogether) {
  EXPECT_EQ(percent_of([](int, Duration at) { return at; }), 100);
  // From the second segment to the last, each of these two would be 164%.
  EXPECT_EQ(percent_of([](int, Duration at) { return std::max<Duration>(at, 75ms); }), 100);
  EXPECT_EQ(percent_of([](int, Duration at) { return std::min<Duration>(at, 115ms); }), 100);
  for (int late = 1; late < 20; ++late) {
    EXPECT_EQ(percent_of([&](int place, Duration at) { return at + (place == late ? 4ms : 0ms); }),
              100);
  }
}

TEST(StartupPace, IsNotMistakenThoughAStallLastsPastTheMiddle) {
  // As a check saw it on a crowded machine. The round trip was 262 ms.
  std::vector<Duration> seen;
  for (const int tenths : {0,    300,  301,  301,  1104, 1105, 1105, 1105, 1105, 1105,
                           1105, 1106, 1106, 1114, 1188, 1281, 1374, 1465, 1557, 1648}) {
    seen.emplace_back(tenths * 100us);
  }
  EXPECT_EQ((StartupPace{10, 262ms, paced_gap(seen).value(), 1}.percent()), 100);
  seen.resize(16);
  EXPECT_EQ(paced_gap(seen), std::nullopt);
}

TEST(StartupPace, AnotherIsMeasuredAsItIsAndNoneFromAFewBunches) {
  EXPECT_EQ(percent_of([](int, Duration at) { return at * 1042 / 1000; }), 96);
  EXPECT_EQ(percent_of([](int, Duration at) { return at * 76 / 100; }), 132);
  const std::vector<Duration> bunches{0ms, 5ms, 5ms, 5ms, 35ms, 35ms, 35ms, 65ms};
  EXPECT_EQ(paced_gap(bunches), std::nullopt);
}

}  // namespace
}  // namespace refract::tcp
