#include <gtest/gtest.h>
#include <malloc.h>

#if __has_feature(address_sanitizer)
#include <sanitizer/allocator_interface.h>
#endif

#include "known_bug.hpp"
#include "wire/backplane/packer.hpp"

namespace refract::backplane {
namespace {

int64_t allocated_kilobytes() {
#if __has_feature(address_sanitizer)
  return static_cast<int64_t>(__sanitizer_get_current_allocated_bytes() >> 10);
#else
  return static_cast<int64_t>(mallinfo2().uordblks >> 10);
#endif
}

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

  void send(std::span<const Datagram> /*datagrams*/) override {}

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
  KNOWN_BUG(17, { EXPECT_LT(allocated_kilobytes() - before, kLeeway); });
}

}  // namespace
}  // namespace refract::backplane
