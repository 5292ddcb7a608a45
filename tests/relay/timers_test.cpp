#include "relay/timing/timers.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <deque>
#include <map>

#include "allocated.hpp"

namespace refract::relay {
namespace {

struct Alarm final : Timed {
  Alarm(Timers& timers, std::vector<Instant>& log) : Timed(timers), fired(log) {}
  void set(Instant at) { wake_at(deadline = at); }
  void handle_timer(Instant /*now*/) override {
    fired.push_back(deadline);
    victim.reset();
  }

  std::vector<Instant>& fired;
  Instant deadline = kNever;
  std::unique_ptr<Alarm> victim;
};

TEST(Timers, ABurstLeavesNoMemoryBehind) {
  Timers timers;
  Instant now{1h};
  timers.run(now);
  const int64_t before = allocated_kilobytes();
  {
    std::vector<Instant> fired;
    std::deque<Alarm> alarms;
    for (int count = 0; count < 50'000; ++count) {
      alarms.emplace_back(timers, fired).set(now + 1s + count * 20us);
    }
  }
  for (const Instant end = now + 5s; now < end; now += Timers::kReach) {
    timers.run(now);
  }
  EXPECT_LT(allocated_kilobytes() - before, 50);
}

RC_GTEST_PROP(Timers, FireTheLastDeadlineOfEachInOrder,
              (const std::vector<std::pair<uint8_t, uint8_t>>& changes)) {
  Timers timers;
  std::vector<Instant> fired;
  std::map<int, Alarm> alarms;
  for (const auto& [which, when] : changes) {
    Alarm& alarm = alarms.try_emplace(which % 32, timers, fired).first->second;
    alarm.set(when % 5 == 0 ? kNever : Instant(when * 1ms));
  }
  std::vector<Instant> expected;
  for (const auto& [which, alarm] : alarms) {
    if (alarm.deadline != kNever) {
      expected.push_back(alarm.deadline);
    }
  }
  std::ranges::sort(expected);
  timers.run(Instant(1s));
  RC_ASSERT(fired == expected);
  RC_ASSERT(timers.next() == kNever);
}

RC_GTEST_PROP(Timers, KeepExactTimesThroughLapsOfTheWheelAndLongPauses,
              (const std::vector<std::tuple<uint8_t, uint32_t, uint8_t>>& steps)) {
  Timers timers;
  std::vector<Instant> fired;
  std::map<int, Alarm> alarms;
  Instant now{1000h};
  for (const auto& [which, span, scale] : steps) {
    alarms.try_emplace(which % 16, timers, fired)
        .first->second.set(now + 1us * (span >> scale % 32));
    now += 1us * (span >> (which / 8));
    std::vector<Instant> expected;
    for (auto& [key, alarm] : alarms) {
      RC_ASSERT(timers.next() <= alarm.deadline);
      if (alarm.deadline <= now) {
        expected.push_back(alarm.deadline);
      }
    }
    std::ranges::sort(expected);
    timers.run(now);
    RC_ASSERT(std::exchange(fired, {}) == expected);
    RC_ASSERT(timers.next() > now);
    std::erase_if(alarms, [&](const auto& each) { return each.second.deadline <= now; });
  }
}

TEST(Timers, OneThatIsDestroyedByAnotherDoesNotFire) {
  Timers timers;
  std::vector<Instant> fired;
  Alarm first(timers, fired);
  first.victim = std::make_unique<Alarm>(timers, fired);
  first.set(Instant(1ms));
  first.victim->set(Instant(2ms));
  timers.run(Instant(3ms));
  EXPECT_EQ(fired, std::vector{Instant(1ms)});
}

}  // namespace
}  // namespace refract::relay
