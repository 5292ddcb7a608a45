// A gate that is cut off, or has lost its link, may come back. Its flows wait for it for as long as
// their clients ask for nothing, since a dead flow could not tell them of its end.

#include <gmock/gmock.h>

#include "known_bug.hpp"
#include "relay/conversation.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;
using testing::IsEmpty;

struct Handed : testing::Test {
  Handed() {
    talk.offer_in_time();
    talk.answer_claim(backplane::Status::kOk);
    talk.acknowledge(Kind::kOwnReply, 1);
    rig.wait(20ms);
  }

  // The first sequence number of each packet that the gate has been asked to pass.
  std::vector<tcp::Seq> passed() {
    std::vector<tcp::Seq> numbers;
    for (const Rig::Sent& sent : rig.take(Kind::kEmit)) {
      if (sent.header.number == backplane::emit_number(talk.flow, 1)) {
        numbers.push_back(tcp::parse_segment(sent.body).value().seq);
      }
    }
    return numbers;
  }

  Rig rig;
  Conversation talk{rig};
};

struct AbsentGate : Handed, testing::WithParamInterface<std::set<uint16_t> Rig::*> {
  std::set<uint16_t>& absent = rig.*GetParam();
};

INSTANTIATE_TEST_SUITE_P(, AbsentGate, testing::Values(&Rig::silent, &Rig::unplugged),
                         [](const auto& way) { return way.index == 0 ? "CutOff" : "Unplugged"; });

TEST_P(AbsentGate, AFlowWhoseClientOnlyWaitsGoesOnSoonAfterItsReturn) {
  absent = {Conversation::kGate};
  // It crossed the last packet that passed.
  rig.wait(50ms);
  talk.from_client({}, tcp::kAck, Kind::kDiverted, backplane::kInDoubt);
  rig.wait(17s);
  rig.take(Kind::kEmit);
  absent = {};
  rig.wait(2500ms);
  EXPECT_THAT(rig.take<backplane::Release>(), IsEmpty());
  EXPECT_THAT(passed(), testing::Not(IsEmpty()));
  rig.wait(3s);
  EXPECT_THAT(passed(), testing::Not(IsEmpty())) << "that try may be lost too";
}

TEST_P(AbsentGate, AFlowIsReleasedAndResetAsSoonAsItsClientTriesAgain) {
  absent = {Conversation::kGate};
  rig.wait(5s);
  ASSERT_THAT(rig.take<backplane::Release>(), IsEmpty());
  talk.from_client({}, tcp::kAck, Kind::kDiverted, backplane::kInDoubt);
  EXPECT_EQ(rig.take<backplane::Release>().at(0).epoch, 1);
  rig.wait(Conversation::kDecoyTrip / 2);
  EXPECT_THAT(rig.take(Kind::kReset), IsEmpty());
  rig.wait(Conversation::kDecoyTrip);
  EXPECT_EQ(rig.take(Kind::kReset).at(0).header.to.node, Conversation::kUpTap);
}

TEST_P(AbsentGate, AFlowGivesWayToANewConnectionOnItsPorts) {
  absent = {Conversation::kGate};
  rig.wait(5s);
  talk.from_client({}, tcp::kSyn, Kind::kDiverted, backplane::kOfAnotherConnection);
  rig.wait(100ms);
  EXPECT_EQ(rig.take<backplane::Release>().at(0).epoch, 1);
  EXPECT_THAT(rig.take(Kind::kReset), IsEmpty());
}

TEST_P(AbsentGate, AFlowThatHasClosedMeanwhileLeavesItsAnswersToTheClientsTap) {
  absent = {Conversation::kGate};
  rig.wait(5s);
  talk.from_client({}, tcp::kRst, Kind::kDiverted);
  rig.wait(200ms);
  talk.from_client({}, tcp::kAck, Kind::kStraggler);
  rig.wait(100ms);
  EXPECT_EQ(rig.take(Kind::kReset).size(), 1);
}

TEST_F(Handed, FirstBytesThatLeftJustBeforeALostLinkWasSeenLeaveNoGap) {
  const tcp::Seq first = passed().at(0);
  rig.unplugged = {Conversation::kGate};
  rig.wait(30ms);
  rig.take(Kind::kEmit);
  rig.unplugged = {};
  // It draws an acknowledgement, which lies beyond those bytes.
  talk.from_client({}, tcp::kSyn, Kind::kDiverted);
  rig.wait(2s);
  EXPECT_EQ(passed().at(0), first);
}

TEST_F(Handed, NorDoThoseThatLeftJustBeforeTheGateFellSilent) {
  const tcp::Seq first = passed().at(0);
  rig.silent = {Conversation::kGate};
  rig.wait(5s);
  rig.silent = {};
  rig.wait(30ms);
  rig.take(Kind::kEmit);
  talk.from_client({}, tcp::kSyn, Kind::kDiverted);
  rig.wait(3s);
  EXPECT_EQ(passed().at(0), first);
}

TEST_F(Handed, FirstBytesThatArrivedBeforeALinkWasLostHoldNothingBack) {
  talk.hear(rig);
  rig.unplugged = {Conversation::kGate};
  rig.wait(30ms);
  rig.unplugged = {};
  talk.from_client({}, tcp::kAck, Kind::kDiverted);
  talk.from_client({}, tcp::kSyn, Kind::kDiverted);
  rig.wait(30ms);
  EXPECT_THAT(passed(), testing::Not(IsEmpty()));
}

// A decoy would send a challenge ACK.
TEST_F(Handed, AForgedSynIsAnsweredWhenTheLinkThatLostTheFirstBytesIsBack) {
  rig.unplugged = {Conversation::kGate};
  rig.wait(1500ms);
  rig.unplugged = {};
  rig.wait(100ms);
  rig.take(Kind::kEmit);
  talk.from_client({}, tcp::kSyn, Kind::kDiverted);
  rig.wait(10 * Conversation::kDecoyTrip);
  ASSERT_THAT(rig.take<backplane::Release>(), IsEmpty());
  KNOWN_BUG(245, { EXPECT_THAT(passed(), testing::Not(IsEmpty())); });
}

// The first bytes and their repeats have gone into a dead link, which is now back.
struct LostStart : Handed, testing::WithParamInterface<Duration> {
  LostStart() {
    rig.unplugged = {Conversation::kGate};
    rig.wait(GetParam());
    rig.unplugged = {};
    rig.wait(30ms);
    rig.take(Kind::kEmit);
  }

  tcp::Seq first = passed().at(0);
};

INSTANTIATE_TEST_SUITE_P(, LostStart, testing::Values(1500ms, 10s));

TEST_P(LostStart, AClientThatTriesAgainIsAnsweredWithThoseBytesAtTheDecoysTime) {
  const Bytes again = talk.client_packet(tcp::kAck, Bytes(1));
  for (int copies = 0; copies < 3; ++copies) {
    rig.send(Conversation::kUpTap, Kind::kDiverted, again);
    rig.wait(1ms);
  }
  rig.wait(Conversation::kDecoyTrip / 2);
  EXPECT_THAT(passed(), IsEmpty());
  rig.wait(Conversation::kDecoyTrip / 4);
  const auto answers = passed();
  EXPECT_EQ(answers.at(0), first);
  rig.wait(Conversation::kDecoyTrip);
  EXPECT_THAT(passed(), testing::Not(testing::Contains(first)));
}

TEST_P(LostStart, AForgedSynDrawsNoRetransmission) {
  talk.from_client({}, tcp::kSyn, Kind::kDiverted);
  rig.wait(2 * Conversation::kDecoyTrip);
  EXPECT_THAT(passed(), IsEmpty());
}

// The gate's pongs go on as before, nothing that it passes arrives, and the routes have moved.
TEST_F(Handed, AClientIsResetByItsNewTapWhenItsGatesLinkFailsUnseen) {
  for (const Duration backoff : {350ms, 700ms, 1400ms, 2800ms, 5600ms, 11200ms}) {
    rig.wait(backoff);
    talk.from_client({}, tcp::kAck, Kind::kDiverted, backplane::kInDoubt);
  }
  rig.wait(1s);
  ASSERT_THAT(passed(), testing::Not(IsEmpty()));
  KNOWN_BUG(191, { EXPECT_THAT(rig.take(Kind::kReset), testing::Not(IsEmpty())); });
}

}  // namespace
}  // namespace refract::relay
