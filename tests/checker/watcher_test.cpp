// Each test plants one fault in an otherwise exact connection, and expects that fact and no other.

#include "checker/watcher.hpp"

#include <gmock/gmock.h>

namespace checker {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr uint32_t kServerBase = 0xfffffffc;  // so that sequence numbers wrap

class WatcherTest : public testing::Test {
 protected:
  WatcherTest() {
    carry_up(up(0, "", kSyn));
    carry_down(down(0, "", kSyn | kAck));
    carry_down(down(1, "hello"));
  }

  Packet up(uint32_t offset, std::string_view payload, uint8_t flags = kAck) {
    return {.time = ++now_,
            .source = client_,
            .destination = decoy_,
            .digest = ++digest_,
            .seq = offset,
            .ack = kServerBase + 1,
            .flags = flags,
            .payload = payload};
  }

  Packet down(uint32_t offset, std::string_view payload, uint8_t flags = kAck) {
    return {.time = ++now_,
            .source = decoy_,
            .destination = client_,
            .digest = ++digest_,
            .ttl = 64,
            .seq = kServerBase + offset,
            .ack = 1,
            .flags = flags,
            .payload = payload};
  }

  Packet bare_reset(uint32_t offset) {
    Packet reset = down(offset, "", kRst);
    reset.ack = 0;
    return reset;
  }

  void carry_up(const Packet& packet) {
    watcher_.handle(Place::kLeavingCensor, packet);
    watcher_.handle(Place::kReachingDecoy, packet);
  }

  void carry_down(Packet packet) {
    packet.marked = true;
    watcher_.handle(Place::kLeavingDecoy, packet);
    watcher_.handle(Place::kReachingCensor, packet);
  }

  void relay_sends(const Packet& packet) { watcher_.handle(Place::kReachingCensor, packet); }

  std::vector<std::string> events() {
    watcher_.finish(now_ + 2 * kSecond);
    std::vector<std::string> names;
    for (const auto& event : reports_.at(0).at("events").items()) {
      names.push_back(event.key());
    }
    return names;
  }

  Endpoint client_{"\1\2\3\4", 40000};
  Endpoint decoy_{"\5\6\7\7", 443};
  Time now_ = 100 * kSecond;
  uint64_t digest_ = 0;
  std::vector<nlohmann::json> reports_;
  Watcher watcher_{[this](const nlohmann::json& facts) { reports_.push_back(facts); }};
};

TEST_F(WatcherTest, APlainFlowHasNothingToReport) {
  carry_down(down(3, "llo world"));
  EXPECT_THAT(events(), IsEmpty());
}

TEST_F(WatcherTest, ACleanTakeover) {
  watcher_.handle(Place::kLeavingDecoy, down(6, "decoy"));
  watcher_.handle(Place::kReachingDecoy, up(1, "", kRst));
  relay_sends(down(6, "relay"));
  EXPECT_THAT(events(), UnorderedElementsAre("taken_over", "missing_down", "decoy_reset"));
  EXPECT_EQ(reports_[0]["handoff_offset"], 6);
}

TEST_F(WatcherTest, DecoyBytesAfterTheRelaysAreALeak) {
  relay_sends(down(6, ""));
  carry_down(down(6, "decoy"));
  EXPECT_THAT(events(), UnorderedElementsAre("taken_over", "leak"));
}

TEST_F(WatcherTest, AnAcknowledgementEqualToTheDecoysIsALeakOnlyWithItsMark) {
  relay_sends(down(6, "relay"));
  const Packet twin = down(11, "");
  watcher_.handle(Place::kLeavingDecoy, twin);
  relay_sends(twin);
  carry_down(down(11, ""));
  EXPECT_THAT(events(), UnorderedElementsAre("taken_over", "leak"));
  EXPECT_THAT(reports_[0]["events"]["leak"].get<std::vector<Time>>(), ElementsAre(now_));
}

TEST_F(WatcherTest, ADecoysResetIsALeak) {
  relay_sends(down(6, "relay"));
  carry_down(down(6, "", kRst | kAck));
  EXPECT_THAT(events(), UnorderedElementsAre("taken_over", "leak", "server_rst"));
}

TEST_F(WatcherTest, DecoyBytesThatTheRelayOverwritesAreARewrite) {
  carry_down(down(6, "decoy"));
  relay_sends(down(6, "relay"));
  EXPECT_THAT(events(), UnorderedElementsAre("taken_over", "rewrite"));
}

TEST_F(WatcherTest, ARewriteIsFoundAcrossOtherSegmentBoundaries) {
  relay_sends(down(6, "ab"));
  relay_sends(down(10, "ef"));
  relay_sends(down(7, "bcdefg"));
  relay_sends(down(9, "X"));
  EXPECT_THAT(events(), UnorderedElementsAre("taken_over", "rewrite"));
  EXPECT_THAT(reports_[0]["events"]["rewrite"].get<std::vector<Time>>(), ElementsAre(now_));
}

TEST_F(WatcherTest, AGapAtTheHandoff) {
  relay_sends(down(7, "relay"));
  EXPECT_THAT(events(), UnorderedElementsAre("taken_over", "gap"));
}

TEST_F(WatcherTest, AnIpIdThatJumps) {
  for (const uint16_t id : {7, 8, 10}) {
    Packet packet = down(6, "");
    packet.ip_id = id;
    carry_down(packet);
  }
  EXPECT_THAT(events(), ElementsAre("ip_id_skip"));
  EXPECT_EQ(reports_[0]["events"]["ip_id_skip"].size(), 1U);
}

struct SwappedPackets : WatcherTest {
  void hear_unmarked(bool left_decoy, std::string_view payload = "x") {
    for (const uint16_t id : {7, 9, 8}) {
      now_ += kSecond / 500;
      Packet packet = down(6 + ((id - 7) * payload.size()), payload);
      packet.ip_id = id;
      if (left_decoy) {
        watcher_.handle(Place::kLeavingDecoy, packet);
      }
      watcher_.handle(Place::kReachingCensor, packet);
    }
  }
};

TEST_F(SwappedPackets, AreNoFaultIfTheyAreTheDecoysAfterADetour) {
  hear_unmarked(true);
  EXPECT_THAT(events(), IsEmpty());
}

TEST_F(SwappedPackets, NorIfTheyAreItsBareAcksBehindSuchData) {
  Packet data = down(1, "hello");
  data.ip_id = 6;
  watcher_.handle(Place::kLeavingDecoy, data);
  watcher_.handle(Place::kReachingCensor, data);
  hear_unmarked(true, "");
  EXPECT_THAT(events(), IsEmpty());
}

TEST_F(SwappedPackets, AreOneIfTheyAreARelays) {
  hear_unmarked(false);
  EXPECT_THAT(events(), testing::Contains("header_break"));
}

TEST_F(SwappedPackets, SoTheyAreIfTheyAreARelaysBareAcksThatEqualTheDecoys) {
  hear_unmarked(true, "");
  EXPECT_THAT(events(), testing::Contains("header_break"));
}

TEST_F(WatcherTest, AnIpIdThatWasOnlyOvertakenIsNotSkipped) {
  for (const uint16_t id : {7, 10, 8, 9, 13, 11}) {
    Packet packet = down(6, "");
    packet.ip_id = id;
    relay_sends(packet);
  }
  events();
  EXPECT_EQ(reports_[0]["events"]["ip_id_skip"], nlohmann::json::array({now_ - 1}));
}

TEST_F(WatcherTest, ARelaysPacketMayBeOvertakenButOnlyBriefly) {
  for (const uint16_t id : {7, 10, 8, 11, 9}) {
    now_ += id == 9 ? kSecond / 100 : 0;
    Packet packet = down(6, "");
    packet.ip_id = id;
    relay_sends(packet);
  }
  events();
  EXPECT_EQ(reports_[0]["events"]["header_break"], nlohmann::json::array({now_}));
}

TEST_F(WatcherTest, AnIpIdThatGoesBackIsNoLoss) {
  for (const uint16_t id : {7, 8, 8}) {
    Packet packet = down(6, "");
    packet.ip_id = id;
    carry_down(packet);
  }
  EXPECT_THAT(events(), UnorderedElementsAre("header_break", "break_in_ip_id"));
}

TEST_F(WatcherTest, AChangedPacketIsBothMissingAndForged) {
  watcher_.handle(Place::kLeavingCensor, up(1, "GET"));
  watcher_.handle(Place::kReachingDecoy, up(1, "PUT"));
  EXPECT_THAT(events(), UnorderedElementsAre("missing_up", "forged_to_decoy"));
}

TEST_F(WatcherTest, TheLastOfManyLossesIsReported) {
  for (int i = 0; i < 40; ++i) {
    now_ += kSecond;
    watcher_.handle(Place::kLeavingDecoy, down(6, "lost"));
  }
  events();
  EXPECT_EQ(reports_[0]["events"]["missing_down"].back(), now_);
}

TEST_F(WatcherTest, AClientThatRepeatsItselfTimedOut) {
  carry_up(up(1, "GET"));
  carry_up(up(1, "GET"));
  EXPECT_THAT(events(), ElementsAre("client_timeout", "heard_before_timeout"));
}

TEST_F(WatcherTest, TellsARepeatedSynFromARepeatedHello) {
  const Packet syn = up(0, "", kSyn);
  carry_up(syn);
  carry_up(up(1, "hello"));
  carry_up(up(1, "hello"));
  events();
  EXPECT_EQ(reports_[0]["last_syn_ns"], syn.time);
}

TEST_F(WatcherTest, AFlowWhoseFirstSynCameBeforeTheWatchIsNotJudged) {
  ++client_.port;
  const Packet syn_ack = down(0, "", kSyn | kAck);
  watcher_.handle(Place::kLeavingDecoy, syn_ack);
  carry_up(up(0, "", kSyn));
  watcher_.handle(Place::kReachingCensor, syn_ack);
  EXPECT_THAT(events(), IsEmpty());
  EXPECT_EQ(reports_.size(), 1U);
}

TEST_F(WatcherTest, ASynAckIsNeverTooSoon) {
  events();
  EXPECT_EQ(reports_[0]["quickest_ack_ns"], Answers::kLatest);
}

TEST_F(WatcherTest, ARealDecoysFirstPacketMayBeOvertakenToo) {
  ++client_.port;
  carry_up(up(0, "", kSyn));
  for (const uint16_t id : {0, 8, 7, 9}) {
    Packet packet = id == 0 ? down(0, "", kSyn | kAck) : down(1, "");
    packet.ip_id = id;
    carry_down(packet);
  }
  events();
  ASSERT_EQ(reports_.size(), 2U);
  EXPECT_TRUE(reports_[0]["events"].empty() && reports_[1]["events"].empty());
}

TEST_F(WatcherTest, ReusedPortsAreANewFlow) {
  carry_up(up(5000, "", kSyn));
  EXPECT_THAT(events(), IsEmpty());
  EXPECT_EQ(reports_.size(), 2U);
}

TEST_F(WatcherTest, AnAnswerFromTheOldConnectionIsNoTakeoverOfTheNew) {
  watcher_.handle(Place::kLeavingCensor, up(5000, "", kSyn));
  relay_sends(down(6, ""));
  carry_up(up(5000, "", kSyn));
  carry_down(down(9000, "", kSyn | kAck));
  EXPECT_THAT(events(), IsEmpty());
  EXPECT_TRUE(reports_.at(1)["events"].contains("old_connection"));
  EXPECT_TRUE(reports_.at(2)["events"].empty());
}

TEST_F(WatcherTest, TheClientsOwnResetMayArriveAfterItHasStartedOver) {
  carry_up(up(5000, "", kSyn));
  carry_down(down(6, ""));
  const Packet reset = up(1, "", kRst);
  watcher_.handle(Place::kLeavingCensor, reset);
  carry_up(up(5000, "", kSyn));
  watcher_.handle(Place::kReachingDecoy, reset);
  const Packet forged = up(5001, "", kRst);
  watcher_.handle(Place::kReachingDecoy, forged);
  events();
  EXPECT_EQ(reports_.at(2)["events"].at("decoy_reset"), nlohmann::json::array({forged.time}));
}

TEST_F(WatcherTest, AnAnswerFromTheDecoysOldSocketIsToldFromARelays) {
  watcher_.handle(Place::kLeavingCensor, up(5000, "", kSyn));
  carry_down(down(6, ""));
  events();
  EXPECT_TRUE(reports_.at(1)["events"].contains("old_connection_at_decoy"));
}

TEST_F(WatcherTest, AResetThatItsLinkLostDoesNotCloseTheFlow) {
  const Time heard = now_;
  watcher_.handle(Place::kLeavingClient, up(1, "", kRst));
  EXPECT_THAT(events(), ElementsAre("rst_left_client"));
  EXPECT_EQ(reports_[0]["end_ns"], heard);
}

TEST_F(WatcherTest, AClientThatClosesAfterALongSilenceGaveUp) {
  now_ += 30 * kSecond;
  carry_up(up(1, "", kRst));
  EXPECT_THAT(events(), UnorderedElementsAre("client_gave_up", "client_rst", "stalled"));
}

TEST_F(WatcherTest, AResetBehindTheClientsAcknowledgementIsStale) {
  Packet acknowledgement = up(1, "");
  acknowledgement.ack = kServerBase + 6;
  carry_up(acknowledgement);
  relay_sends(down(6, "", kRst | kAck));
  relay_sends(down(5, "", kRst | kAck));
  EXPECT_THAT(events(), UnorderedElementsAre("taken_over", "server_rst", "stale_rst"));
  EXPECT_EQ(reports_[0]["events"]["stale_rst"], nlohmann::json::array({now_}));
}

TEST_F(WatcherTest, EachSegmentDrawsOneBareResetAtItsOwnNumber) {
  carry_up(up(1, "GET"));
  now_ += 999;
  carry_down(bare_reset(2));
  const Time misplaced = now_;
  carry_down(bare_reset(1));
  carry_down(bare_reset(1));
  EXPECT_THAT(events(), UnorderedElementsAre("server_rst", "bare_rst", "unprompted_rst"));
  EXPECT_EQ(reports_[0]["events"]["unprompted_rst"], nlohmann::json::array({misplaced, now_}));
  EXPECT_EQ(reports_[0]["quickest_reset_ns"], 1001);
}

TEST_F(WatcherTest, ABareResetHasTheHeadersOfAHostWithNoSocket) {
  std::vector resets(4, bare_reset(1));
  resets[0].ttl = 63;
  resets[1].ip_id = 9;
  resets[2].timestamp = 9;
  resets[3].window = 9;
  for (const Packet& reset : resets) {
    carry_up(up(1, ""));
    carry_down(reset);
  }
  EXPECT_THAT(events(), UnorderedElementsAre("server_rst", "bare_rst", "odd_rst"));
  EXPECT_EQ(reports_[0]["events"]["odd_rst"].size(), resets.size());
}

TEST_F(WatcherTest, NoSocketSpeaksAfterAReset) {
  carry_down(down(6, "", kRst | kAck));
  now_ += kSecond;
  carry_down(down(6, "more"));
  EXPECT_THAT(events(), UnorderedElementsAre("server_rst", "spoke_after_reset"));
}

TEST_F(WatcherTest, NoByteIsAcknowledgedBeforeItWasSent) {
  Packet early = down(6, "");
  early.ack = 2;
  carry_down(early);
  EXPECT_THAT(events(), ElementsAre("ack_of_unsent"));
}

TEST_F(WatcherTest, AFlowThatStallsAndThenClosesHasStalled) {
  now_ += 60 * kSecond;
  carry_down(down(6, "", kFin | kAck));
  EXPECT_THAT(events(), UnorderedElementsAre("stalled", "server_fin"));
}

TEST_F(WatcherTest, EachLongSilenceIsListedWithItsPlaceAndWhetherAByteWasOwed) {
  Packet finished = up(1, "F");
  finished.ack = kServerBase + 6;
  carry_up(finished);
  for (const uint32_t offset : {6, 10, 14}) {
    Packet push = down(offset, "push");
    push.ack = 2;
    carry_down(push);
    Packet acknowledgement = up(2, "");
    acknowledgement.ack = kServerBase + 10;
    carry_up(acknowledgement);
    now_ += 30 * kSecond;
  }
  events();
  const nlohmann::json& silences = reports_[0]["silences"];
  ASSERT_EQ(silences.size(), 2U);
  EXPECT_NEAR(silences[0][1].get<double>() - silences[0][0].get<double>(), 30.0 * kSecond, 1000);
  EXPECT_EQ(std::pair(silences[0][2], silences[0][3]),
            std::pair(nlohmann::json(4), nlohmann::json(true)));
  EXPECT_EQ(std::pair(silences[1][2], silences[1][3]),
            std::pair(nlohmann::json(8), nlohmann::json(false)));
}

class SilenceTest : public WatcherTest, public testing::WithParamInterface<int> {};

TEST_P(SilenceTest, IsSettledOnlyIfTheClientsByteIsAnsweredSoon) {
  Packet byte = up(1, "");
  byte.ack = kServerBase + 6;
  carry_up(byte);
  now_ += 24 * kSecond;
  carry_up(up(1, "x"));
  now_ += GetParam() * kSecond;
  carry_down(down(6, ""));
  events();
  EXPECT_EQ(reports_[0]["silences"][0][3], GetParam() == 2);
}

INSTANTIATE_TEST_SUITE_P(Seconds, SilenceTest, testing::Values(2, 30));

TEST_F(WatcherTest, TriesThatDrawNothingForLongAreListed) {
  for (const uint32_t offset : {1, 2, 3}) {
    now_ += 8 * kSecond;
    carry_up(up(offset, "x"));
  }
  carry_down(bare_reset(1));
  events();
  EXPECT_EQ(reports_[0]["events"]["unanswered"].size(), 2U);
}

TEST_F(WatcherTest, TheTrailHasThePacketsOfNoteAndTheLast) {
  relay_sends(down(6, "relay"));
  const std::string takeover = std::to_string(now_) + " relay . 2 1 5";
  for (size_t i = 0; i < 2 * Trail::kLast; ++i) {
    carry_up(up(1, ""));
  }
  events();
  const auto trail = reports_[0]["trail"].get<std::vector<std::string>>();
  ASSERT_EQ(trail.size(), 3 + Trail::kLast);
  EXPECT_THAT(trail[1], testing::EndsWith(" decoy S. 4294967292 1 0"));
  EXPECT_EQ(trail[2], takeover);
  EXPECT_EQ(trail.back(), std::to_string(now_) + " client . 1 4294967293 0");
}

TEST(ParseIp, ReadsAWholePacketAndRefusesEveryPrefix) {
  using namespace std::string_view_literals;
  const std::string_view bytes =
      "\x45\0\0\x36\0\x07\x40\0\x40\x06\0\0\xc6\x12\0\x01\xc6\x13\0\x02"
      "\x9c\x40\x01\xbb\0\0\0\x05\0\0\0\x09\x80\x18\0\0\0\0\0\0"
      "\x01\x01\x08\x0a\0\0\0\x2a\0\0\0\0hi"sv;
  const Packet packet = parse_ip(0, bytes).value();
  EXPECT_EQ(packet.destination.address_text(), "198.19.0.2");
  EXPECT_EQ(packet.ip_id, 7);
  EXPECT_EQ(packet.timestamp, 42U);
  EXPECT_EQ(packet.payload, "hi");
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(parse_ip(0, bytes.substr(0, size)));
  }
}

}  // namespace
}  // namespace checker
