#include "io/tap/link_state.hpp"

#include <gtest/gtest.h>

#include "known_bug.hpp"

namespace refract::io {
namespace {

using Flags = PortPair::Flags;

// Two ports whose cards take a while to find their cable's far end.
struct Cards {
  explicit Cards(Duration negotiation, Flags found = {})
      : needs{negotiation, negotiation}, up(found) {}

  void run(Duration time) {
    for (const Instant end = now + time; now < end; now += 10ms) {
      for (const size_t port : {0, 1}) {
        since[port] = up[port] && plugged[port] ? since[port] : now;
        carrier[port] = now - since[port] >= needs[port];
      }
      const Flags wanted = pair.update(carrier, pass_state, now);
      lowered += (up[0] && !wanted[0]) + (up[1] && !wanted[1]);
      up = wanted;
    }
  }

  void unplug(size_t port, Duration time) {
    plugged[port] = false;
    run(time);
    plugged[port] = true;
  }

  [[nodiscard]] bool forwards() const { return carrier[0] && carrier[1]; }

  std::array<Duration, 2> needs;
  Flags up;
  Instant now{1h};
  PortPair pair{up, now};
  std::array<Instant, 2> since{now, now};
  Flags plugged{true, true};
  Flags carrier{};
  bool pass_state = true;
  int lowered = 0;
};

TEST(PortPair, OneLossOfCarrierTakesTheOtherPortDownOnce) {
  for (const Duration negotiation : {10ms, 2000ms, 4000ms, 13'500ms, 29'000ms}) {
    for (const size_t port : {0, 1}) {
      Cards cards(negotiation);
      cards.run(negotiation + 1s);
      ASSERT_TRUE(cards.forwards());
      cards.unplug(port, 20ms);
      EXPECT_FALSE(cards.up[1 - port]) << "at once";
      cards.run(2 * negotiation + 1s);
      EXPECT_TRUE(cards.forwards());
      EXPECT_EQ(cards.lowered, 1);
    }
  }
}

TEST(PortPair, PortsOfUnequalSpeedComeUpAtTheStart) {
  Cards cards(1s);
  cards.needs[1] = 14s;
  cards.run(15s);
  EXPECT_TRUE(cards.forwards());
  EXPECT_EQ(cards.lowered, 0);
}

TEST(PortPair, NoPortIsTooSlowForGood) {
  Cards cards(100s);
  cards.run(101s);
  cards.unplug(0, 1s);
  cards.run(10min);
  EXPECT_TRUE(cards.forwards());
  EXPECT_LE(cards.lowered, 3);
}

TEST(PortPair, APortThatNeverLinksTakesTheOtherDown) {
  Cards cards(1s);
  cards.unplug(0, PortPair::kNegotiation + 1s);
  EXPECT_EQ(cards.up, (Flags{true, false}));
}

TEST(PortPair, ItDoesSoWithinSeconds) {
  Cards cards(1s);
  cards.unplug(0, 5s);
  KNOWN_BUG(1383, { EXPECT_FALSE(cards.up[1]); });
}

TEST(PortPair, ANewDaemonLeavesAFailedLinkDownUntilItIsBack) {
  Cards cards(1s, {true, false});
  cards.unplug(0, 1s);
  EXPECT_EQ(cards.up, (Flags{true, false}));
  cards.run(3s);
  EXPECT_TRUE(cards.forwards());
}

TEST(PortPair, BothPortsAreUpUnlessStateIsPassed) {
  Cards cards(1s, {true, false});
  cards.pass_state = false;
  cards.unplug(0, 1min);
  EXPECT_EQ(cards.up, (Flags{true, true}));
  EXPECT_EQ(cards.lowered, 0);
}

}  // namespace
}  // namespace refract::io
