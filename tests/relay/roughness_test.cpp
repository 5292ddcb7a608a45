#include "relay/timing/roughness.hpp"

#include <gtest/gtest.h>

#include <map>

#include "relay/speaking/played_path.hpp"

namespace refract::relay {
namespace {

Roughness told(backplane::Roughness rates) {
  Roughness path;
  path.update(rates);
  return path;
}

TEST(Roughness, IsDrawnAtTheRatesThatTheGateHasTold) {
  constexpr uint32_t kWhole = backplane::Roughness::kWhole;
  const Roughness path = told({.loss = kWhole / 250, .reordering = kWhole / 100, .hold_us = 1000});
  crypto::Random random(1);
  int lost = 0;
  int held = 0;
  Duration in_all{};
  for (int i = 0; i < 100'000; ++i) {
    const std::optional<Duration> late = path.draw(random);
    lost += late ? 0 : 1;
    held += late > 0ns ? 1 : 0;
    in_all += late.value_or(0ns);
  }
  EXPECT_NEAR(lost, 400, 60);
  EXPECT_NEAR(held, 1000, 100);
  EXPECT_NEAR(in_all / held / 1us, 1000, 30);
  EXPECT_EQ(Roughness().draw(random), 0ns);
}

// A segment is overtaken if it is held for longer than the next one takes to follow.
TEST(Roughness, ReordersSpacedSegmentsAsOftenAsAPathThatAlwaysHoldsThemEquallyLong) {
  const Roughness path = told({.reordering = backplane::Roughness::kWhole / 100, .hold_us = 1000});
  crypto::Random random(1);
  const auto overtaken = [&](Duration spacing) {
    int count = 0;
    for (int i = 0; i < 100'000; ++i) {
      count += path.draw(random) > spacing ? 1 : 0;
    }
    return count;
  };
  ASSERT_NEAR(overtaken(100us), 1000, 100);
  EXPECT_NEAR(overtaken(800us), 1000, 100);
  EXPECT_EQ(overtaken(1200us), 0);
}

TEST(Roughness, HoldsVaryAsThoseThatTheGateHasLatelySeen) {
  Roughness path;
  for (int i = 0; i < 40; ++i) {
    const uint16_t hold = (i < 20 ? 5000 : i % 4 == 0 ? 3000 : 300) + i;
    // A long hold is told with more watches, but has happened only once.
    for (int watch = 0; watch < hold / 100; ++watch) {
      path.update({.reordering = UINT16_MAX, .hold_us = hold});
    }
  }
  crypto::Random random(1);
  std::map<int64_t, int> by_millisecond;
  for (int i = 0; i < 160'000; ++i) {
    if (const Duration late = path.draw(random).value(); late > 0ns) {
      ++by_millisecond[late / 1ms];
    }
  }
  EXPECT_EQ(by_millisecond.size(), 2);
  EXPECT_NEAR(by_millisecond[0], 7500, 300);
  EXPECT_NEAR(by_millisecond[3], 2500, 200);
}

TEST(PlayedPath, LosesInBurstsIfThePathDoes) {
  const auto count = [](Duration spacing) {
    Roughness rates;
    rates.update({.loss = backplane::Roughness::kWhole / 100},
                 backplane::WatchReply::kEveryLoss / 2);
    crypto::Random random(1);
    PlayedPath path(rates, random);
    std::map<bool, int> lost_by_last_fate;
    bool was_lost = false;
    for (int i = 0; i < 100'000; ++i) {
      const bool is_lost = !path.draw_own(Instant(1h) + i * spacing);
      lost_by_last_fate[std::exchange(was_lost, is_lost)] += is_lost ? 1 : 0;
    }
    return lost_by_last_fate;
  };
  EXPECT_NEAR(count(10us)[false], 1000, 150);
  EXPECT_NEAR(count(10us)[true], 1000, 150);
  EXPECT_LT(count(10ms)[true], 30) << "no burst lasts through a pause";
}

TEST(PlayedPath, ReordersTheAnswerToARequestThatEndsAPause) {
  constexpr uint32_t kShare = backplane::Roughness::kWhole / 100;
  crypto::Random random(1);
  PlayedPath path(told({.loss = kShare, .reordering = kShare, .hold_us = 1000}), random);
  const Instant now{1h};
  path.passes(Bytes(40), now - 10s);
  path.passes(Bytes(40), now);
  int held = 0;
  for (int i = 0; i < 100'000; ++i) {
    const std::optional<Duration> late = path.draw(now);
    ASSERT_TRUE(late) << "it may be the last try";
    held += late > 0ns ? 1 : 0;
  }
  EXPECT_NEAR(held, 1000, 100);
}

}  // namespace
}  // namespace refract::relay
