// The gate's one atomic step, raced by real threads.

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "tap/path/gate.hpp"
#include "tap/setup.hpp"

namespace refract::tap {
namespace {

TEST(Race, AClaimWinsOnlyWithTheExactCountOfPacketsThatPassed) {
  const HeapTables memory({1, 1});
  memory.get().shared->self.id = {1};
  const Instant now{1h};
  const HelloRing ring;
  Bytes buffer(Host::kHeadroom);
  const MutableBytes no_frame = MutableBytes(buffer).last(0);
  for (int round = 0; round < 100; ++round) {
    Entry entry{.expires = now + backplane::kWatchLease, .gate = 1};
    std::atomic<uint32_t> passed = 0;
    const auto decoy = [&] {
      Scratch scratch;
      Host host(memory.get(), scratch, ring, no_frame, now);
      for (int i = 0; i < 2000; ++i) {
        passed += from_decoy(host, entry, now) == Verdict::kToClientAndBackplane ? 1 : 0;
      }
    };
    backplane::Claim claim;
    {
      const std::jthread one(decoy);
      const std::jthread two(decoy);
      Scratch scratch;
      Host host(memory.get(), scratch, ring, no_frame, now);
      do {
        claim.passed = std::max(entry.state().packets, 100U);
      } while (take_claim(host, entry, claim, 0, now) != Status::kOk);
    }
    ASSERT_EQ(passed, claim.passed);
  }
}

}  // namespace
}  // namespace refract::tap
