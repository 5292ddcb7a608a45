#include "changes/maintenance.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <random>

#include "changes/station_model.hpp"

namespace refract::ctl {
namespace {

using test::StationModel;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const Job kInPlace{.wait_seconds = 400, .command = "restart"};
const Job kByWarden{.wait_seconds = 400, .command = "empty", .detaches = true};
const Job kByRoutes{.wait_seconds = 400, .command = "empty", .routes = "routes", .detaches = true};

Job drain(const std::string& name) { return {Job::kDrain, name}; }
Job corrected(Job job) {
  job.command += " again";
  return job;
}

testing::AssertionResult succeeds(StationModel& station, const Job& job) {
  const Step last = station.carry_out(job);
  return testing::AssertionResult(last.action == Do::kEnd && station.harm.empty())
         << last.message << testing::PrintToString(station.harm);
}

std::string failure_of(StationModel& station, const Job& job) {
  const Step last = station.carry_out(job);
  EXPECT_THAT(station.harm, IsEmpty());
  return last.action == Do::kFail ? last.message : "it succeeded";
}

// A station of any shape, and a roll that it can do.
struct Trial {
  explicit Trial(uint32_t seed) : random(seed) {}
  unsigned below(unsigned limit) { return random() % limit; }
  std::string any_node() { return station.fleet.nodes()[below(station.machines.size())].name; }

  std::mt19937 random;
  unsigned taps = 1 + below(3), relays = 2 + below(5);
  bool has_warden = taps > 1 && below(2) == 0;
  StationModel station{taps, relays, has_warden};
  Job job = std::array{kInPlace, kByRoutes, kByWarden}.at(below(has_warden ? 3 : 2));
};

RC_GTEST_PROP(Roll, DoesNoHarmWhateverBefallsItAndEndsOnceThatIsOver, (uint32_t seed)) {
  Trial trial(seed);
  StationModel& station = trial.station;
  station.is_killed_before_step = [&] { return trial.below(12) == 0; };
  station.meanwhile = [&] {
    const std::string name = trial.any_node();
    test::Machine& machine = station.machines.at(name);
    const unsigned event = trial.below(150);
    if (event == 0) {
      machine.is_up = false;
    } else if (event == 1) {
      machine.is_healthy = false;
    } else if (event == 2 || event == 3) {
      station.order(name, event == 2);
    } else if (event < 30 && !station.note.restarting.contains(name)) {
      machine.is_up = machine.is_healthy = true;
    }
    station.command = static_cast<StationModel::Command>(trial.below(4) == 0 ? trial.below(3) : 0);
    return event == 4;
  };
  for (int run = 0; run < 6; ++run) {
    trial.job = trial.below(5) == 0 ? corrected(trial.job) : trial.job;
    station.carry_out(trial.job);
    RC_ASSERT(station.harm == std::vector<std::string>());
  }

  station.meanwhile = station.is_killed_before_step = [] { return false; };
  station.command = StationModel::kSound;
  for (auto& [name, machine] : station.machines) {
    machine.is_up = machine.is_healthy = true;
    if (machine.is_held) {
      station.order(name, false);
      machine.has_routes = true;
    }
    machine.upgrades = 0;
  }
  trial.job = corrected(trial.job);
  RC_ASSERT(failure_of(station, trial.job) == "it succeeded");
  for (const auto& [name, machine] : station.machines) {
    RC_ASSERT(machine.upgrades == 1U);
    RC_ASSERT(station.serves(name));
  }
  RC_ASSERT(station.note == Note());
}

RC_GTEST_PROP(Roll, RestartsEachNodeOnceAndRelaysFirstHoweverOftenItIsKilled, (uint32_t seed)) {
  Trial trial(seed);
  StationModel& station = trial.station;
  station.is_killed_before_step = [&] { return trial.below(6) == 0; };
  station.meanwhile = [&] { return trial.below(40) == 0; };
  std::string said = "cut short";
  for (int run = 0; run < 1000 && said == "cut short"; ++run) {
    said = station.carry_out(trial.job).message;
  }
  RC_ASSERT(station.harm == std::vector<std::string>());
  RC_ASSERT(station.note == Note());
  RC_ASSERT(
      std::ranges::is_partitioned(station.restarted, [](auto& name) { return name[0] == 'r'; }));
  for (const auto& [name, machine] : station.machines) {
    RC_ASSERT(machine.upgrades == 1U);
    RC_ASSERT(station.serves(name) && machine.has_routes);
  }
}

RC_GTEST_PROP(Roll, SpreadsABadUpgradeNoFurtherThanItsFirstBatch, (uint32_t seed)) {
  Trial trial(seed);
  StationModel& station = trial.station;
  trial.job.wait_seconds = 30;
  trial.job.at_once = 1 + trial.below(5);
  station.command = trial.below(2) == 0 ? StationModel::kCutsUplink : StationModel::kDeafens;
  station.is_killed_before_step = [&] { return trial.below(20) == 0; };
  for (int run = 0; run < 5; ++run) {
    RC_ASSERT(station.carry_out(trial.job).action == Do::kFail);
  }
  RC_ASSERT(station.restarted.size() <= std::min<size_t>(trial.job.at_once, trial.relays / 2));
  RC_ASSERT(std::ranges::all_of(station.restarted,
                                [&](auto& name) { return station.is_draining(name); }));

  station.command = StationModel::kSound;
  station.is_killed_before_step = [] { return false; };
  trial.job.wait_seconds = 400;
  RC_ASSERT(succeeds(station, corrected(trial.job)));
}

RC_GTEST_PROP(Drain, CallsNoTapIdleThatUsersCrossAndLeavesItInService, (uint32_t seed)) {
  Trial trial(seed);
  StationModel station(2, 1, trial.has_warden);
  test::Machine& tap = station.machines.at("tap0");
  (trial.below(2) == 0 ? tap.way_out : tap.way_back) = trial.below(2) == 0;
  if (trial.has_warden) {
    station.machines.at("warden").is_up = false;
  }
  station.meanwhile = station.is_killed_before_step = [&] { return trial.below(5) == 0; };
  std::string said;
  while ((said = station.carry_out(drain("tap0")).message) == "cut short") {
  }
  RC_ASSERT(said.find("users still cross tap0") != std::string::npos);
  RC_ASSERT(station.serves("tap0"));
}

TEST(Drain, ThatWasKilledIsUndoneByTheNextIfUsersHaveComeBack) {
  StationModel station(2, 1);
  station.machines.at("tap0").has_routes = false;
  station.meanwhile = [&] { return station.is_draining("tap0"); };
  ASSERT_EQ(failure_of(station, drain("tap0")), "cut short");
  station.meanwhile = [] { return false; };
  station.machines.at("tap0").has_routes = true;
  EXPECT_THAT(failure_of(station, drain("tap0")), HasSubstr("users still cross"));
  EXPECT_TRUE(station.serves("tap0"));
}

TEST(Drain, ThatHasEndedIsNotUndoneByALaterOne) {
  StationModel station(2, 1);
  station.machines.at("tap0").has_routes = false;
  ASSERT_TRUE(succeeds(station, drain("tap0")));
  station.machines.at("tap0").has_routes = true;
  EXPECT_THAT(failure_of(station, drain("tap0")), HasSubstr("users still cross"));
  EXPECT_TRUE(station.is_draining("tap0"));
}

TEST(Drain, LetsTheFlowsOfTheLastTapEndBeforeItAsksForItsRoutesToMove) {
  for (const unsigned taps : {1, 2}) {
    StationModel station(taps, 1);
    if (taps > 1) {
      station.order("tap1", true);
    }
    const Step last = station.carry_out(drain("tap0"));
    EXPECT_EQ(last.action, Do::kEnd);
    EXPECT_THAT(last.message, HasSubstr("once you have routed traffic off"));
    EXPECT_EQ(station.machines.at("tap0").work, 0);
  }
}

TEST(Drain, HasAWardenMoveTheUsers) {
  StationModel station(2, 1, true);
  EXPECT_THAT(station.carry_out(drain("tap0")).message, HasSubstr("keeps the link of tap0 closed"));
  EXPECT_THAT(failure_of(station, drain("warden")), HasSubstr("tap0 may have missed flows"));
}

TEST(Swap, LeavesTheOldRelayServingUnlessTheSpareDoes) {
  using test::Machine;
  const std::vector<std::function<void(Machine&)>> faults{
      [](Machine& spare) { spare.is_up = false; }, [](Machine& spare) { spare.deaf_to = 1; },
      [](Machine& spare) { spare.has_uplink = false; }};
  const Job swap{Job::kSwap, "relay0", "relay1"};
  for (size_t i = 0; i < faults.size() + 2; ++i) {
    StationModel station(2, 2);
    station.order("relay1", true);
    const bool is_late = i >= faults.size();
    station.meanwhile = [&] {
      if (!is_late || !station.is_draining("relay1")) {
        faults[i % faults.size()](station.machines.at("relay1"));
      }
      return false;
    };
    EXPECT_THAT(failure_of(station, swap), HasSubstr("relay1 cannot take over"));
    EXPECT_TRUE(station.serves("relay0") && station.is_draining("relay1"));
    station.meanwhile = [] { return false; };
    station.machines.at("relay1") = {.is_outdated = true};
    EXPECT_TRUE(succeeds(station, swap));
    EXPECT_TRUE(station.serves("relay1") && station.is_draining("relay0"));
  }
}

TEST(Roll, EmptiesNoQuietTapWhoseLinkNobodyHasClosed) {
  StationModel station(2, 2, true);
  station.machines.at("warden").is_up = false;
  station.machines.at("tap0").way_out = station.machines.at("tap0").way_back = false;
  EXPECT_THAT(failure_of(station, kByWarden), HasSubstr("tap0: warden is down"));
  EXPECT_THAT(station.restarted, ElementsAre("relay0", "relay1"));
}

TEST(Roll, LeavesTheRoutesOffATapThatTheOperatorHasDrained) {
  StationModel station(3, 2);
  station.machines.at("tap0").has_routes = false;
  station.order("tap0", true);
  EXPECT_TRUE(succeeds(station, kByRoutes));
  EXPECT_FALSE(station.machines.at("tap0").has_routes);
  EXPECT_EQ(station.restarted.size(), 5);
}

TEST(Roll, StartsATapThatAFailedCommandLeftDownBeforeItGivesItRoutes) {
  StationModel station(2, 2);
  station.meanwhile = [&] {
    station.command =
        station.restarted.size() == 2 ? StationModel::kFailsHalfway : StationModel::kSound;
    return false;
  };
  ASSERT_EQ(failure_of(station, kByRoutes), "cut short");
  station.meanwhile = [] { return false; };
  station.command = StationModel::kSound;
  EXPECT_THAT(failure_of(station, kInPlace), HasSubstr("left the routes off tap0"));
  EXPECT_TRUE(succeeds(station, corrected(kByRoutes)));
  EXPECT_TRUE(station.serves("tap0") && station.machines.at("tap0").has_routes);
}

TEST(Roll, DoesNotTakeAnUpgradeThatWasFinishedByHandForItsOwn) {
  StationModel station(1, 2);
  station.is_killed_before_step = [&] { return station.note.before.contains("tap0"); };
  ASSERT_EQ(failure_of(station, kInPlace), "cut short");
  station.is_killed_before_step = [] { return false; };
  station.start("tap0");
  station.restarted.clear();
  StationModel next_release = station;
  EXPECT_THAT(failure_of(station, kInPlace), HasSubstr("run this again"));
  EXPECT_TRUE(succeeds(station, kInPlace));
  EXPECT_EQ(station.restarted.size(), 3);

  ASSERT_THAT(next_release.note.upgrade, HasSubstr(REFRACT_VERSION));
  next_release.note.upgrade.replace(0, 1, "9");
  EXPECT_TRUE(succeeds(next_release, kInPlace));
  EXPECT_EQ(next_release.restarted.size(), 3);
}

TEST(Roll, DrainsNoRelayWithoutAnotherThatServesNow) {
  StationModel station(1, 4);
  station.meanwhile = [&] {
    for (const std::string& name : station.restarted) {
      station.machines.at(name).is_healthy = station.is_draining(name);
    }
    return false;
  };
  Job job = kInPlace;
  job.at_once = 1;
  EXPECT_THAT(failure_of(station, job), HasSubstr("stopped at relay0, since it is starting"));
  EXPECT_THAT(station.restarted, ElementsAre("relay0"));

  station.meanwhile = [] { return false; };
  station.order("relay0", true);
  EXPECT_THAT(failure_of(station, job), HasSubstr("as they were:\nrelay0: it is draining"));
  EXPECT_EQ(station.restarted.size(), 5);
}

TEST(Roll, KeepsADrainThatTheOperatorGivesMeanwhile) {
  for (const char* name : {"relay0", "relay2"}) {
    StationModel station(1, 3);
    station.meanwhile = [&] {
      if (station.is_draining("relay0") && station.restarted.empty()) {
        station.order(name, true);
      }
      return false;
    };
    EXPECT_TRUE(succeeds(station, kInPlace));
    EXPECT_TRUE(station.is_draining(name));
  }
}

TEST(Roll, GoesOnWithTheNodeThatItSkipped) {
  StationModel station(2, 3);
  station.machines.at("relay2").is_up = false;
  EXPECT_THAT(failure_of(station, kByRoutes), HasSubstr("relay2: it is down"));
  station.start("relay2");
  station.restarted.clear();
  EXPECT_TRUE(succeeds(station, kByRoutes));
  EXPECT_THAT(station.restarted, ElementsAre("relay2"));
}

TEST(Roll, AfterASkipRestartsTheNodesThatAChangeHasLeftWaiting) {
  StationModel station(1, 3);
  station.machines.at("relay2").is_up = false;
  EXPECT_THAT(failure_of(station, kInPlace), HasSubstr("relay2: it is down"));
  station.start("relay2");
  station.restarted.clear();
  station.machines.at("relay0").has_old_settings = true;
  EXPECT_TRUE(succeeds(station, kInPlace));
  EXPECT_THAT(station.restarted, ElementsAre("relay0", "relay2"));
}

TEST(Roll, TakesNoRebootAfterAFailedCommandForTheUpgrade) {
  StationModel station(1, 2);
  station.command = StationModel::kFailsAtOnce;
  ASSERT_EQ(failure_of(station, kInPlace), "cut short");
  station.start("relay0");
  station.command = StationModel::kSound;
  EXPECT_TRUE(succeeds(station, kInPlace));
  EXPECT_THAT(station.restarted, ElementsAre("relay0", "relay1", "tap0"));
}

TEST(Roll, GoesPastANodeThatStayedDownOnceTheOperatorHasDrainedIt) {
  StationModel station(1, 3);
  station.meanwhile = [&] {
    station.machines.at("relay0").is_up = station.restarted.empty();
    return false;
  };
  ASSERT_THAT(failure_of(station, kInPlace), HasSubstr("stopped at relay0"));
  station.order("relay0", true);
  station.carry_out(kInPlace);
  EXPECT_EQ(station.machines.at("tap0").upgrades, 1);
}

TEST(Drain, TakesATapWhosePeerIsDownAndUnroutedForTheLast) {
  StationModel station(2, 1);
  station.machines.at("tap1") = {.is_up = false, .has_routes = false};
  EXPECT_TRUE(succeeds(station, drain("tap0")));
}

TEST(Roll, GivesAStoppedStationItsNewBackplaneKey) {
  StationModel station(2, 2);
  station.fleet.handoffs = false;
  for (auto& [name, machine] : station.machines) {
    machine.has_old_key = true;
  }
  StationModel bad = station;
  EXPECT_TRUE(succeeds(station, kInPlace));
  EXPECT_EQ(station.restarted.size(), 4);
  bad.command = StationModel::kDeafens;
  EXPECT_THAT(failure_of(bad, kInPlace), HasSubstr("since it hears 1 tap(s)"));
}

TEST(Roll, PutsBackWhatTheLastReleasesNoteNames) {
  StationModel station(2, 2);
  station.order("tap1", true);
  station.machines.at("tap1") = {.has_routes = false};
  station.note = nlohmann::json::parse(
      R"({"command":"empty","drained":["tap1"],"runs":{"tap1":"7"},"unrouted":["tap1"]})");
  EXPECT_TRUE(succeeds(station, kByRoutes));
  EXPECT_THAT(station.restarted, ElementsAre("relay0", "relay1", "tap0", "tap1"));
  EXPECT_TRUE(station.serves("tap1") && station.machines.at("tap1").has_routes);
}

}  // namespace
}  // namespace refract::ctl
