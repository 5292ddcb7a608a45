#include "client/health/assessment.hpp"

#include <gtest/gtest.h>

#include "client/outcomes.hpp"
#include "known_bug.hpp"

namespace refract::client {
namespace {

enum : DecoyId { kA = 1, kB, kC };

class AssessmentTest : public testing::Test {
 protected:
  void add(DecoyId decoy, FlowOutcome outcome) {
    outcome.decoy = outcome.site = decoy;
    outcome.decoy_had_worked = of(decoy).last_takeover != Instant::min();
    log_.add(outcome);
  }
  // Each comes `after` the last.
  void works(DecoyId decoy, Duration after = 100ms) { add(decoy, taken_over(now_ += after)); }
  void is_plain(DecoyId decoy, Duration after = 100ms) {
    now_ += after;
    add(decoy, stayed_plain(now_, now_));
  }
  void is_refused(DecoyId decoy) {
    now_ += 100ms;
    FlowOutcome outcome = stayed_plain(now_, now_);
    outcome.refused = outcome.lost_race = true;
    add(decoy, outcome);
  }
  void is_blocked(DecoyId decoy, Duration after = 100ms) {
    now_ += after;
    add(decoy, unreachable(now_, now_));
  }
  [[nodiscard]] Standing of(DecoyId decoy) const { return assess(log_).standing_of(decoy); }

  OutcomeLog log_;
  Instant now_{1h};
};

TEST_F(AssessmentTest, ABurstOfRefusalsAtOneDecoyDoesNotStopAnotherThatIsServed) {
  const auto pause_after_bursts = [&](bool is_served) {
    now_ += 1min;
    for (int round = 0; round < 5; ++round) {
      const Instant started = now_;
      if (is_served) {
        works(kB);
      }
      FlowOutcome refusal = stayed_plain(started, now_ += 200ms);
      refusal.refused = true;
      for (int flow = 0; flow < 12; ++flow) {
        add(kA, refusal);
      }
    }
    return assess(log_).pause(now_) / 1ms;
  };
  EXPECT_LT(pause_after_bursts(true), 50);
  EXPECT_GT(pause_after_bursts(false), 3000);
}

TEST_F(AssessmentTest, OneBurstOfRefusalsStopsAClientThatNothingHasServedForAMinute) {
  works(kB);
  const Instant started = now_ += 1min;
  FlowOutcome refusal = stayed_plain(started, now_ += 200ms);
  refusal.refused = true;
  for (int flow = 0; flow < 12; ++flow) {
    add(kA, refusal);
  }
  KNOWN_BUG(6541, { EXPECT_GT(assess(log_).pause(now_) / 1ms, 3000); });
}

TEST_F(AssessmentTest, StallsThatTakeWholeBurstsAreChanceAndSlowNoFlow) {
  for (int burst = 0; burst < 20; ++burst) {
    for (int flow = 0; flow < 18; ++flow) {
      works(kA);
    }
    const Instant started = now_;
    FlowOutcome stalled = stayed_plain(started, now_ += 300ms);
    for (int flow = 0; flow < 12; ++flow) {
      stalled.by_chance = assess(log_).may_be_chance(kA, started);
      stalled.refused = stalled.lost_race = !stalled.by_chance;
      EXPECT_EQ(stalled.by_chance, burst > 0) << burst << ", " << flow;
      add(kA, stalled);
    }
    EXPECT_LT(assess(log_).pause(now_) / 1ms, 5) << burst;
  }
}

TEST_F(AssessmentTest, ThePauseEndsWithTheExcessOfPlainFlows) {
  for (int flow = 0; flow < 30; ++flow) {
    is_refused(kA);
  }
  ASSERT_GT(assess(log_).pause(now_), 3s);
  for (int flow = 0; flow < 6; ++flow) {
    works(kA);
  }
  EXPECT_LT(assess(log_).pause(now_) / 1ms, 5);
}

TEST_F(AssessmentTest, ARecordIsPoorOnlyBesideWhatThePathAllows) {
  for (int round = 0; round < 20; ++round) {
    is_refused(kB);
    works(kB);
    works(kB);
  }
  for (int flow = 0; flow < 4; ++flow) {
    works(kB);
  }
  is_refused(kA);
  is_refused(kA);
  ASSERT_LT(of(kA).win_rate, Standing::kPoorRate);
  EXPECT_TRUE(of(kA).has_another_chance);
}

TEST_F(AssessmentTest, TheFirstPlainFlowOfANewDecoyShowsLittleWhereManyStayPlain) {
  is_plain(kB);
  works(kA);
  const Duration on_a_clean_path = of(kB).rests_until - now_;
  for (int round = 0; round < 10; ++round) {
    is_refused(kA);
    works(kA);
  }
  is_plain(kC);
  works(kA);
  EXPECT_LT(of(kC).rests_until - now_, on_a_clean_path / 3);
}

TEST_F(AssessmentTest, APoorRecordKeepsNoDecoyOutOnceItsCauseMayBeOver) {
  const auto then_four_wins = [&] {
    for (int flow = 0; flow < 4; ++flow) {
      works(kC);
    }
    return of(kA).has_another_chance;
  };
  is_refused(kA);
  is_refused(kB);
  EXPECT_TRUE(then_four_wins()) << "that was an overload";
  is_refused(kA);
  EXPECT_FALSE(then_four_wins()) << "it lost alone";
  now_ += 1min;
  EXPECT_TRUE(then_four_wins());
}

TEST_F(AssessmentTest, ASteadyShareOfPlainFlowsExplainsNoSuddenRise) {
  const auto share_after = [&](int rounds, int plain_in_each) {
    for (int round = 0; round < rounds; ++round) {
      for (int flow = 0; flow < plain_in_each; ++flow) {
        is_refused(kA);
      }
      works(kA);
    }
    return assess(log_).plain_share;
  };
  share_after(100, 0);
  EXPECT_GT(share_after(20, 1), 0.1);
  EXPECT_EQ(share_after(6, 4), 0);
  EXPECT_GT(share_after(14, 0), 0.1);
}

TEST_F(AssessmentTest, ADecoyRestsLongerAfterEachRoundOfFailures) {
  works(kA);
  add(kA, stayed_plain(now_, now_ + 1s));
  add(kA, stayed_plain(now_, now_ + 1001ms));
  EXPECT_LE(of(kA).rests_until, now_ + 1s) << "two flows that failed together count once";
  Duration rest{};
  for (int round = 0; round < 8; ++round) {
    is_plain(kA, 1h);
    const Duration last = std::exchange(rest, of(kA).rests_until - now_);
    EXPECT_GT(rest, last);
  }
  EXPECT_GT(rest, 1min);
  works(kA);
  EXPECT_LT(of(kA).rests_until, now_);
}

TEST_F(AssessmentTest, NoDecoyRestsForTwoMinutes) {
  constexpr DecoyId kSound = 9;
  works(kA);
  for (int round = 0; round < 15; ++round) {
    works(kSound, 1h);
    is_plain(kA);
    is_blocked(kB);
    is_plain(kC);
    works(kSound);
  }
  for (const DecoyId decoy : {kA, kB}) {
    EXPECT_GT(of(decoy).rests_until, now_ + 1min);
    EXPECT_LT(of(decoy).rests_until, now_ + 2min);
  }
  KNOWN_BUG(6183, { EXPECT_LT(of(kC).rests_until, now_ + 2min); });
}

TEST_F(AssessmentTest, AFailureCountsIfAnotherDecoyWorksMeanwhile) {
  works(kA);
  works(kB);
  is_plain(kA);
  is_blocked(kC);
  EXPECT_TRUE(of(kA).is_provisional && of(kC).is_provisional);
  works(kB);
  EXPECT_EQ(of(kA).plain_flows, 1);
  EXPECT_EQ(of(kC).failed_handshakes, 1);
  EXPECT_FALSE(of(kA).is_provisional || of(kC).is_provisional);
}

TEST_F(AssessmentTest, AnOutageOfTheStationCountsAgainstNoDecoyButThoseThatAreBlocked) {
  works(kA);
  for (int round = 0; round < 3; ++round) {
    is_plain(kA, 1s);
    is_blocked(kC);
    log_.add(DecoyHeard{now_});
    is_plain(kB);
  }
  EXPECT_GT(of(kB).rests_until, now_) << "meanwhile others get their turn";
  works(kA);
  EXPECT_TRUE(assess(log_).station_is_back);
  EXPECT_FALSE(of(kB).has_failed());
  EXPECT_EQ(of(kC).failed_handshakes, 3);
}

TEST_F(AssessmentTest, AnOutageOfTheNetworkCountsAgainstNoneAndEarlierFailuresStay) {
  is_blocked(kC);
  works(kA);
  is_blocked(kA);
  const Instant in_outage = now_;
  is_blocked(kC, 5s);
  EXPECT_TRUE(assess(log_).network_seems_down);
  log_.add(DecoyHeard{now_ += 1s});
  EXPECT_TRUE(assess(log_).network_is_back);
  add(kB, unreachable(in_outage, now_ + 1s));
  EXPECT_FALSE(of(kA).has_failed());
  EXPECT_FALSE(of(kB).has_failed()) << "its SYN was sent in the outage";
  EXPECT_EQ(of(kC).failed_handshakes, 1);
}

TEST_F(AssessmentTest, DecoysThatNeverWorkedMakeNoOutageHoweverLongTheClientIsIdle) {
  works(kA);
  for (int round = 0; round < 3; ++round) {
    is_plain(kB, 1s);
    is_blocked(kC, 1s);
  }
  EXPECT_FALSE(assess(log_).network_seems_down);
  EXPECT_EQ(assess(log_).reach, Progress::kTakenOver);
  works(kA, 1min);
  EXPECT_EQ(of(kB).plain_flows, 3);
  EXPECT_EQ(of(kC).failed_handshakes, 3);
}

TEST_F(AssessmentTest, TheNetworkSeemsDownOnlyOnceADecoyThatAnsweredFails) {
  is_plain(kA);
  log_.add(DecoyHeard{now_});
  for (int count = 0; count < 40; ++count) {
    is_blocked(kB, 1s);
  }
  EXPECT_EQ(assess(log_).reach, Progress::kNotTakenOver);
  is_blocked(kA);
  EXPECT_EQ(assess(log_).reach, Progress::kUnreachable);
}

TEST_F(AssessmentTest, PatienceFollowsTheLastHandshakeThatWorked) {
  FlowOutcome slow = taken_over(now_);
  slow.longest_wait = 5s;
  add(kA, slow);
  EXPECT_GT(assess(log_).patience, 5s);
  works(kA);
  EXPECT_EQ(assess(log_).patience, Assessment::kLeastPatience);
}

TEST_F(AssessmentTest, TheLogIsBoundedAndKeepsTheNewest) {
  is_blocked(kB);
  for (size_t count = 0; count < OutcomeLog::kMostEntries; ++count) {
    log_.add(taken_over(now_));
  }
  is_blocked(kC);
  EXPECT_EQ(log_.entries().size(), OutcomeLog::kMostEntries);
  EXPECT_FALSE(of(kB).has_failed());
  EXPECT_TRUE(of(kC).has_failed());
}

}  // namespace
}  // namespace refract::client
