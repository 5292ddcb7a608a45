#include "relay/roughness.hpp"

#include <gtest/gtest.h>

namespace refract::relay {
namespace {

enum class Fate : uint8_t { kInOrder, kLost, kHeld, kLostNearTheClient };

// A flight of two segments, of which the first meets this fate.
tcp::Trace handshake(Fate fate) {
  const auto segment = [](uint32_t seq, Duration at, uint32_t clock) {
    return tcp::Sighting{{.seq = {seq}, .timestamps = {{.value = clock}}}, 1000, Instant(at)};
  };
  tcp::Trace trace{.from_decoy = {{}}};
  if (fate == Fate::kInOrder || fate == Fate::kLostNearTheClient) {
    trace.from_decoy.push_back(segment(1, 10ms, 10));
  }
  trace.from_decoy.push_back(segment(1001, 10'010us, 10));
  if (fate != Fate::kInOrder) {
    trace.from_decoy.push_back(fate == Fate::kHeld ? segment(1, 11'010us, 10)
                                                   : segment(1, 70ms, 70));
  }
  return trace;
}

TEST(Roughness, IsLearnedFromHolesAtTheGateAndDrawnAtTheSameRates) {
  RoughnessMeter meter;
  for (int i = 0; i < 50'000; ++i) {
    meter.add(handshake(i % 250 == 1 ? Fate::kLost : i % 100 == 0 ? Fate::kHeld : Fate::kInOrder));
  }
  const Roughness learned = meter.roughness();
  EXPECT_NEAR(learned.hold / 1.0us, 1000, 1);
  crypto::Random random(1);
  int lost = 0;
  int held = 0;
  for (int i = 0; i < 100'000; ++i) {
    const std::optional<Duration> late = learned.draw(random);
    lost += late ? 0 : 1;
    held += late > 0ns ? 1 : 0;
  }
  EXPECT_NEAR(lost, 400, 60);
  EXPECT_NEAR(held, 1000, 100);
}

TEST(Roughness, IsNotRaisedByWhatACensorDrops) {
  RoughnessMeter meter;
  for (int i = 0; i < 100; ++i) {
    meter.add(handshake(Fate::kLostNearTheClient));
  }
  EXPECT_EQ(meter.roughness().loss + meter.roughness().reordering, 0);
}

}  // namespace
}  // namespace refract::relay
