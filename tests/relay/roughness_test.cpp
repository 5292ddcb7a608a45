#include "relay/roughness.hpp"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace refract::relay
