#include <gtest/gtest.h>

#include "known_bug.hpp"
#include "relay/conversation.hpp"
#include "wire/backplane/load.hpp"

namespace refract::relay {
namespace {

using backplane::Claim;
using backplane::Kind;
using backplane::Release;
using backplane::Status;

struct HandoffTest : testing::Test {
  // The flow was left to the decoy for this reason, and nothing of it stays.
  void expect_plain(Outcome outcome) {
    EXPECT_EQ(rig.stats()[outcome], 1);
    EXPECT_TRUE(rig.take<Claim>().empty());
    EXPECT_TRUE(rig.take(Kind::kEmit).empty());
    const auto releases = rig.take<Release>();
    ASSERT_GE(releases.size(), 3);
    EXPECT_EQ(releases.back().epoch, 0);
    talk.acknowledge(Kind::kReleaseReply, 0);
    rig.wait(1ms);
    EXPECT_EQ(rig.stats().entries, 0);
  }

  void watch_from(std::initializer_list<uint16_t> taps) {
    talk.hello();
    for (const uint16_t tap : taps) {
      talk.answer_watch(tap, tap == Conversation::kGate);
    }
  }

  Bytes ticket() {
    return Conversation::seal(talk.decoy_cipher, tls::ContentType::kHandshake, Bytes(265));
  }

  Rig rig;
  Conversation talk{rig};
};

TEST_F(HandoffTest, ClaimsAtOnceWithTheCountAndAWill) {
  talk.offer_in_time();
  const auto claims = rig.take<Claim>();
  ASSERT_EQ(claims.size(), 1);
  EXPECT_EQ(claims[0].passed, 1);
  const auto will = Will::open(claims[0].will, crypto::Envelope(kBackplaneKey), talk.flow);
  EXPECT_EQ(will.value().filler_key, tunnel::filler_key(talk.tag.secret));
  EXPECT_FALSE(Will::open(claims[0].will, crypto::Envelope(kBackplaneKey), {talk.flow.key, 1}));
}

TEST_F(HandoffTest, Rule1AWatchTakenAfterTheFinishedIsTooLate) {
  watch_from({1, 2});
  talk.handshake();
  talk.from_client(talk.request());
  talk.answer_watch(3, false);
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

TEST_F(HandoffTest, ATapWhoseAnswersComeTooLateIsNamed) {
  rig.pong_delays[3] = 250ms;
  rig.wait(1200ms);
  EXPECT_EQ(rig.stats().taps_up, 3);
  EXPECT_EQ(rig.stats().silent_taps, std::set<uint16_t>{3});
}

TEST_F(HandoffTest, OneSlowTapStopsNoHandoff) {
  rig.pong_delays[3] = 250ms;
  rig.wait(1s);
  watch_from({1, 2});
  talk.handshake();
  talk.from_client(talk.request());
  KNOWN_BUG(121, { EXPECT_EQ(rig.take<Claim>().size(), 1); });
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

TEST_F(HandoffTest, Rule3AStrayOfADeadWatcherGoesToEveryOtherTap) {
  rig.send(3, Kind::kStray, talk.decoy_packet(Bytes(10)));
  EXPECT_EQ(rig.take(Kind::kStray).size(), 2);
}

TEST_F(HandoffTest, Rule5ClaimAndOwnerNoticeAreRepeatedUntilAnswered) {
  talk.offer_in_time();
  rig.wait(5ms);
  EXPECT_GT(rig.take<Claim>().size(), 1);
  talk.answer_claim(Status::kOk);
  rig.wait(20ms);
  EXPECT_GT(rig.take<backplane::Own>().size(), 3);
  talk.acknowledge(Kind::kOwnReply, 1);
  rig.wait(1s);
  EXPECT_TRUE(rig.take<Claim>().empty() && rig.take<backplane::Own>().empty());
}

TEST_F(HandoffTest, Rule6AnAlteredRecordIsNoOffer) {
  watch_from({1, 2, 3});
  talk.handshake();
  Bytes request = talk.request();
  request.back() ^= 1;
  talk.from_client(request);
  expect_plain(Outcome::kNoOffer);
}

TEST_F(HandoffTest, Rule6AnOfferAfterOtherBytesIsNoOffer) {
  watch_from({1, 2, 3});
  talk.handshake();
  const Bytes request = talk.request();
  talk.from_client(Bytes{20, 3, 3, 0, 1, 1});
  talk.from_client(request);
  rig.wait(4s);
  expect_plain(Outcome::kNoOffer);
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

TEST_F(HandoffTest, Rule7WaitsForARecordBoundary) {
  watch_from({1, 2, 3});
  talk.handshake();
  const Bytes record = ticket();
  talk.from_decoy(ByteView(record).first(100));
  const Bytes rest = talk.decoy_packet(ByteView(record).subspan(100));
  talk.from_client(talk.request());
  EXPECT_TRUE(rig.take<Claim>().empty());
  rig.send(Conversation::kGate, Kind::kFromDecoy, rest, 3);
  EXPECT_EQ(rig.take<Claim>().at(0).passed, 3);
}

TEST_F(HandoffTest, Rule7GivesUpOnceTheDecoyHasAnswered) {
  talk.offer_in_time();
  rig.take<Claim>();
  talk.from_decoy(ticket());
  expect_plain(Outcome::kDecoyAnswered);
}

TEST_F(HandoffTest, ClaimsAgainWhenOnlyAnAckGotInFirst) {
  talk.offer_in_time();
  rig.take<Claim>();
  ++talk.decoy_packets;
  talk.answer_claim(Status::kMoved);
  EXPECT_TRUE(rig.take<Claim>().empty());
  rig.send(Conversation::kGate, Kind::kFromDecoy, talk.decoy_packet({}), 2);
  EXPECT_EQ(rig.take<Claim>().at(0).passed, 2);
  talk.answer_claim(Status::kMoved);  // a late copy of the first refusal
  talk.answer_claim(Status::kOk);
  EXPECT_EQ(rig.stats()[Outcome::kWon], 1);
}

TEST_F(HandoffTest, RuleCAnOpenClaimIsNeverReleased) {
  talk.offer_in_time();
  rig.wait(backplane::kOwnLease + 20ms);
  EXPECT_EQ(rig.stats()[Outcome::kGateSilent], 1);
  EXPECT_TRUE(rig.take<Release>().empty());
  EXPECT_EQ(rig.stats().entries, 0);
}

TEST_F(HandoffTest, NoClaimGoesToAGateThatHasMissedAPing) {
  watch_from({1, 2, 3});
  talk.handshake();
  rig.silent = {Conversation::kGate};
  rig.wait(2 * backplane::kPingInterval);
  talk.from_client(talk.request());
  expect_plain(Outcome::kNoGate);
}

TEST_F(HandoffTest, Rule1AFinishedThatComesLateMayHavePassedBefore) {
  // The route's distance, which so slow a handshake does not give.
  Conversation earlier(rig, 1);
  earlier.offer_in_time();
  earlier.answer_claim(Status::kTaken);
  rig.take<Claim>();
  watch_from({1, 2});
  rig.wait(50ms);
  talk.answer_watch(3, false);
  rig.wait(1ms);
  talk.handshake();
  talk.from_client(talk.request());
  expect_plain(Outcome::kWatchLate);
}

TEST_F(HandoffTest, RuleCAGrantThatWaitedThroughAPauseIsAskedForAgain) {
  talk.offer_in_time();
  rig.take<Claim>();
  rig.now += 2s;
  rig.queued_for = 2s;
  talk.answer_claim(Status::kOk);
  rig.queued_for = 0s;
  rig.wait(1ms);
  EXPECT_TRUE(rig.take(Kind::kOwn).empty());
  EXPECT_FALSE(rig.take<Claim>().empty());
}

TEST(Handoff, AClaimIsRepeatedAfterASilenceOfAnyLength) {
  for (Duration phase = 30ms; phase < 65ms; phase += 3ms) {
    for (Duration silence = 65ms; silence < 95ms; silence += 1ms) {
      Rig rig;
      Conversation talk(rig);
      talk.offer_in_time();
      rig.wait(phase);
      rig.silent = {Conversation::kGate};
      rig.wait(silence);
      rig.silent = {};
      talk.answer_watch(Conversation::kGate, true);
      rig.take<Claim>();
      rig.wait(500ms);
      ASSERT_FALSE(rig.take<Claim>().empty()) << phase / 1ms << " " << silence / 1ms;
    }
  }
}

TEST_F(HandoffTest, AClaimThatWouldWinTooLateToBeUsedOnlyAsks) {
  talk.offer_in_time();
  rig.silent = {Conversation::kGate};
  EXPECT_FALSE(rig.take<Claim>().at(0).is_late);
  rig.wait(backplane::kGateSilence);
  rig.take<Claim>();
  rig.silent = {};
  rig.wait(100ms);
  EXPECT_TRUE(rig.take<Claim>().at(0).is_late);
  rig.send(Conversation::kGate,
           backplane::ClaimReply{.flow = talk.flow, .status = Status::kUnknown});
  expect_plain(Outcome::kGateRefused);
}

TEST_F(HandoffTest, AGrantThatIsConfirmedSecondsLateIsPlayedOutAsByASuccessor) {
  talk.offer_in_time();
  const Bytes last = talk.decoy_packet({});
  rig.wait(backplane::kGateSilence + 1s);
  rig.send(Conversation::kGate,
           backplane::ClaimReply{.flow = talk.flow,
                                 .epoch = 1,
                                 .next_seq = tcp::parse_segment(last)->end().value,
                                 .last = talk.passed(last)});
  EXPECT_TRUE(rig.take(Kind::kEmit).empty());
  talk.acknowledge(Kind::kOwnReply, 1);
  rig.wait(100ms);
  EXPECT_EQ(rig.stats()[Outcome::kSucceeded], 1);
  EXPECT_EQ(rig.stats().tunnels, 0);
  EXPECT_TRUE(rig.take<Release>().empty());
}

TEST_F(HandoffTest, NoRunOfPausesKeepsASuccessorAskingForGood) {
  talk.offer_in_time();
  rig.wait(backplane::kGateSilence + 1s);
  talk.answer_claim(Status::kOk);
  for (int pauses = 0; pauses < 10; ++pauses) {
    rig.now += 1min;
    rig.wait(1ms);
  }
  EXPECT_EQ(rig.stats().entries, 0);
}

TEST_F(HandoffTest, RuleCAClaimThatAWipedGateMayHaveGrantedIsForgotten) {
  talk.offer_in_time();
  rig.wipe(Conversation::kGate);
  rig.wait(20ms);
  talk.answer_claim(Status::kUnknown);
  EXPECT_EQ(rig.stats().entries, 0);
  EXPECT_TRUE(rig.take(Kind::kOwn).empty() && rig.take(Kind::kEmit).empty());
  EXPECT_TRUE(rig.take<Release>().empty()) << "a successor may have spoken";
  EXPECT_EQ(rig.take<backplane::Disowned>().size(), 3) << "so that the taps inquire at once";
}

TEST_F(HandoffTest, ASuccessorKeepsClaimingThroughItsGatesOutage) {
  rig.send(Conversation::kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 1}});
  rig.silent = {Conversation::kGate};
  rig.wait(2 * backplane::kWatchLease);
  rig.take<Claim>();
  rig.silent = {};
  rig.wait(1s);
  EXPECT_FALSE(rig.take<Claim>().empty());
}

TEST_F(HandoffTest, ASuccessorsClaimDoesNotKeepAWipedGateWaiting) {
  rig.send(Conversation::kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 1}});
  rig.wipe(Conversation::kGate);
  rig.wait(200ms);
  EXPECT_EQ(rig.last_ping[Conversation::kGate].caught_up, rig.boot(Conversation::kGate));
}

TEST_F(HandoffTest, ASuccessorIgnoresTheRefusalOfItsEarlierEpoch) {
  rig.send(Conversation::kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 2}});
  rig.send(1, backplane::Reply{.flow = talk.flow, .status = Status::kTaken, .epoch = 2},
           Kind::kOwnReply);
  EXPECT_TRUE(rig.take<Release>().empty());
}

TEST_F(HandoffTest, ASuccessorIgnoresAnswersToItsEarlierClaims) {
  constexpr uint16_t kGate = Conversation::kGate;
  rig.send(kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 1}});
  rig.send(kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 3}});
  rig.send(kGate, backplane::ClaimReply{.flow = talk.flow, .status = Status::kTaken, .epoch = 3});
  rig.send(kGate, backplane::ClaimReply{.flow = talk.flow, .epoch = 2});
  rig.wait(1ms);
  rig.send(kGate, backplane::ClaimReply{.flow = talk.flow, .epoch = 4});
  EXPECT_EQ(rig.take<backplane::Own>().at(0).epoch, 4);
}

TEST_F(HandoffTest, AnOrphanOfAnEarlierConnectionDisplacesNoFlow) {
  talk.offer_in_time();
  backplane::Orphan orphan{{.flow = talk.flow, .epoch = 1, .age = {80'000}}};
  orphan.flow.client_isn -= 50'000'000;
  rig.send(Conversation::kGate, orphan);
  EXPECT_EQ(rig.take<Claim>().back().flow, talk.flow);
}

TEST_F(HandoffTest, RuleAASuccessorWithNothingToGoOnSaysNothing) {
  rig.send(Conversation::kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 1}});
  rig.send(Conversation::kGate,
           backplane::ClaimReply{.flow = talk.flow, .epoch = 2, .next_seq = 5000});
  rig.wait(5s);
  EXPECT_TRUE(rig.take(Kind::kEmit).empty() && rig.take(Kind::kReset).empty());
  EXPECT_EQ(rig.take<Release>().at(0).epoch, 2);
}

TEST_F(HandoffTest, RuleAAStragglerIsAnsweredThoughASuccessorsClaimIsOpen) {
  rig.send(Conversation::kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 1}});
  rig.send(3, Kind::kStraggler, talk.client_packet(tcp::kAck));
  rig.send(Conversation::kGate, backplane::ClaimReply{.flow = talk.flow, .epoch = 2});
  talk.acknowledge(Kind::kOwnReply, 2);
  rig.wait(10ms);
  EXPECT_EQ(rig.take(Kind::kReset).size(), 1);
  EXPECT_TRUE(rig.take(Kind::kEmit).empty());
  EXPECT_EQ(rig.take<Release>().at(0).epoch, 2);
}

TEST_F(HandoffTest, RuleAARelayTellsATapInDoubtThatItDoesNotHaveTheFlow) {
  const FlowKey& key = talk.flow.key;
  const Bytes packet = tcp::to_packet({{.flags = tcp::kAck}, key.client, key.decoy});
  rig.send(3, Kind::kDiverted, packet, backplane::kNoDoubt);
  EXPECT_TRUE(rig.take(Kind::kDisowned).empty());
  rig.send(3, Kind::kDiverted, packet, backplane::kInDoubt);
  EXPECT_EQ(rig.take<backplane::Disowned>().at(0).flow.key, key);
}

TEST_F(HandoffTest, RuleAAStragglerDrawsOneResetWhenTheDecoysWouldCome) {
  const FlowKey& key = talk.flow.key;
  const auto path = std::bit_cast<uint32_t>(path_of({.delay = 20ms}, 57));
  const auto straggle = [&](uint8_t flags) {
    const tcp::Segment segment{{.seq = {5}, .ack = {77}, .flags = flags}, key.client, key.decoy};
    rig.send(3, Kind::kStraggler, tcp::to_packet(segment), path);
  };
  straggle(tcp::kAck);
  straggle(tcp::kAck | tcp::kRst);
  rig.wait(20ms);
  EXPECT_TRUE(rig.take(Kind::kReset).empty());
  rig.wait(1ms);
  const auto resets = rig.take(Kind::kReset);
  ASSERT_EQ(resets.size(), 1);
  EXPECT_EQ(resets[0].header.to.node, 3);
  EXPECT_EQ(tcp::Header(tcp::parse_segment(resets[0].body).value()),
            (tcp::Header{.seq = {77}, .flags = tcp::kRst, .ttl = 57}));
  rig.wait(10s);
  EXPECT_TRUE(rig.take(Kind::kReset).empty());
}

TEST_F(HandoffTest, AGateThatMissesAPingGetsTwo) {
  talk.offer_in_time();
  rig.wait(100ms);
  rig.silent = {Conversation::kGate};
  rig.wait(3 * backplane::kPingInterval);
  EXPECT_EQ(rig.unanswered_pings, 1 + 2 + 2);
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

TEST_F(HandoffTest, AStrayForASilentGateEndsTheWatch) {
  watch_from({1, 2, 3});
  rig.silent = {Conversation::kGate};
  rig.wait(200ms);
  rig.send(3, Kind::kStray, talk.decoy_packet({}));
  expect_plain(Outcome::kNoGate);
}

TEST_F(HandoffTest, RefusesAProfileThatItCannotPlay) {
  ++talk.offer.profile;
  talk.offer_in_time();
  expect_plain(Outcome::kUnknownProfile);
}

TEST_F(HandoffTest, RefusesARetiredStationKey) {
  ++talk.offer.station_key;
  talk.offer_in_time();
  expect_plain(Outcome::kUnknownKey);
}

TEST_F(HandoffTest, ABusyShardTakesNoNewUserAndSaysSo) {
  rig.shard().set_busy(0.85);
  talk.hello();
  EXPECT_EQ(rig.stats()[Outcome::kOverloaded], 1);
  EXPECT_TRUE(rig.take(Kind::kWatch).empty());
  EXPECT_FALSE(rig.last_ping[1].accepting);
}

// Two users come from one address, one after the other.
Stats after_two_users(const config::Fleet& fleet) {
  Rig rig(fleet);
  for (const uint32_t number : {0, 1}) {
    Conversation talk(rig, number);
    talk.offer_in_time();
    talk.answer_claim(Status::kOk);
  }
  return rig.stats();
}

TEST(Admission, EachLimitRefusesOnlyTheExcess) {
  using Tighten = void (*)(config::Fleet&);
  const std::vector<std::pair<Outcome, Tighten>> cases{
      {Outcome::kFlowLimit, [](auto& fleet) { fleet.relays[0].max_flows = 1; }},
      {Outcome::kTunnelLimit, [](auto& fleet) { fleet.relays[0].max_tunnels = 1; }},
      {Outcome::kDecoyLimit, [](auto& fleet) { fleet.decoys[0].max_flows = 1; }},
      {Outcome::kSourceLimit,
       [](auto& fleet) { fleet.limits.new_tunnels_per_minute_per_source = 1; }},
  };
  for (const auto& [outcome, tighten] : cases) {
    config::Fleet fleet = small_fleet();
    tighten(fleet);
    const Stats stats = after_two_users(fleet);
    EXPECT_EQ(stats[Outcome::kWon], 1);
    EXPECT_EQ(stats[outcome], 1);
  }
  EXPECT_EQ(after_two_users(small_fleet())[Outcome::kWon], 2);
}

TEST(Handoff, AnOpenClaimKeepsItsPlaceAmongTheTunnels) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_tunnels = 1;
  Rig rig(fleet);
  Conversation first(rig, 0);
  Conversation second(rig, 2);
  Conversation third(rig, 4);

  first.offer_in_time();
  second.offer_in_time();
  EXPECT_EQ(rig.stats()[Outcome::kTunnelLimit], 1);

  first.answer_claim(backplane::Status::kUnknown);
  third.offer_in_time();
  second.answer_claim(backplane::Status::kOk);
  third.answer_claim(backplane::Status::kOk);
  EXPECT_EQ(rig.stats()[Outcome::kTunnelLimit], 1);
  EXPECT_EQ(rig.stats().tunnels, 1);
}

}  // namespace
}  // namespace refract::relay
