// Once a gate is wiped, the other taps take the first relay's word that its grant was never used.
// So the gate must never be the only one to know better (rule C).

#include <gmock/gmock.h>

#include "relay/conversation.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;
using backplane::Status;
using testing::IsEmpty;
using testing::Not;

constexpr uint16_t kGate = Conversation::kGate;

struct SecondTap : testing::Test {
  SecondTap() {
    talk.offer_in_time();
    will = rig.take<backplane::Claim>().at(0).will;
  }

  // Of the taps, only the gate answers the winner's notice.
  void inherit(const backplane::Restore& entry) {
    const Bytes last = talk.decoy_packet({});
    heir.wait(rig.now - heir.now);
    heir.send(kGate, backplane::Orphan{entry});
    heir.send(kGate, backplane::ClaimReply{.flow = talk.flow,
                                           .epoch = 2,
                                           .next_seq = tcp::parse_segment(last)->end().value,
                                           .last = talk.passed(last),
                                           .will = will});
    answer_notice(heir, kGate, 2);
  }

  void answer_notice(Rig& to, uint16_t tap, uint16_t epoch) const {
    to.send(tap, backplane::OwnReply{{.flow = talk.flow, .epoch = epoch}});
  }

  bool has_used_the_grant() {
    return heir.stats()[Outcome::kSucceeded] != 0 || !heir.take(Kind::kRelease).empty();
  }

  void depose() {
    rig.send(kGate, backplane::OwnReply{{.flow = talk.flow, .status = Status::kTaken, .epoch = 2}});
    rig.wait(1ms);
    ASSERT_EQ(rig.stats().entries, 0);
  }

  bool disowns_a_stray() {
    rig.send(3, Kind::kStray, talk.decoy_packet(Bytes(10)));
    return !rig.take(Kind::kDisowned).empty();
  }

  Rig rig;
  Rig heir;
  Conversation talk{rig};
  backplane::Will will;
};

TEST_F(SecondTap, ASuccessorSpeaksOnAnUnusedGrantOnlyOnceOneHasAnswered) {
  heir.silent = {1, 3};
  inherit({.flow = talk.flow, .epoch = 1, .is_unused = 1});
  heir.wait(3s);
  EXPECT_FALSE(has_used_the_grant());
  heir.silent = {1};
  heir.wait(100ms);
  answer_notice(heir, 3, 2);
  EXPECT_EQ(heir.stats()[Outcome::kSucceeded], 1);
}

TEST_F(SecondTap, NorDoesALateOneReleaseItSooner) {
  inherit({.flow = talk.flow, .epoch = 1, .closed = 1, .is_unused = 1});
  heir.wait(3s);
  EXPECT_FALSE(has_used_the_grant());
  answer_notice(heir, 3, 2);
  heir.wait(200ms);
  EXPECT_THAT(heir.take(Kind::kRelease), Not(IsEmpty()));
}

TEST_F(SecondTap, NotEvenWhenItsGateIsAwayOrItGivesUp) {
  inherit({.flow = talk.flow, .epoch = 1, .is_unused = 1});
  heir.silent = {1, kGate, 3};
  heir.wait(backplane::kOwnLease + 1s);
  EXPECT_FALSE(has_used_the_grant());
  EXPECT_EQ(heir.stats().entries, 0);
}

TEST_F(SecondTap, NoneIsWaitedForIfTheGrantWasUsed) {
  heir.silent = {1, 3};
  inherit({.flow = talk.flow, .epoch = 1});
  heir.wait(200ms);
  EXPECT_EQ(heir.stats()[Outcome::kSucceeded], 1);
}

TEST_F(SecondTap, NorIfTheGateIsItsClientsOnlyTap) {
  config::Fleet fleet = small_fleet();
  std::erase_if(fleet.taps, [](const config::Tap& tap) { return tap.id != kGate; });
  heir.reload(fleet);
  inherit({.flow = talk.flow, .epoch = 1, .is_unused = 1});
  EXPECT_EQ(heir.stats()[Outcome::kSucceeded], 1);
}

TEST_F(SecondTap, ADeposedOwnerDisownsNoFlowThatOnlyItsGateKnewItHadWon) {
  talk.answer_claim(Status::kOk);
  answer_notice(rig, kGate, 1);
  depose();
  EXPECT_FALSE(disowns_a_stray());
  rig.send(kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 2}});
  rig.wipe(kGate);
  rig.wait(100ms);
  EXPECT_FALSE(disowns_a_stray()) << "nor when it forgets a later claim";
  rig.wait(backplane::kLongLinger);
  EXPECT_TRUE(disowns_a_stray());
}

TEST_F(SecondTap, ItDisownsOneThatAnotherTapKnewOf) {
  talk.answer_claim(Status::kOk);
  answer_notice(rig, 1, 1);
  depose();
  EXPECT_TRUE(disowns_a_stray());
}

}  // namespace
}  // namespace refract::relay
