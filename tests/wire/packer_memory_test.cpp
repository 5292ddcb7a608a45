#include <gtest/gtest.h>

#include "allocated.hpp"
#include "wire/backplane/packer.hpp"

namespace refract::backplane {
namespace {

struct PackerMemory : testing::Test, Packer {
  void send_together(size_t messages) {
    for (; messages > 0; --messages) {
      std::ranges::fill(datagram({}, 100), 0);
    }
    flush(now);
  }

  // A minute with nothing but pings.
  void rest() {
    for (const Instant end = now + 1min; now < end; now += 15ms) {
      send_together(1);
    }
  }

  void send(std::span<const Datagram> datagrams) override { sent += datagrams.size(); }

  size_t sent = 0;
  Instant now{1h};
};

TEST_F(PackerMemory, ABurstLeavesNoneBehind) {
  constexpr int64_t kLeeway = 100;
  rest();
  const int64_t before = allocated_kilobytes();
  rest();
  ASSERT_LT(allocated_kilobytes() - before, kLeeway);
  send_together(1000);
  rest();
  EXPECT_LT(allocated_kilobytes() - before, kLeeway);
}

// The sanitizer is the judge.
TEST_F(PackerMemory, AMessageThatWaitsOutlivesTheFreeing) {
  send_together(100);
  const Instant due = now + 1min;
  hold_until(due);
  std::ranges::fill(datagram({}, 100), 0);
  while (now < due) {
    flush(now += 1s);
  }
  EXPECT_EQ(sent, 101);
}

}  // namespace
}  // namespace refract::backplane
