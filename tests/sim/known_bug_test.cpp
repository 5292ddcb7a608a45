#include "known_bug.hpp"

namespace refract {
namespace {

void with_a_mended_bug() {
  KNOWN_BUG(1, { EXPECT_EQ(1, 1); });
}

void with_a_check_that_holds() {
  KNOWN_BUG_IN_EACH(1, {
    EXPECT_EQ(1, 2);
    EXPECT_EQ(1, 1);
  });
}

TEST(KnownBug, FailsOnceItIsMended) {
  EXPECT_FATAL_FAILURE(with_a_mended_bug(), "no longer shows");
}

TEST(KnownBug, HidesNoCheckThatHolds) {
  EXPECT_FATAL_FAILURE(with_a_check_that_holds(), "move it out");
}

}  // namespace
}  // namespace refract
