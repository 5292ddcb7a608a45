// The judge, told of one refracted flow under outages that follow each other, or of one stream.

#include "sim/world/judge.hpp"

#include <gmock/gmock.h>

#include "sim/world/origin.hpp"

namespace refract::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

struct Outages : testing::Test {
  Outages() {
    judge.claim_won(flow, 1);
    judge.client_read(flow);
    flow.last_spoken = timeline.now();
  }

  void wait(Duration time) { timeline.run_until(timeline.now() + time); }
  void lose_gates_link(Duration lasting) {
    judge.may_die(flow, "gate-unreachable", timeline.now() + lasting);
  }
  void try_in_the_dark(std::initializer_list<Duration> backoffs) {
    for (const Duration backoff : backoffs) {
      wait(backoff);
      judge.try_met_dead_link(flow);
      judge.met_dead_link(flow);
    }
  }
  void try_by_a_sound_tap() {
    tcp::Segment segment;
    segment.flags = tcp::kAck | tcp::kFin;
    judge.client_passed(flow, segment, true);
  }
  void reset() {
    tcp::Segment segment;
    segment.flags = tcp::kRst;
    judge.relay_heard(flow, segment, kTapItself);
  }

  Timeline timeline;
  Report report;
  Scenario scenario;
  Judge judge{timeline, report, scenario};
  Connection& flow = judge.opened({}, true);
};

TEST_F(Outages, AStallOfAFlowThatEveryNodeHasLostIsNamedByWhetherItsClientAsked) {
  judge.may_die(flow, "gate-wiped", timeline.now() + 1s);
  flow.forgotten = true;
  wait(30s);
  judge.left(flow, false);
  EXPECT_THAT(report.violations, ElementsAre(HasSubstr("only waited")));
  tcp::Segment segment;
  segment.flags = tcp::kAck | tcp::kFin;
  judge.client_passed(flow, segment, false);
  wait(30s);
  judge.left(flow, false);
  EXPECT_THAT(report.violations, ElementsAre(testing::_, HasSubstr("every node had lost: ")));
}

TEST_F(Outages, AStallThatBeganLongBeforeEveryNodeLostTheFlowIsNotPutDownToThat) {
  wait(15s);
  judge.may_die(flow, "gate-wiped", timeline.now() + 1s);
  flow.forgotten = true;
  wait(15s);
  judge.left(flow, false);
  EXPECT_THAT(report.violations, ElementsAre(HasSubstr("every node had lost: ")));
}

TEST_F(Outages, AResetAfterASilenceThatNothingExplainsIsAViolation) {
  wait(15s);
  lose_gates_link(7s);
  wait(6s);
  reset();
  EXPECT_THAT(report.violations, SizeIs(1));
}

TEST_F(Outages, ATakeBackExcusesOnlyAClientThatLeavesAtItsOwnersClose) {
  const auto is_excused = [&](bool saw_close) {
    report = {};
    flow.client_saw_close = saw_close;
    judge.left(flow, true);
    return report.violations.empty();
  };
  EXPECT_FALSE(is_excused(true));
  judge.link_taken_back();
  EXPECT_FALSE(is_excused(false));
  EXPECT_TRUE(is_excused(true));
}

TEST_F(Outages, AndOnlyTheResetsOfThatClosedSocket) {
  const auto is_excused = [&](uint32_t epoch) {
    report = {};
    flow.violations = {};
    tcp::Segment segment;
    segment.flags = tcp::kRst;
    judge.relay_heard(flow, segment, epoch);
    return report.violations.empty();
  };
  judge.link_taken_back();
  EXPECT_FALSE(is_excused(1));
  flow.owner_sent_fin = true;
  EXPECT_TRUE(is_excused(1));
  EXPECT_FALSE(is_excused(kTapItself));
}

TEST_F(Outages, AFlowMayDieWithItsGatesLinkAfterItsClientsWasDark) {
  try_in_the_dark({350ms, 700ms, 1400ms, 2800ms, 5600ms});
  wait(4s);
  lose_gates_link(7s);
  wait(6s);
  reset();
  EXPECT_THAT(report.violations, IsEmpty());
}

TEST_F(Outages, ADarkLinkExplainsNoSilenceThatBeganLongBeforeIt) {
  try_in_the_dark({11s, 1s});
  lose_gates_link(7s);
  reset();
  EXPECT_THAT(report.violations, SizeIs(1));
}

TEST_F(Outages, NorOneInWhichATryHadAlreadyDrawnNothing) {
  try_by_a_sound_tap();
  try_in_the_dark({3s, 6s});
  wait(3s);
  lose_gates_link(7s);
  reset();
  EXPECT_THAT(report.violations, SizeIs(1));
}

TEST_F(Outages, AFlowMayStallIfEveryTryMeetsADarkLink) {
  lose_gates_link(12s);
  try_in_the_dark({350ms, 700ms, 1400ms, 2800ms, 5600ms, 11200ms});
  wait(8s);
  judge.left(flow, false);
  EXPECT_THAT(report.violations, IsEmpty());
}

TEST_F(Outages, OrIfTheOneTryThatDoesNotIsLost) {
  lose_gates_link(12s);
  try_in_the_dark({350ms, 700ms, 1400ms, 2800ms, 5600ms});
  wait(11200ms);
  try_by_a_sound_tap();
  judge.lost(flow);
  wait(8s);
  judge.left(flow, false);
  EXPECT_THAT(report.violations, IsEmpty());
}

TEST_F(Outages, ButNotIfTheAnswerToThatTryGoesIntoItsGatesDeadLink) {
  lose_gates_link(12s);
  try_in_the_dark({350ms, 700ms, 1400ms, 2800ms, 5600ms});
  wait(11200ms);
  try_by_a_sound_tap();
  judge.met_dead_link(flow);
  wait(1400ms);
  lose_gates_link(7s);
  wait(7s);
  judge.left(flow, false);
  EXPECT_THAT(report.violations, SizeIs(1));
}

TEST_F(Outages, NorIfOnlyTheOwnersPacketsMeetTheDarkLink) {
  lose_gates_link(12s);
  wait(11s);
  judge.met_dead_link(flow);
  wait(19s);
  judge.left(flow, false);
  EXPECT_THAT(report.violations, SizeIs(1));
}

TEST_F(Outages, AGatesLinkMustHaveBeenDownForTwoSeconds) {
  const Instant from = timeline.now();
  for (const Duration step : {1500ms, 500ms}) {
    wait(step);
    judge.gate_has_no_link(flow, from, from + 5s);
    EXPECT_EQ(flow.cause_of_death.empty(), timeline.now() < from + 2s);
  }
}

// The way back crosses no tap, so every flow of the one user stays plain.
struct SecondDial : testing::Test, relay::Socket::Listener {
  void handle_socket(Instant /*now*/) override {}

  bool run_until_a_flow(const std::function<bool(const Connection&)>& is_there) {
    const auto holds = [&] { return std::ranges::any_of(world.judge.connections(), is_there); };
    while (!holds() && world.busy()) {
      world.timeline.run_until(world.now() + 100us);
    }
    return holds();
  }
  bool is_excused(unsigned user) {
    const unsigned stream = world.origin->plan(user).number;
    world.origin->accept(stream, *world.relays[0], *this);
    world.origin->accept(stream, *world.relays[1], *this);
    return world.report.counts.erase("violation: P2 a stream was dialled twice, with no fault") ==
           0;
  }

  Scenario scenario{
      .users = 1, .crowd = Crowd{.gathers = 1s}, .loss = 0, .script = Script{.route = {{0}, {}}}};
  World world{scenario};
};

TEST_F(SecondDial, IsExcusedOnceItsUserHasSeenARefusalThoughThatVisitGoesOn) {
  ASSERT_TRUE(run_until_a_flow([](const Connection& each) { return each.bytes_read > 0; }));
  EXPECT_FALSE(is_excused(0));
  ASSERT_TRUE(run_until_a_flow(&Connection::shows_refusal));
  ASSERT_TRUE(std::ranges::none_of(world.judge.connections(), &Connection::left_by_client));
  EXPECT_TRUE(is_excused(0));
  EXPECT_FALSE(is_excused(1));
}

TEST_F(SecondDial, IsNotExcusedByARefusalLongAgo) {
  world.origin->note_refusal(1);
  EXPECT_TRUE(is_excused(1));
  world.timeline.run_until(world.now() + 11s);
  EXPECT_FALSE(is_excused(1));
}

}  // namespace
}  // namespace refract::sim
