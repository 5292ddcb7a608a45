#include "changes/refusals.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace refract::ctl {
namespace {

constexpr std::array kKinds{No::kNode, No::kBackplaneKey, No::kOptOut, No::kConsent, No::kListing};

// Few subjects and marks, so that two logs overlap.
Refusals log_of(const std::vector<uint8_t>& steps, Refusals log = {}) {
  for (const uint8_t step : steps) {
    const No kind = kKinds.at(step % kKinds.size());
    const std::string subject = std::to_string(step / 5 % 2);
    if (const int mark = step / 10 % 4; mark > 0) {
      log.say(kind, subject, std::to_string(mark));
    } else {
      log.take_back(kind, subject);
    }
  }
  return log;
}

Refusals merged(Refusals one, const Refusals& other) {
  one.merge(other);
  return one;
}

using Steps = const std::vector<uint8_t>&;

RC_GTEST_PROP(Refusals, MergeAlikeInAnyOrderAndHoweverOften, (Steps x, Steps y, Steps z)) {
  const Refusals a = log_of(x), b = log_of(y), c = log_of(z);
  RC_ASSERT(merged(a, b) == merged(b, a));
  RC_ASSERT(merged(merged(a, b), c) == merged(a, merged(b, c)));
  RC_ASSERT(merged(merged(a, b), b) == merged(a, b));
}

RC_GTEST_PROP(Refusals, AnOlderCopyChangesNothing, (Steps before, Steps since)) {
  const Refusals backup = log_of(before), now = log_of(since, backup);
  RC_ASSERT(merged(now, backup) == now);
}

RC_GTEST_PROP(Refusals, OneThatTheOtherSideNeverKnewStands, (Steps x, Steps y)) {
  for (const No kind : kKinds) {
    Refusals ours = log_of(x);
    ours.say(kind, "0", "new");
    RC_ASSERT(merged(log_of(y), ours).stands(kind, "0"));
  }
}

RC_GTEST_PROP(Refusals, AreStoredWhole, (Steps steps)) {
  const Refusals log = log_of(steps);
  RC_ASSERT(nlohmann::json::parse(nlohmann::json(log).dump()).get<Refusals>() == log);
}

TEST(Refusals, OneThatIsTakenBackCanBeSaidAgainOnlyWithANewMark) {
  Refusals log;
  log.say(No::kConsent, "a.test", "1");
  EXPECT_EQ(log.standing(No::kConsent), std::vector<std::string>{"a.test"});
  EXPECT_FALSE(log.stands(No::kOptOut, "a.test"));
  log.take_back(No::kConsent, "a.test");
  log.say(No::kConsent, "a.test", "1");
  EXPECT_TRUE(log.standing(No::kConsent).empty());
  log.say(No::kConsent, "a.test", "2");
  EXPECT_TRUE(log.stands(No::kConsent, "a.test"));
}

}  // namespace
}  // namespace refract::ctl
