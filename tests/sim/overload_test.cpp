// Short surges. `./run bench seats` measures long ones.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "known_bug.hpp"
#include "sim/world/scenario.hpp"

namespace refract::sim {
namespace {

// How many of them took so long at most.
uint64_t within(const Report& report, const std::string& what, Duration most = 1h) {
  const std::string title = what + " by tenths: ";
  uint64_t total = 0;
  for (const auto& [name, count] : report.counts) {
    total +=
        name.starts_with(title) && 100ms * std::stoi(name.substr(title.size())) <= most ? count : 0;
  }
  return total;
}

void expect_service(Capacity capacity) {
  const Report report = simulate({.relays = 1,
                                  .users = 16,
                                  .busy = 16s,
                                  .quiet = 0s,
                                  .crowd = Crowd{.gathers = 5s, .chats = true, .counts_from = 8s},
                                  .capacity = capacity,
                                  .loss = 0});
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_GT(report.counts.at("tunnels in line at the end"), 0);
  EXPECT_GE(within(report, "lines", 5s), 20);
  EXPECT_EQ(within(report, "unanswered lines", 5s), within(report, "unanswered lines"));
  EXPECT_GE(within(report, "turns", 5s), 4);
  EXPECT_EQ(within(report, "failed pages"), 0);
}

TEST(Overload, OnAFullBackplaneLinesPassAndPagesTakeTurns) {
  expect_service({.backplane_megabits = 16});
}

// About six users fill either. The judge sees that each stream that was confirmed arrives whole.
class TenTimesTheLoad : public testing::TestWithParam<Capacity> {};

TEST_P(TenTimesTheLoad, LosesNoStreamAndLeavesNoneWaitingForAMinute) {
  const Report report = simulate({.relays = 1,
                                  .users = 64,
                                  .busy = 70s,
                                  .quiet = 200s,
                                  .crowd = Crowd{.chats = true},
                                  .capacity = GetParam(),
                                  .recovers = true,
                                  .loss = 0});
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_GT(within(report, "unfinished pages"), within(report, "unfinished pages", 45s))
      << "or the line was short";
  EXPECT_EQ(report.counts.at("recovery: new users served"), 2);
  EXPECT_GT(within(report, "answers"), 400);
  EXPECT_EQ(within(report, "answers", 46s), within(report, "answers"));
  EXPECT_EQ(within(report, "silences", 60s), within(report, "silences"));
}

INSTANTIATE_TEST_SUITE_P(Overload, TenTimesTheLoad,
                         testing::Values(Capacity{.backplane_megabits = 16},
                                         Capacity{.relay_slowness = 30}));

// The Collects alone can fill the link, so held ACKs come late or never.
TEST(Overload, NothingLeaksAndNoByteIsWrongWhenTapsHoldAcksOnAFullBackplane) {
  for (const bool has_priority : {true, false}) {
    Report report = simulate({.relays = 1,
                              .users = 32,
                              .busy = 8s,
                              .quiet = 0s,
                              .crowd = Crowd{.gathers = 3s, .chats = true},
                              .capacity = {.backplane_megabits = 30, .has_priority = has_priority},
                              .always_collects = true,
                              .loss = 0});
    EXPECT_THAT(report.violations, testing::IsEmpty());
    EXPECT_GT(report.counts["datagrams in the last busy second: Collected"], 0);
    EXPECT_GT(report.counts["datagrams that a full backplane dropped"], 0);
    EXPECT_GT(report.counts["bytes: users'"], 200'000);
  }
}

// The link has room for about ten pages in the time that counts.
TEST(Overload, PagesStillLoadWhenASurgeSpreadsOverManyRelays) {
  const Report report = simulate({.relays = 12,
                                  .users = 32,
                                  .busy = 18s,
                                  .quiet = 0s,
                                  .crowd = Crowd{.gathers = 2s, .counts_from = 8s},
                                  .capacity = {.backplane_megabits = 12},
                                  .loss = 0});
  ASSERT_GT(report.counts.at("handoffs"), 0);
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_LT(report.counts.at("relays with tunnels at the end"), 12);
  KNOWN_BUG(680, {
    EXPECT_GE(within(report, "turns", 5s), 4);
    EXPECT_GE(within(report, "pages"), 5);
    EXPECT_EQ(within(report, "failed pages"), 0);
  });
}

}  // namespace
}  // namespace refract::sim
