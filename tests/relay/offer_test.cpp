// Which offers a relay refuses.

#include "relay/handoff_fixture.hpp"

namespace refract::relay {
namespace {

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
