// The decoy's packets that cross another tap than the gate.

#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

TEST_P(Path, ATapThatIsNotTheGateLetsNoDecoyPacketPass) {
  EXPECT_FALSE(ask<WatchReply>(relay, Watch{flow.id}).is_gate);
  EXPECT_THAT(from_decoy(flow.down(0, 100)).to_client, IsEmpty());
  expect_carried(relay, Kind::kStray, flow.down(0, 100));
  EXPECT_EQ(ask(relay, Own{flow.id, 1, 2}).status, Status::kOk);
  expect_reset(flow, from_decoy(flow.down(0, 100)));
  EXPECT_THAT(emit(relay, 1, flow.down(0, 10)).to_client, IsEmpty());
}

TEST_P(Path, TheGateCountsAStrayAsItsOwn) {
  watch_at_gate();
  EXPECT_THAT(tell(relay, Kind::kStray, 0, flow.down(0, 100)).to_client,
              ElementsAre(flow.frame(Side::kDecoy, flow.down(0, 100))));
  expect_carried(relay, Kind::kFromDecoy, flow.down(0, 100), 1);
  EXPECT_EQ(claim(relay, 0), Status::kMoved);
  EXPECT_EQ(claim(relay, 1), Status::kOk);
  use_grant();
  expect_reset(flow, tell(relay, Kind::kStray, 0, flow.down(100, 100)));
}

TEST_P(Path, TheGateDropsAStrayThatHasWaitedAtARelay) {
  watch_at_gate();
  const auto passed = [&](Duration late) {
    return tell(relay, Kind::kStray, reset_number(path->now() - late), flow.down(0, 100)).to_client;
  };
  EXPECT_THAT(passed(2 * kSilence), IsEmpty());
  EXPECT_EQ(passed(-1min).size(), 1);
}

TEST_P(Path, TheGatePassesStraysOfAWatchThatAnotherTapHoldsForLonger) {
  watch_at_gate();
  age(2 * kWatchLease);
  EXPECT_THAT(tell(relay, Kind::kStray, 0, flow.down(0, 100)).to_client,
              ElementsAre(flow.frame(Side::kDecoy, flow.down(0, 100))));
  flow.id.client_isn += 50'000'000;
  EXPECT_THAT(tell(relay, Kind::kStray, 0, flow.down(0, 100)).to_client, IsEmpty());
}

TEST_P(Path, AnEarlierFlowsGatePassesNoStrayOfALaterConnection) {
  own_at_gate();
  flow.id.client_isn += 50'000'000;
  const Effects effects = tell(relay, Kind::kStray, 0, flow.down(0, 100));
  EXPECT_THAT(effects.to_client, IsEmpty());
  EXPECT_THAT(effects.to_decoy, IsEmpty());
}

TEST_P(Path, TheGatePassesNoStrayOfAnOwnedFlowThatHasExpired) {
  own_at_gate();
  age(kLongLinger);
  EXPECT_THAT(tell(relay, Kind::kStray, 0, flow.down(1000, 100)).to_client, IsEmpty());
}

}  // namespace
}  // namespace refract::tap::test
