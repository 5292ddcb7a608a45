#include "cover/pace.hpp"

#include <gtest/gtest.h>

#include "cover/draw.hpp"
#include "cover/samples.hpp"

namespace refract::cover {
namespace {

TEST(Pace, StretchesTheClientsWorkButNotItsPausesNorTheServer) {
  Profile profile = sample_profile({.calls = 9});
  profile.yardstick_ns = 30'000;
  profile = Profile::parse(starter_profile(Profile::parse(profile.store())));
  const Visit drawn = draw(profile, {1 << 9});
  Visit slow = drawn;
  Pace(profile, 60us).apply(slow);
  EXPECT_EQ(slow.steps.server, drawn.steps.server);
  ASSERT_GT(drawn.ending.client, 1);
  EXPECT_EQ(slow.steps.client[0].gap, 2 * drawn.steps.client[0].gap);
  EXPECT_EQ(slow.steps.client[1].gap, drawn.steps.client[1].gap);
}

TEST(Pace, ChangesNothingIfTheRecordingMachineIsUnknown) {
  EXPECT_EQ(Pace(sample_profile(), 60us).of(3ms), 3ms);
}

}  // namespace
}  // namespace refract::cover
