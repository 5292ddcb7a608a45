// When a relay asks for the decoy's early answer, and what it does with it.

#include <gmock/gmock.h>

#include "relay/handoff_fixture.hpp"

namespace refract::relay {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct DetourTest : HandoffTest {
  void make_watches_late() {
    for (const uint32_t number : {10, 20}) {
      Conversation other(rig, number);
      other.hello();
      rig.wait(2 * Conversation::kDecoyTrip);
      for (const uint16_t tap : {1, 2, 3}) {
        other.answer_watch(tap, tap == Conversation::kGate);
      }
    }
  }

  std::vector<uint16_t> requests() {
    std::vector<uint16_t> bytes;
    for (const backplane::Watch& watch : rig.take<backplane::Watch>()) {
      if (watch.detour_from != 0) {
        bytes.push_back(watch.detour_from);
      }
    }
    return bytes;
  }

  Bytes send_round(uint32_t number) {
    const Bytes packet = talk.decoy_packet(ticket());
    rig.send(Conversation::kGate, Kind::kDetour, packet, number);
    return packet;
  }

  std::vector<std::pair<uint32_t, Bytes>> sent_back() {
    std::vector<std::pair<uint32_t, Bytes>> packets;
    for (const Rig::Sent& sent : rig.take(Kind::kDetour)) {
      EXPECT_EQ(sent.header.to.node, Conversation::kGate);
      packets.emplace_back(sent.header.number, sent.body);
    }
    return packets;
  }
};

TEST_F(DetourTest, ACalmStationAsksForNone) {
  talk.offer_in_time();
  EXPECT_THAT(requests(), IsEmpty());
}

TEST_F(DetourTest, OneIsAskedForOnceTheDecoyHasAcceptedTheHello) {
  make_watches_late();
  watch_from({1, 2, 3});
  EXPECT_THAT(requests(), IsEmpty());
  talk.flight();
  const auto asked = requests();
  ASSERT_EQ(asked.size(), 1);
  const auto sent = [&] {
    return tcp::parse_segment(talk.client_packet(tcp::kAck))->seq -
           tcp::Seq{talk.flow.client_isn + 1};
  };
  talk.finished();
  EXPECT_LT(sent(), asked[0]) << "the tickets must pass while the client has yet to ask";
  talk.from_client(talk.request());
  EXPECT_GE(sent(), asked[0]);
  EXPECT_THAT(requests(), IsEmpty());
}

TEST_F(DetourTest, ItMovesBehindBytesThatHoldNoOffer) {
  make_watches_late();
  watch_from({1, 2, 3});
  talk.handshake();
  const uint16_t first = requests().at(0);
  talk.from_client(Writer().u8(23).u16(tls::kTls12).prefixed(2, Bytes(300)).take());
  EXPECT_THAT(requests(), ElementsAre(testing::Gt(first + 300)));
}

TEST(Detours, AreNotForADecoyThatIsNearerThanTheShard) {
  Detours detours;
  for (int flow = 0; flow < 100; ++flow) {
    detours.add(9ms, 5ms, 8ms);
  }
  EXPECT_FALSE(detours.are_wanted(20ms, 8ms)) << "those watches were as quick as any can be";
  for (int flow = 0; flow < 100; ++flow) {
    detours.add(40ms, 20ms, 8ms);
  }
  EXPECT_TRUE(detours.are_wanted(20ms, 8ms));
  EXPECT_FALSE(detours.are_wanted(5ms, 8ms));
  for (int flow = 0; flow < 1000; ++flow) {
    detours.add(9ms, 20ms, 8ms);
  }
  EXPECT_FALSE(detours.are_wanted(20ms, 8ms));
}

TEST_F(DetourTest, AnAnswerIsKeptWhileTheClaimIsOpen) {
  talk.offer_in_time();
  send_round(1);
  rig.wait(2 * backplane::kDetourPatience);
  talk.answer_claim(Status::kOk);
  send_round(2);
  EXPECT_EQ(rig.stats()[Outcome::kWon], 1);
  EXPECT_THAT(sent_back(), IsEmpty());
}

TEST_F(DetourTest, ARefusedFlowGetsItsAnswerInOrder) {
  talk.offer_in_time();
  const Bytes first = send_round(1);
  const Bytes second = send_round(2);
  EXPECT_THAT(sent_back(), IsEmpty());
  rig.send(Conversation::kGate,
           backplane::ClaimReply{.flow = talk.flow, .status = Status::kUnknown});
  talk.acknowledge(Kind::kReleaseReply, 0);
  rig.wait(1ms);
  ASSERT_EQ(rig.stats().entries, 0);
  const Bytes third = send_round(3);
  EXPECT_THAT(sent_back(),
              ElementsAre(std::pair(1U, first), std::pair(2U, second), std::pair(3U, third)));
}

TEST_F(DetourTest, WithNoOfferAPacketGoesBackAtOnce) {
  watch_from({1, 2, 3});
  talk.handshake();
  const Bytes packet = send_round(1);
  EXPECT_THAT(sent_back(), ElementsAre(std::pair(1U, packet)));
}

TEST_F(DetourTest, AFlowThatCannotBeClaimedGetsItsAnswerBeforeTheDetourEnds) {
  watch_from({1, 2, 3});
  talk.handshake();
  talk.from_decoy(Bytes{23, 3});  // the start of a record
  talk.from_client(talk.request());
  send_round(1);
  rig.wait(backplane::kDetourPatience - 1ms);
  EXPECT_THAT(sent_back(), IsEmpty());
  rig.wait(2ms);
  EXPECT_EQ(sent_back().size(), 1);
  expect_plain(Outcome::kDecoyAnswered);
}

}  // namespace
}  // namespace refract::relay
