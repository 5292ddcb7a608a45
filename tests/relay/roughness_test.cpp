#include "relay/roughness.hpp"

#include <gtest/gtest.h>

#include "known_bug.hpp"
#include "relay/played_path.hpp"

namespace refract::relay {
namespace {

TEST(Roughness, IsDrawnAtTheRatesThatTheGateHasTold) {
  constexpr uint32_t kWhole = backplane::Roughness::kWhole;
  const Roughness path({.loss = kWhole / 250, .reordering = kWhole / 100, .hold_us = 1000});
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
  const Roughness path({.reordering = backplane::Roughness::kWhole / 100, .hold_us = 1000});
  crypto::Random random(1);
  const auto overtaken = [&](Duration spacing) {
    int count = 0;
    for (int i = 0; i < 100'000; ++i) {
      count += path.draw(random) > spacing ? 1 : 0;
    }
    return count;
  };
  ASSERT_NEAR(overtaken(100us), 1000, 100);
  KNOWN_BUG(22, { EXPECT_NEAR(overtaken(800us), 1000, 100); });
}

TEST(PlayedPath, ReordersTheAnswerToARequestThatEndsAPause) {
  constexpr uint32_t kShare = backplane::Roughness::kWhole / 100;
  crypto::Random random(1);
  PlayedPath path(Roughness({.loss = kShare, .reordering = kShare, .hold_us = 1000}), random);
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
