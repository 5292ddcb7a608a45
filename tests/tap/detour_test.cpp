// The decoy's early answer, which the gate sends round by the relay.

#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

// Connection::down() acknowledges so many bytes.
constexpr uint16_t kHeard = 600;

class DetourPath : public Path {
 protected:
  void ask_for_detour(MockRelay& from, uint16_t bytes) {
    from.inbox.clear();
    tell(from, Kind::kWatch, 0, bytes_of(Watch{.flow = flow.id, .gate = 1, .detour_from = bytes}));
    EXPECT_THAT(from.inbox, IsEmpty());
  }

  void start() {
    watch_at_gate();
    ask_for_detour(relay, kHeard);
    expect_detour(1);
  }

  [[nodiscard]] Bytes answer(uint32_t number) const { return flow.down(100 * (number - 1), 100); }

  void expect_detour(uint32_t number) {
    relay.inbox.clear();
    const Effects effects = from_decoy(answer(number));
    EXPECT_TRUE(effects.to_client.empty() && effects.to_decoy.empty());
    expect_carried(relay, Kind::kDetour, answer(number), number);
  }

  bool comes_back(uint32_t number) {
    return tell(relay, Kind::kDetour, number, answer(number)).to_client ==
           std::vector<Bytes>{flow.frame(Side::kDecoy, answer(number))};
  }
};

// A detour is brief, and the kernel's clock runs on while a test waits for a core.
INSTANTIATE_TEST_SUITE_P(Native, DetourPath, testing::Values("native"));

TEST_P(Path, AnAnswerOnADetourIsNeitherPassedNorCounted) {
  watch_at_gate();
  tell(relay, Kind::kWatch, 0, bytes_of(Watch{.flow = flow.id, .detour_from = kHeard}));
  EXPECT_THAT(from_decoy(flow.down(0, 100)).to_client, IsEmpty());
  expect_carried(relay, Kind::kDetour, flow.down(0, 100), 1);
  EXPECT_EQ(claim(relay, 0), Status::kOk);
}

TEST_P(DetourPath, AClaimWinsBehindTheAnswer) {
  start();
  expect_detour(2);
  EXPECT_EQ(claim(relay, 0), Status::kOk);
  EXPECT_FALSE(comes_back(1));
  EXPECT_THAT(from_decoy(answer(3)).to_client, IsEmpty());
}

TEST_P(DetourPath, APacketThatIsBackBeatsTheClaim) {
  start();
  EXPECT_TRUE(comes_back(1));
  expect_carried(relay, Kind::kFromDecoy, answer(1), 1);
  EXPECT_EQ(claim(relay, 0), Status::kMoved);
}

TEST_P(DetourPath, NoPacketOvertakesOneThatIsAwayThoughTheFlowIsReleased) {
  start();
  expect_detour(2);
  ask(relay, Release{flow.id});
  EXPECT_TRUE(comes_back(1));
  expect_detour(3);
  EXPECT_TRUE(comes_back(2));
  EXPECT_TRUE(comes_back(3));
  EXPECT_TRUE(passes(Side::kDecoy, answer(4)));
}

TEST_P(DetourPath, APacketThatTheBackplaneHasReorderedIsLost) {
  start();
  expect_detour(2);
  EXPECT_TRUE(comes_back(2));
  EXPECT_FALSE(comes_back(1));
}

TEST_P(DetourPath, AFlowMakesOnlyOneDetour) {
  start();
  EXPECT_TRUE(comes_back(1));
  ask_for_detour(relay, kHeard);
  EXPECT_TRUE(passes(Side::kDecoy, answer(2)));
}

TEST_P(DetourPath, ItEndsByItselfIfTheRelayIsDead) {
  start();
  path->wait(kLongestDetour);
  EXPECT_TRUE(passes(Side::kDecoy, answer(2)));
  EXPECT_FALSE(comes_back(1)) << "it has been overtaken";
  EXPECT_TRUE(passes(Side::kDecoy, answer(1)));
}

TEST_P(DetourPath, NothingGoesRoundUnlessTheWatcherHasAskedForIt) {
  watch_at_gate();
  EXPECT_TRUE(passes(Side::kDecoy, answer(1)));
  ask_for_detour(other, kHeard);
  EXPECT_TRUE(passes(Side::kDecoy, answer(2)));
  EXPECT_FALSE(comes_back(1));
}

TEST_P(DetourPath, WhatCannotAnswerTheOfferPasses) {
  watch_at_gate();
  ask_for_detour(relay, kHeard + 1);
  ask_for_detour(relay, kHeard);  // an earlier request, overtaken
  EXPECT_TRUE(passes(Side::kDecoy, answer(1)));
}

TEST_P(DetourPath, NoneBeginsOnceTheRelayIsKnownToBeGone) {
  watch_at_gate();
  ask_for_detour(relay, kHeard);
  path->wait(2s);
  EXPECT_TRUE(passes(Side::kDecoy, answer(1)));
}

TEST_P(DetourPath, NoneBeginsOnAReleasedFlow) {
  watch_at_gate();
  ask_for_detour(relay, kHeard);
  ask(relay, Release{flow.id});
  EXPECT_TRUE(passes(Side::kDecoy, answer(1)));
}

TEST_P(DetourPath, ALaterConnectionOnThePortsIsNeverHeld) {
  start();
  // The nearest that Linux starts one, out of TIME-WAIT.
  flow.id.client_isn += UINT16_MAX + 2;
  EXPECT_TRUE(passes(Side::kDecoy, flow.syn_ack()));
  EXPECT_TRUE(passes(Side::kDecoy, answer(1)));
}

TEST_P(DetourPath, ALaterWatchOnThePortsStartsWithNone) {
  start();
  ask(relay, Release{flow.id});
  age(1min);
  flow.id.client_isn += 50'000'000;
  watch_at_gate();
  EXPECT_TRUE(passes(Side::kDecoy, answer(1)));
}

}  // namespace
}  // namespace refract::tap::test
