// The gate's one atomic step, raced by real threads.

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "known_bug.hpp"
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

// A successor goes on from the record, and so skips the IP ID of a packet that never left.
TEST(Race, AGateRecordsNoPacketThatASuccessorsClaimStops) {
  const HeapTables memory({1, 1});
  const Instant now{1h};
  const HelloRing ring;
  Bytes buffer(Host::kHeadroom);
  const MutableBytes no_frame = MutableBytes(buffer).last(0);
  int skips = 0;
  for (int round = 0; round < 100; ++round) {
    Entry entry{.state_word = FlowState{Phase::kOwned, 0, 1}.word(),
                .emits = true,
                .offered = Entry::offer_mark(1)};
    std::atomic<uint32_t> passed = 0;
    {
      const std::jthread owner([&] {
        Scratch scratch;
        Host host(memory.get(), scratch, ring, no_frame, now);
        for (scratch.layout.seq = 1;
             admit(host, entry, 0, backplane::emit_number(entry.flow, 1), now);
             ++scratch.layout.seq) {
          ++passed;
        }
      });
      Scratch scratch;
      Host host(memory.get(), scratch, ring, no_frame, now);
      while (passed == 0 || take_claim(host, entry, {.epoch = 2}, 1, now) != Status::kOk) {
        std::this_thread::yield();
      }
    }
    ASSERT_GE(entry.next_seq, passed) << "a packet passed unrecorded";
    skips += entry.next_seq != passed ? 1 : 0;
  }
  // It takes a race, so a run without one proves no fix.
  if (skips != 0) {
    KNOWN_BUG(1429, { EXPECT_EQ(skips, 0); });
  }
}

}  // namespace
}  // namespace refract::tap
