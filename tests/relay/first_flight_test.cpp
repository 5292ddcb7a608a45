// Handshakes that would give the relay a wrong picture of the decoy.

#include <gtest/gtest.h>

#include "relay/conversation.hpp"

namespace refract::relay {
namespace {

// Tells a flow up to its offer, with a SYN-ACK that `change` has altered.
void offer_after(Rig& rig, Conversation& talk, const auto& change) {
  talk.hello();
  change(talk.syn_ack());
  for (const uint16_t tap : {1, 2, 3}) {
    talk.answer_watch(tap, tap == Conversation::kGate);
  }
  talk.handshake();
  talk.from_client(talk.request());
  rig.wait(100us);
}

TEST(FirstFlight, ASynAckThatCameLateNeitherIsClaimedNorSetsTheRoutesDistance) {
  for (const Duration late : {Duration(25ms), Duration(2500ms), Duration(-15ms)}) {
    Rig rig;
    Conversation first(rig);
    offer_after(rig, first, [&](backplane::Passed& syn_ack) { syn_ack.time += late; });
    EXPECT_TRUE(rig.take<backplane::Claim>().empty());
    EXPECT_EQ(rig.stats()[Outcome::kUnknownDistance], 1);

    Conversation second(rig, 1);
    second.offer_in_time();
    const auto claims = rig.take<backplane::Claim>();
    ASSERT_EQ(claims.size(), 1);
    const auto will = Will::open(claims[0].will, crypto::Envelope(kWillsKey), second.flow);
    EXPECT_EQ(will.value().round_trip, Conversation::kDecoyTrip - FirstTrips::kColdStart);
  }
}

// The replica has yet to take that ACK when the claim wins, but no packet depends on it.
TEST(FirstFlight, OnlyPacketsCountAsLateAndNotAnAckFromBeforeTheOffer) {
  for (const Duration stall : {0ms, 40ms}) {
    Rig rig;
    Conversation talk(rig);
    talk.hello();
    for (const uint16_t tap : {1, 2, 3}) {
      talk.answer_watch(tap, tap == Conversation::kGate);
    }
    talk.flight();
    rig.wait(30ms);
    talk.from_client({});
    rig.wait(30ms);
    talk.finished();
    talk.from_client(talk.request());
    rig.now += stall;
    talk.answer_claim(backplane::Status::kOk);
    rig.wait(30ms);
    ASSERT_FALSE(rig.take(backplane::Kind::kEmit).empty());
    EXPECT_EQ(rig.stats().lateness.sum > 0.01, stall > 0ms) << rig.stats().lateness.sum;
  }
}

TEST(FirstFlight, ARouteThatHasBecomeShorterIsNotPlayedAtItsOldLength) {
  Rig rig;
  for (uint32_t i = 0; i < 3; ++i) {
    Conversation(rig, i, 40ms).offer_in_time();
  }
  rig.take<backplane::Claim>();
  Conversation talk(rig, 3);
  talk.offer_in_time();
  const auto will =
      Will::open(rig.take<backplane::Claim>().back().will, crypto::Envelope(kWillsKey), talk.flow);
  EXPECT_EQ(will.value().round_trip, Conversation::kDecoyTrip);
}

TEST(FirstFlight, ARouteThatHasBecomeLongerIsNotPlayedAtItsOldLength) {
  Rig rig;
  uint32_t number = 0;
  while (number < 20) {
    Conversation(rig, number++).offer_in_time();
  }
  size_t claimed = 0;
  while (number < 40) {
    Conversation talk(rig, number++, 15ms);
    talk.offer_in_time();
    for (const backplane::Claim& claim : rig.take<backplane::Claim>()) {
      if (const auto will = Will::open(claim.will, crypto::Envelope(kWillsKey), talk.flow)) {
        EXPECT_GT(will->round_trip, 14ms);
        ++claimed;
      }
    }
  }
  EXPECT_EQ(claimed, 20);
}

// How much sooner than its own way allows a flow is answered, once that has grown.
Duration earliness_after(Duration growth) {
  Rig rig;
  for (uint32_t number = 0; number < 20; ++number) {
    Conversation(rig, number).offer_in_time();
  }
  Conversation talk(rig, 20, Conversation::kDecoyTrip + growth);
  talk.offer_in_time();
  for (const backplane::Claim& claim : rig.take<backplane::Claim>()) {
    if (const auto will = Will::open(claim.will, crypto::Envelope(kWillsKey), talk.flow)) {
      return Conversation::kDecoyTrip + growth - will->round_trip;
    }
  }
  return 0s;
}

TEST(FirstFlight, NorIsOneThatHasBecomeALittleLonger) { EXPECT_EQ(earliness_after(1500us), 0s); }

TEST(FirstFlight, NorOneThatHasGrownByLessThanAMillisecond) {
  EXPECT_LT(earliness_after(800us), 200us);
}

TEST(FirstFlight, AFlowOnTheLongerOfTwoPathsIsNotPlayedByTheShorter) {
  constexpr Duration kLonger = Conversation::kDecoyTrip + 12ms;
  Rig rig;
  Duration soonest = kLonger;
  for (uint32_t number = 0; number < 90; ++number) {
    const bool is_short = number % 3 == 1;
    Conversation talk(rig, number, is_short ? Conversation::kDecoyTrip : kLonger);
    talk.offer_in_time();
    for (const backplane::Claim& claim : rig.take<backplane::Claim>()) {
      const auto will = Will::open(claim.will, crypto::Envelope(kWillsKey), talk.flow);
      soonest = will && !is_short ? std::min<Duration>(soonest, will->round_trip) : soonest;
    }
  }
  EXPECT_LT(kLonger - soonest, 1ms);
}

TEST(FirstFlight, EveryTapIsToldTheSynsTimestamp) {
  Rig rig;
  Conversation talk(rig);
  talk.syn_timestamps = {.value = 77};
  talk.hello();
  const auto watches = rig.take<backplane::Watch>();
  ASSERT_EQ(watches.size(), 3);
  for (const backplane::Watch& watch : watches) {
    EXPECT_EQ(watch.syn_timestamp, 77);
  }
}

TEST(FirstFlight, AFlowStaysPlainIfARouterMayFragmentItsDecoysPackets) {
  Rig rig;
  Conversation talk(rig);
  talk.decoy_sets_df = false;
  talk.offer_in_time();
  EXPECT_TRUE(rig.take<backplane::Claim>().empty());
  EXPECT_EQ(rig.stats()[Outcome::kMayFragment], 1);

  Conversation next(rig, 1);
  next.client_sets_df = false;
  next.offer_in_time();
  EXPECT_EQ(rig.take<backplane::Claim>().size(), 1);
}

TEST(FirstFlight, ASynProxysFlowStaysPlain) {
  const auto rewrite = [](backplane::Passed& syn_ack, const auto& change) {
    tcp::Segment segment = tcp::parse_segment(syn_ack.view()).value();
    change(segment);
    std::ranges::copy(tcp::to_packet(segment), syn_ack.bytes.begin());
  };
  for (const bool on_the_server : {true, false}) {
    Rig rig;
    Conversation talk(rig);
    offer_after(rig, talk, [&](backplane::Passed& syn_ack) {
      rewrite(syn_ack, [&](tcp::Segment& segment) {
        segment.window = on_the_server ? 0 : segment.window;
        segment.ttl += on_the_server ? 0 : 1;
      });
    });
    EXPECT_TRUE(rig.take<backplane::Claim>().empty());
    EXPECT_EQ(rig.stats()[Outcome::kSynProxy], 1);
  }
}

}  // namespace
}  // namespace refract::relay
