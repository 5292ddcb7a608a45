#include "client/link_meter.hpp"

#include <gtest/gtest.h>

namespace refract::client {
namespace {

class LinkMetersTest : public testing::Test {
 protected:
  // For 5 s, `bytes` come every `interval`, while the flows are due to bring `due` a second.
  void receive(size_t bytes, Duration interval, float due, bool late = true) {
    for (Duration time{}; time < 5s; time += 20ms, now_ += 20ms) {
      if (time % interval == 0s) {
        link_.received(bytes, late, now_);
      }
      link_.review(due, now_);
    }
  }

  LinkMeters link_;
  Instant now_{1h};
};

TEST_F(LinkMetersTest, FindsASlowLinkInSecondsAndItsEndToo) {
  receive(1600, 100ms, 500e3);
  EXPECT_TRUE(link_.down.is_slow());
  EXPECT_NEAR(link_.down.rate(), 20e3, 3e3);
  receive(50'000, 20ms, 500e3);
  EXPECT_FALSE(link_.down.is_slow());
}

TEST_F(LinkMetersTest, LightTrafficIsNoSlowLink) {
  receive(1600, 100ms, 50e3);
  EXPECT_FALSE(link_.down.is_slow());
}

TEST_F(LinkMetersTest, FlowsThatFreezeAreNoSlowLink) {
  receive(16'000, 1s, 500e3);
  EXPECT_FALSE(link_.down.is_slow());
}

TEST_F(LinkMetersTest, NorAreTheyWhenNewOnesKeepBytesComing) {
  receive(1600, 100ms, 500e3, false);
  EXPECT_FALSE(link_.down.is_slow());
}

}  // namespace
}  // namespace refract::client
