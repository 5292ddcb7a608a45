// The judge, told of one refracted flow under outages that follow each other.

#include "sim/world/judge.hpp"

#include <gmock/gmock.h>

#include "known_bug.hpp"

namespace refract::sim {
namespace {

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

TEST_F(Outages, AFlowThatEveryNodeHasLostIsOwedAResetOnceItsClientHasAsked) {
  judge.may_die(flow, "gate-wiped", timeline.now() + 1s);
  flow.forgotten = true;
  wait(30s);
  judge.left(flow, false);
  EXPECT_THAT(report.violations, IsEmpty());
  tcp::Segment segment;
  segment.flags = tcp::kAck | tcp::kFin;
  judge.client_passed(flow, segment, false);
  wait(30s);
  judge.left(flow, false);
  EXPECT_THAT(report.violations, SizeIs(1));
}

TEST_F(Outages, AResetAfterASilenceThatNothingExplainsIsAViolation) {
  wait(15s);
  lose_gates_link(7s);
  wait(6s);
  reset();
  EXPECT_THAT(report.violations, SizeIs(1));
}

TEST_F(Outages, AFlowMayDieWithItsGatesLinkAfterItsClientsWasDark) {
  for (const Duration backoff : {350ms, 700ms, 1400ms, 2800ms, 5600ms}) {
    wait(backoff);
    judge.met_dead_link(flow);
  }
  wait(4s);
  lose_gates_link(7s);
  wait(6s);
  reset();
  KNOWN_BUG(246, { EXPECT_THAT(report.violations, IsEmpty()); });
}

TEST_F(Outages, AFlowMayStallIfEveryTryMeetsADarkLink) {
  lose_gates_link(12s);
  for (const Duration backoff : {350ms, 700ms, 1400ms, 2800ms, 5600ms, 11200ms}) {
    wait(backoff);
    judge.met_dead_link(flow);
  }
  wait(8s);
  judge.left(flow, false);
  KNOWN_BUG(246, { EXPECT_THAT(report.violations, IsEmpty()); });
}

}  // namespace
}  // namespace refract::sim
