// Which offers a relay refuses.

#include "relay/handoff_fixture.hpp"
#include "wire/backplane/load.hpp"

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

// The offer has no MAC but its record's.
TEST(Handoff, Rule6NoBitOfARequestCanBeChanged) {
  Rig rig;
  const auto is_claimed = [&](uint32_t byte, uint8_t flipped) {
    Conversation talk(rig, 2 * byte);
    talk.hello();
    for (const uint16_t tap : {1, 2, 3}) {
      talk.answer_watch(tap, tap == Conversation::kGate);
    }
    talk.handshake();
    Bytes request = talk.request();
    request[byte] ^= flipped;
    talk.from_client(request);
    return !rig.take<backplane::Claim>().empty();
  };
  constexpr uint32_t kBeyondTheOffer = crypto::kOfferChars + 10;
  for (uint32_t byte = 0; byte < kBeyondTheOffer; ++byte) {
    EXPECT_FALSE(is_claimed(byte, 1 << byte % 8)) << byte;
  }
  EXPECT_TRUE(is_claimed(kBeyondTheOffer, 0));
}

TEST_F(HandoffTest, AnOfferOfMoreFramesThanItsRecordHoldsIsNoOffer) {
  talk.offer.frame_groups = UINT8_MAX;
  talk.offer_in_time();
  expect_plain(Outcome::kNoOffer);
}

TEST_F(HandoffTest, Rule7ADecoyThatHasSentAnAlertKeepsItsFlow) {
  watch_from({1, 2, 3});
  talk.handshake();
  talk.from_decoy(ticket());
  talk.from_decoy(Conversation::seal(talk.decoy_cipher, tls::ContentType::kAlert, Bytes{2, 116}));
  talk.from_client(talk.request());
  rig.wait(30s);
  EXPECT_TRUE(rig.take<backplane::Claim>().empty());
}

TEST_F(HandoffTest, ATicketIsToldFromAnAnswerWithoutTheDecoysKey) {
  using enum tls::ContentType;
  const auto next_is_ticket = [&](tls::ContentType type, uint8_t first) {
    const size_t number = talk.decoy_cipher.sequence();
    return is_ticket(Conversation::seal(talk.decoy_cipher, type, Bytes(60, first)), number,
                     talk.offer);
  };
  EXPECT_FALSE(next_is_ticket(kApplicationData, 0));
  EXPECT_TRUE(next_is_ticket(kHandshake, 4));
  EXPECT_TRUE(next_is_ticket(kHandshake, 4));
  EXPECT_FALSE(next_is_ticket(kApplicationData, 'H'));
  EXPECT_FALSE(next_is_ticket(kApplicationData, 4));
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

TEST_F(HandoffTest, ABusyShardTakesANewUserAndSaysThatItIsCrowded) {
  rig.shard().set_busy(0.95);
  talk.hello();
  EXPECT_EQ(rig.stats().flows, 1);
  EXPECT_TRUE(rig.last_ping[1].accepting);
  EXPECT_EQ(backplane::Load::unpack(rig.last_ping[1].load).step, backplane::Load::kCrowded);
}

// Bug 5601.
TEST_F(HandoffTest, AShardThatItsHostStopsFeelsNoPressureAndTakesNewUsers) {
  for (int i = 0; i < 50; ++i) {
    rig.wait(40ms);
    rig.now += 55ms;
  }
  rig.wait(1ms);
  EXPECT_LT(rig.stats().pressure, 0.5);
  talk.hello();
  EXPECT_EQ(rig.stats().flows, 1);
}

TEST_F(HandoffTest, ALateShardTakesNoNewUserAndSaysSo) {
  for (int i = 0; i < 20; ++i) {
    rig.now += 40ms;
    rig.wait(0ms);
  }
  rig.wait(1ms);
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
