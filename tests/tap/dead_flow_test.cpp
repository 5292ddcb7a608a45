// Whether a segment draws a reset depends on the flow, and not on the tap that it crosses (rule A).

#include "known_bug.hpp"
#include "tap/fleet_fixture.hpp"

namespace refract::tap::test {
namespace {

class DeadFlow : public Fleet {
 protected:
  DeadFlow() { hand_off(); }

  bool is_answered_at(uint16_t tap) {
    pass(tap, Side::kClient, flow.up(600, Bytes(10)));
    return !received(Kind::kStraggler).empty();
  }
};

TEST_F(DeadFlow, TheFirstSegmentThatATapSeesIsAnswered) {
  silent = {kFirstRelay, 2};
  run(kOrphanLife - 500ms);
  EXPECT_FALSE(is_answered_at(1));
  run(2s);
  EXPECT_TRUE(is_answered_at(3));
}

// With no gate there can be no successor, and the client's next try may be many seconds off.
TEST_F(DeadFlow, ATryIsAnsweredSoonAfterTheOwnerHasFollowedItsGate) {
  silent = {2};
  run(7s);
  silent = {kFirstRelay, 2};
  run(3s);
  KNOWN_BUG(1763, { EXPECT_TRUE(is_answered_at(3)); });
}

TEST_F(DeadFlow, AWipedTapLearnsSinceWhenTheOwnerHasBeenGone) {
  relays[kFirstRelay] = std::make_unique<MockRelay>(kFirstRelay, fleet.taps, MockRelay::kBoot + 1);
  run(kOrphanLife + 1s);
  wipe(3);
  run(2 * kRollCall);
  EXPECT_TRUE(is_answered_at(3));
}

TEST_F(DeadFlow, AWipedTapLearnsWhereTheClientsFinLay) {
  const uint32_t end = flow.id.client_isn + 3000;
  tell(kFirstRelay, {1, 2, 3}, Release{.flow = flow.id, .epoch = 1, .client_end = end});
  wipe(3);
  run(2 * kRollCall);
  EXPECT_TRUE(is_answered_at(3));
  flow.id.client_isn = end + 65'537;
  EXPECT_FALSE(is_answered_at(3));
}

TEST_F(DeadFlow, AnOwnerWhoseBootATapNeverKnewHasNotRestarted) {
  copy(1, 3, Restore{.flow = flow.id, .owner = {kFirstRelay}, .epoch = 1, .gate = 2});
  run(2 * kOrphanLife);
  EXPECT_FALSE(is_answered_at(3));
}

TEST_F(DeadFlow, ATapThatNoRelayHearsMayHaveMissedASuccessor) {
  mute = 1;
  silent = {kFirstRelay};
  run(2 * kOrphanLife);
  is_answered_at(1);
  mute = 0;
  tell(kFirstRelay + 1, {1}, Own{.flow = flow.id, .epoch = 2, .gate = 2});
  EXPECT_EQ(received(Kind::kOwnReply).back().as<OwnReply>().status, Status::kOk);
}

TEST_F(DeadFlow, ATapsOwnAbsenceIsNotTheOwners) {
  silent = {1};
  run(kOrphanLife + 1s);
  silent = {kFirstRelay};
  run(2s);
  EXPECT_FALSE(is_answered_at(1));
}

TEST_F(DeadFlow, ATapThatWasAwayLearnsSinceWhenTheOwnerHasBeenGone) {
  run(2 * kOldestSyn);
  silent = {1, kFirstRelay};
  run(kOrphanLife + 2s);
  silent = {kFirstRelay};
  run(2 * kRollCall);
  EXPECT_FALSE(is_answered_at(1)) << "a successor may be stalled";
  run(500ms);
  EXPECT_TRUE(is_answered_at(1));
}

TEST_F(DeadFlow, AGateThatWasAwayLearnsWhetherASuccessorIsStillInTime) {
  std::set<std::pair<Duration, bool>> closed_offers;
  for (const Duration orphaned : {500ms, 3000ms}) {
    silent = {};
    ++flow.id.key.client.port;
    run(2s);
    hand_off();
    silent = {2};
    run(3s - orphaned);
    silent = {2, kFirstRelay};
    run(orphaned + 1s);
    silent = {kFirstRelay};
    run(1200ms);
    for (const auto& offer : received(Kind::kOrphan)) {
      if (offer.as<Orphan>().flow == flow.id) {
        closed_offers.insert({orphaned, offer.as<Orphan>().closed != 0});
      }
    }
  }
  EXPECT_THAT(closed_offers, testing::ElementsAre(std::pair(500ms, false), std::pair(3s, true)));
}

// Tap 1 does not hear the owner, and the gate is cut off when the answering relay would tell it.
struct MissedReset : DeadFlow {
  bool passes_the_owner_after(Duration cut, Duration back_for) {
    arrives = [](uint16_t from, const Endpoint& to, const Bytes&) {
      return from != kFirstRelay || to.address.bytes[15] != 1;
    };
    run(kOrphanLife + 1s);
    silent = {2};
    EXPECT_TRUE(is_answered_at(1));
    run(cut);
    silent = {};
    run(back_for);
    to_client = 0;
    Port& port = relays[kFirstRelay]->port;
    port.send(*port.find(2), Kind::kEmit, emit_number(flow.id, 1), flow.down(0, 100), now);
    deliver();
    return to_client != 0;
  }
};

TEST_F(MissedReset, IsToldToAGateThatComesBackHoweverOldTheFlow) {
  run(kClaimWindow);
  EXPECT_FALSE(passes_the_owner_after(2s, 1s));
}

TEST_F(MissedReset, StopsTheOwnerThoughNoTapNoticedTheCut) {
  const bool passes = passes_the_owner_after(0s, 1s);
  KNOWN_BUG(260, { EXPECT_FALSE(passes); });
}

// The old owner reaches only tap 1, and its successor only the gate and tap 3.
TEST_F(MissedReset, StopsASuccessorAcrossASplitBackplane) {
  arrives = [](uint16_t from, const Endpoint& to, const Bytes&) {
    const auto is_apart = [](uint16_t node) { return node == 1 || node == kFirstRelay; };
    return is_apart(from) == is_apart(to.address.bytes[15]);
  };
  run(1500ms);
  constexpr uint16_t kHeir = kFirstRelay + 1;
  tell(kHeir, {2}, Claim{.flow = flow.id, .epoch = 2});
  ASSERT_EQ(received(Kind::kClaimReply).at(0).as<ClaimReply>().status, Status::kOk);
  tell(kHeir, {1, 2, 3}, Own{flow.id, 2, 2});
  run(kGateSilence - 1500ms);
  tell(kFirstRelay, {1, 2, 3}, Release{flow.id, 1});
  const bool is_reset = is_answered_at(1);
  Port& port = relays[kHeir]->port;
  port.send(*port.find(2), Kind::kEmit, emit_number(flow.id, 2), flow.down(0, 100), now);
  deliver();
  KNOWN_BUG(1544, { EXPECT_FALSE(is_reset && to_client != 0); });
}

TEST_F(DeadFlow, AnOwnersAbsencesDoNotAddUp) {
  for (int absences = 0; absences < 3; ++absences) {
    silent = {kFirstRelay};
    run(3s);
    EXPECT_FALSE(is_answered_at(1));
    silent = {};
    run(1s);
  }
}

}  // namespace
}  // namespace refract::tap::test
