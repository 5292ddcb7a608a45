#include "client/health/ban_watch.hpp"

#include <gtest/gtest.h>

namespace refract::client {
namespace {

// A burst's SYN and a later one draw nothing, and in between some flow is answered.
bool answer_ends_a_ban(Duration started) {
  const Instant burst = Instant{} + 1h;
  BanWatch watch;
  for (int i = 0; i < 4; ++i) {
    watch.note_start(burst);
  }
  watch.note_silence(burst, burst);
  watch.note_silence(burst + 15s, burst + 1100ms);
  return watch.note_answer(burst + started);
}

TEST(BanWatch, AFlowFromBeforeAnOutageThatEndsLateIsNoReturnFromABan) {
  EXPECT_TRUE(answer_ends_a_ban(1min));
  EXPECT_FALSE(answer_ends_a_ban(1100ms));
}

}  // namespace
}  // namespace refract::client
