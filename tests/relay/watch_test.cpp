// What a relay needs of its taps before it may claim a flow.

#include "relay/handoff_fixture.hpp"
#include "wire/backplane/load.hpp"

namespace refract::relay {
namespace {

// A slow handshake does not give the route's distance.
void learn_distance(Rig& rig) {
  Conversation earlier(rig, 1);
  earlier.offer_in_time();
  earlier.answer_claim(Status::kTaken);
  rig.take<Claim>();
}

TEST_F(HandoffTest, Rule1AWatchTakenAfterTheFinishedIsTooLate) {
  watch_from({1, 2});
  talk.handshake();
  talk.from_client(talk.request());
  talk.answer_watch(3, false);
  expect_plain(Outcome::kWatchLate);
}

// The first may have been wiped meanwhile, and have caught up from the last.
TEST_F(HandoffTest, Rule1SoIsOneTakenLongAfterAnotherTaps) {
  learn_distance(rig);
  talk.uplink_queue = 2 * backplane::kWatchSpread;
  watch_from({1, 2});
  rig.wait(backplane::kWatchSpread + 1ms);
  talk.answer_watch(3, false);
  rig.wait(1ms);
  talk.handshake();
  talk.from_client(talk.request());
  expect_plain(Outcome::kWatchLate);
}

TEST_F(HandoffTest, Rule1NoFlowIsFollowedWhileATapIsSilentHoweverLong) {
  rig.silent = {3};
  for (const uint32_t number : {0, 1}) {
    rig.wait(number == 0 ? 200ms : 10min);
    Conversation(rig, number).hello();
    EXPECT_EQ(rig.stats()[Outcome::kTapSilent], 1 + number);
  }
  EXPECT_TRUE(rig.take(Kind::kWatch).empty());
  EXPECT_EQ(rig.stats().silent_taps, std::set<uint16_t>{3});
  rig.silent = {};
  rig.wait(100ms);
  Conversation(rig, 2).offer_in_time();
  EXPECT_EQ(rig.take<Claim>().size(), 1);
}

TEST_F(HandoffTest, Rule1ATapThatFallsSilentBeforeItHasAnsweredLeavesTheFlowPlain) {
  rig.silent = {3};
  watch_from({1, 2});
  talk.handshake();
  talk.from_client(talk.request());
  rig.wait(200ms);
  expect_plain(Outcome::kTapSilent);
}

TEST_F(HandoffTest, Rule1NeitherARemovedTapNorOneOfAnotherGroupIsWaitedFor) {
  for (const bool is_removed : {true, false}) {
    Rig own;
    own.silent = {3};
    config::Fleet fleet = small_fleet();
    fleet.taps.back().clients = {Prefix::parse("203.0.113.0/24").value()};
    fleet.taps.resize(is_removed ? 2 : 3);
    own.reload(fleet);
    own.wait(1s);
    Conversation flow(own);
    flow.hello();
    flow.answer_watch(1, false);
    flow.answer_watch(Conversation::kGate, true);
    flow.handshake();
    flow.from_client(flow.request());
    EXPECT_EQ(own.take<Claim>().size(), 1);
  }
}

TEST_F(HandoffTest, Rule1ATapThatIsAddedIsWaitedForOnceItHasAnswered) {
  config::Fleet fleet = small_fleet();
  fleet.taps.emplace_back(fleet.taps.back()).id = 4;
  rig.silent = {4};
  rig.reload(fleet);
  rig.wait(1s);
  talk.offer_in_time();
  EXPECT_EQ(rig.take<Claim>().size(), 1);
  talk.answer_claim(Status::kOk);
  rig.silent = {};
  rig.wait(100ms);
  EXPECT_EQ(rig.take(Kind::kOwn).back().header.to.node, 4);
  Conversation(rig, 2).offer_in_time();
  EXPECT_TRUE(rig.take<Claim>().empty());
}

TEST_F(HandoffTest, Rule1AFlowIsClaimedOnlyUnderTheRosterOfItsWatch) {
  watch_from({1, 2, 3});
  config::Fleet fleet = small_fleet();
  fleet.taps.back().clients = {Prefix::parse("0.0.0.0/0").value()};
  rig.reload(fleet);
  talk.handshake();
  expect_plain(Outcome::kFleetDiffers);
}

TEST_F(HandoffTest, RuleDATapThatIsGivenOtherClientsIsToldOfEveryFlowAgain) {
  talk.offer_in_time();
  talk.answer_claim(Status::kOk);
  talk.acknowledge(Kind::kOwnReply, 1);
  rig.take(Kind::kOwn);
  rig.generations[3] = 1;
  rig.wait(100ms);
  EXPECT_EQ(rig.take(Kind::kOwn).at(0).header.to.node, 3);
  EXPECT_NE(rig.last_ping[3].caught_up, rig.boot(3) + 1);
  talk.acknowledge(Kind::kOwnReply, 1);
  rig.wait(100ms);
  EXPECT_EQ(rig.last_ping[3].caught_up, rig.boot(3) + 1);
}

TEST_F(HandoffTest, RuleDAWipedTapWithNoRoomForAnOpenClaimsWatchIsAskedAgain) {
  talk.offer_in_time();
  rig.wipe(3);
  rig.wait(50ms);
  rig.send(3, backplane::WatchReply{.flow = talk.flow, .status = Status::kFull});
  rig.wait(100ms);
  EXPECT_NE(rig.last_ping[3].caught_up, rig.boot(3));
}

// Its clients have changed, and it keeps the owned entry of an earlier flow on the same ports.
TEST_F(HandoffTest, RuleDATapThatRefusesAnOpenClaimsWatchHasNotCaughtUp) {
  talk.offer_in_time();
  rig.generations[3] = 1;
  rig.wait(100ms);
  rig.send(3, backplane::WatchReply{.flow = talk.flow, .status = Status::kTaken});
  rig.wait(100ms);
  EXPECT_NE(rig.last_ping[3].caught_up, rig.boot(3) + 1);
  talk.answer_claim(Status::kOk);
  talk.acknowledge(Kind::kOwnReply, 1);
  rig.wait(100ms);
  EXPECT_EQ(rig.last_ping[3].caught_up, rig.boot(3) + 1);
}

TEST_F(HandoffTest, ATapWhoseAnswersComeTooLateIsNamed) {
  rig.pong_delays[3] = 250ms;
  rig.wait(1200ms);
  EXPECT_EQ(rig.stats().taps_up, 3);
  EXPECT_EQ(rig.stats().silent_taps, std::set<uint16_t>{3});
}

TEST_F(HandoffTest, NoFlowIsClaimedWithoutTheWatchOfASlowTap) {
  rig.pong_delays[3] = 250ms;
  rig.wait(5s);
  watch_from({1, 2});
  talk.handshake();
  talk.from_client(talk.request());
  EXPECT_TRUE(rig.take<Claim>().empty());
}

TEST_F(HandoffTest, AShardThatLacksATapDoesNotLookIdle) {
  rig.silent = {3};
  rig.wait(200ms);
  EXPECT_EQ(backplane::Load::unpack(rig.last_ping[1].load).step, backplane::Load::kSteps);
}

TEST_F(HandoffTest, ASilentTapIsSentTheReleaseSeveralTimes) {
  rig.silent = {3};
  watch_from({1, 2});
  rig.wait(1s);
  const auto releases = rig.take(Kind::kRelease);
  EXPECT_EQ(std::ranges::count(releases, 3, [](const auto& sent) { return sent.header.to.node; }),
            3);
}

TEST_F(HandoffTest, Rule1OurOwnPauseIsNoTapsSilence) {
  watch_from({1, 2});
  talk.handshake();
  rig.now += 1s;
  talk.from_client(talk.request());
  EXPECT_TRUE(rig.take<Claim>().empty());
}

TEST_F(HandoffTest, Rule2NoGate) {
  watch_from({1, 3});
  talk.answer_watch(2, false);
  expect_plain(Outcome::kNoGate);
}

TEST_F(HandoffTest, Rule2TwoGates) {
  watch_from({1, 2});
  talk.answer_watch(3, true);
  expect_plain(Outcome::kManyGates);
}

TEST_F(HandoffTest, Rule3AStrayGoesToTheGate) {
  watch_from({1, 2, 3});
  const Bytes packet = talk.decoy_packet({});
  rig.send(3, Kind::kStray, packet);
  const auto strays = rig.take(Kind::kStray);
  ASSERT_EQ(strays.size(), 1);
  EXPECT_EQ(strays[0].header.to.node, Conversation::kGate);
  EXPECT_EQ(strays[0].body, packet);
}

TEST_F(HandoffTest, Rule3AStrayThatHasWaitedLongerThanAPathHoldsOneIsLost) {
  watch_from({1, 2, 3});
  for (const Duration waited : {4ms, 12ms, 126ms}) {
    rig.queued_for = waited;
    rig.send(3, Kind::kStray, talk.decoy_packet(Bytes(10)));
    EXPECT_EQ(rig.take(Kind::kStray).size(), waited < 10ms ? 1 : 0);
  }
}

TEST_F(HandoffTest, Rule3AStrayFromASlowTapIsLostAndEndsTheWatch) {
  rig.pong_delays[3] = 250ms;
  rig.wait(2s);
  watch_from({1, 2, 3});
  rig.queued_for = 200ms;
  rig.send(3, Kind::kStray, talk.decoy_packet(Bytes(10)));
  EXPECT_TRUE(rig.take(Kind::kStray).empty());
  expect_plain(Outcome::kTapSilent);
}

TEST_F(HandoffTest, Rule3AStrayOfADeadWatcherGoesToEveryOtherTap) {
  rig.send(3, Kind::kStray, talk.decoy_packet(Bytes(10)));
  EXPECT_EQ(rig.take(Kind::kStray).size(), 2);
}

TEST_F(HandoffTest, ADecoyThatNeverAnswersTheHelloIsNamedAsTheCause) {
  watch_from({1, 2, 3});
  rig.wait(4s);
  expect_plain(Outcome::kDecoySilent);
}

TEST_F(HandoffTest, Rule7AFlightThatPassedBeforeTheWatchIsGivenUpAtOnce) {
  watch_from({1, 2, 3});
  talk.decoy_packet(Bytes(100));
  talk.handshake();
  talk.from_client(talk.request());
  expect_plain(Outcome::kWatchLate);
}

TEST_F(HandoffTest, Rule1AFinishedThatComesLateMayHavePassedBefore) {
  learn_distance(rig);
  watch_from({1, 2});
  rig.wait(50ms);
  talk.answer_watch(3, false);
  rig.wait(1ms);
  talk.handshake();
  talk.from_client(talk.request());
  expect_plain(Outcome::kWatchLate);
}

TEST_F(HandoffTest, AHelloLongAfterItsSynStartsNoWatch) {
  const backplane::Tagged tagged{.flow = talk.flow, .syn = {.time = rig.now - 11s}};
  rig.send(Conversation::kUpTap, tagged);
  EXPECT_EQ(rig.stats()[Outcome::kWatchLate], 1);
  EXPECT_TRUE(rig.take(Kind::kWatch).empty());
}

TEST_F(HandoffTest, AGateWipedBeforeAnyClaimLeavesTheFlowPlain) {
  watch_from({1, 2, 3});
  rig.wipe(Conversation::kGate);
  rig.wait(20ms);
  expect_plain(Outcome::kNoGate);
}

// Other taps would go on sending the decoy's packets into its dead link.
TEST_F(HandoffTest, AGateThatLosesItsLinkBeforeAnyClaimLeavesTheFlowPlainAtOnce) {
  watch_from({1, 2, 3});
  rig.unplugged = {Conversation::kGate};
  rig.wait(2 * backplane::kPingInterval);
  expect_plain(Outcome::kNoGate);
}

TEST_F(HandoffTest, AGateThatLosesItsLinkUnderAnOpenClaimDrawsNoRelease) {
  talk.offer_in_time();
  rig.unplugged = {Conversation::kGate};
  rig.wait(1s);
  EXPECT_FALSE(rig.take<Claim>().empty());
  EXPECT_TRUE(rig.take<Release>().empty());
}

TEST_F(HandoffTest, AStrayForASilentGateEndsTheWatch) {
  watch_from({1, 2, 3});
  rig.silent = {Conversation::kGate};
  rig.wait(200ms);
  rig.send(3, Kind::kStray, talk.decoy_packet({}));
  expect_plain(Outcome::kNoGate);
}

}  // namespace
}  // namespace refract::relay
