#include "client/tunnels/session_state.hpp"

#include <gtest/gtest.h>

namespace refract::client {
namespace {

using enum SessionState::Sign;

constexpr Instant kThen{1s};
constexpr Instant kLater{2s};

TEST(SessionState, ADoubtKeepsItsFirstTimeAndCauseUntilItIsCleared) {
  SessionState state;
  EXPECT_FALSE(state.clear_doubt());
  EXPECT_TRUE(state.doubt(kRefusedFlow, kThen));
  EXPECT_FALSE(state.doubt(kOther, kLater));
  EXPECT_EQ(state.doubted_since(), kThen);
  EXPECT_FALSE(state.takes_streams());
  EXPECT_TRUE(state.clear_doubt());
  EXPECT_TRUE(state.takes_streams());
  EXPECT_TRUE(state.doubt(kOther, kLater));
  EXPECT_FALSE(state.clear_doubt());
}

TEST(SessionState, NoEventsInAnyOrderUndoAnEnd) {
  constexpr unsigned kEvents = 8;
  constexpr unsigned kSteps = 5;
  for (unsigned order = 0; order < 1U << (3 * kSteps); ++order) {
    SessionState state;
    bool gone = false;
    bool lost = false;
    bool drained = false;
    for (unsigned step = 0, rest = order; step < kSteps; ++step, rest /= kEvents) {
      switch (rest % kEvents) {
        case 0:
          state.doubt(kOther, kThen);
          break;
        case 1:
          state.clear_doubt();
          break;
        case 2:
          state.hear_gone();
          gone = true;
          break;
        case 3:
          ASSERT_EQ(state.lose(kThen), !lost) << order;
          lost = true;
          break;
        case 4:
          state.avoid(kLater);
          break;
        case 5:
          drained |= state.is_avoided();
          state.review_avoidance(true, kThen);
          break;
        case 6:
          state.review_avoidance(false, kLater);
          ASSERT_FALSE(state.is_avoided()) << order;
          break;
        default:
          state.drain();
          drained = true;
      }
      ASSERT_EQ(std::tuple(state.is_gone(), state.is_lost(), state.is_draining()),
                std::tuple(gone, lost, drained))
          << order;
      ASSERT_EQ(state.takes_streams(),
                !gone && !lost && !drained && !state.is_doubted() && !state.is_avoided())
          << order;
    }
  }
}

}  // namespace
}  // namespace refract::client
