// Users whose handshakes take seconds: behind a full queue or an MTU black hole, or far away.

#include "known_bug.hpp"
#include "relay/handoff_fixture.hpp"

namespace refract::relay {
namespace {

using backplane::kLongestHandshake;
using backplane::kOfferTimeout;

struct SlowHandshake : HandoffTest {
  void stall_for(Duration span) {
    watch_from({1, 2, 3});
    talk.flight();
    rig.wait(span);
  }
};

TEST_F(SlowHandshake, IsServedBehindSecondsOfQueue) {
  talk.uplink_queue = 9s;
  talk.offer_in_time();
  EXPECT_EQ(rig.take<Claim>().size(), 1);
}

TEST_F(SlowHandshake, SoIsOneBehindHalfAMinute) {
  talk.uplink_queue = 30s;
  talk.offer_in_time();
  KNOWN_BUG(1510, { EXPECT_EQ(rig.take<Claim>().size(), 1); });
}

TEST_F(SlowHandshake, IsGivenUpInTheEnd) {
  stall_for(kLongestHandshake - 1s);
  EXPECT_TRUE(rig.take<Release>().empty());
  rig.wait(1s);
  expect_plain(Outcome::kNoOffer);
}

// Another tap sends the decoy's packets to the gate, where they may vanish.
TEST_F(SlowHandshake, IsNotWaitedForIfItsWayBackHasMoved) {
  stall_for(1s);
  rig.send(3, Kind::kStray, talk.decoy_packet({}));
  rig.wait(kOfferTimeout - 1s);
  expect_plain(Outcome::kNoOffer);
}

TEST_F(SlowHandshake, IsGivenUpAsSoonAsItsWayBackMoves) {
  stall_for(2 * kOfferTimeout);
  ASSERT_TRUE(rig.take<Release>().empty());
  rig.send(3, Kind::kStray, talk.decoy_packet({}));
  expect_plain(Outcome::kNoOffer);
}

TEST_F(SlowHandshake, IsGivenUpAsSoonAsItsClientLeaves) {
  stall_for(2 * kOfferTimeout);
  ASSERT_TRUE(rig.take<Release>().empty());
  talk.from_client({}, tcp::kAck | tcp::kFin);
  expect_plain(Outcome::kNoOffer);
}

TEST(SlowHandshakes, TakeAnEighthOfTheFlowsAtMost) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_flows = 32;
  Rig rig(fleet);
  for (uint32_t round = 0; round < 2; ++round) {
    for (uint32_t i = 0; i < 20; ++i) {
      Conversation talk(rig, 20 * round + i);
      talk.hello();
      for (const uint16_t tap : {1, 2, 3}) {
        talk.answer_watch(tap, tap == Conversation::kGate);
      }
      talk.flight();
    }
    rig.wait(kOfferTimeout);
    EXPECT_EQ(rig.stats().flows, 4);
    rig.wait(kLongestHandshake);
    EXPECT_EQ(rig.stats().flows, 0);
  }
}

TEST_F(SlowHandshake, AUserWhoRepeatsEverySynIsServedAtTheHellosDistance) {
  talk.syn_copies = 2;
  talk.syn_lag = -8ms;
  talk.acknowledges_hello = true;
  talk.offer_in_time();
  const auto will =
      Will::open(rig.take<Claim>().at(0).will, crypto::Envelope(kWillsKey), talk.flow);
  EXPECT_EQ(will.value().round_trip, Conversation::kDecoyTrip);
}

TEST_F(SlowHandshake, AFlightThatMayHaveWaitedForTheServerGivesNoDistance) {
  talk.syn_copies = 2;
  talk.offer_in_time();
  expect_plain(Outcome::kUnknownDistance);
}

}  // namespace
}  // namespace refract::relay
