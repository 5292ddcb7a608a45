// The gate's one atomic step, raced by real threads.

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <atomic>
#include <csignal>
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
        passed += from_decoy(host, entry, true, now) == Verdict::kToClientAndBackplane ? 1 : 0;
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

// Its gate has offered it to successors.
Entry owned_flow() {
  return {.state_word = FlowState{Phase::kOwned, 0, 1}.word(),
          .emits = true,
          .offered = Entry::offer_mark(1)};
}

TEST(Race, AGateRecordsEveryPacketThatPassesBeforeASuccessorsClaim) {
  const HeapTables memory({1, 1});
  const Instant now{1h};
  const HelloRing ring;
  Bytes buffer(Host::kHeadroom);
  const MutableBytes no_frame = MutableBytes(buffer).last(0);
  for (int round = 0; round < 100; ++round) {
    Entry entry = owned_flow();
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
  }
}

// Stages a race with one thread. The entry lies in a read-only page, so the first write to it
// faults, and `other_core` runs just before that write.
class InterruptedEntry {
 public:
  InterruptedEntry(const Entry& first, std::function<void(Entry&)> other_core)
      : other_core_(std::move(other_core)) {
    std::memcpy(page_, &first, sizeof first);
    mprotect(page_, sizeof(Entry), PROT_READ);
    current = this;
    struct sigaction action{};
    action.sa_handler = [](int) {
      sigaction(SIGSEGV, &current->former_, nullptr);
      mprotect(current->page_, sizeof(Entry), PROT_READ | PROT_WRITE);
      current->other_core_(current->get());
    };
    sigaction(SIGSEGV, &action, &former_);
  }
  ~InterruptedEntry() {
    sigaction(SIGSEGV, &former_, nullptr);
    munmap(page_, sizeof(Entry));
  }

  Entry& get() { return *static_cast<Entry*>(page_); }

 private:
  static inline InterruptedEntry* current = nullptr;

  void* page_ =
      mmap(nullptr, sizeof(Entry), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  std::function<void(Entry&)> other_core_;
  struct sigaction former_{};
};

// A successor goes on from the record, and so skips the IP ID of a packet that never left.
TEST(Race, AGateRecordsNoPacketThatASuccessorsClaimStops) {
  const HeapTables memory({1, 1});
  const Instant now{1h};
  const HelloRing ring;
  Bytes buffer(Host::kHeadroom);
  Scratch packet;
  Scratch claim;
  Host owners(memory.get(), packet, ring, MutableBytes(buffer).last(0), now);
  Host successors(memory.get(), claim, ring, MutableBytes(buffer).last(0), now);
  InterruptedEntry entry(owned_flow(),
                         [&](Entry& flow) { take_claim(successors, flow, {.epoch = 2}, 1, now); });
  packet.layout.seq = 1;
  ASSERT_FALSE(admit(owners, entry.get(), 0, backplane::emit_number(entry.get().flow, 1), now));
  ASSERT_TRUE(entry.get().state().is(1, 2));
  KNOWN_BUG(1429, { EXPECT_EQ(entry.get().next_seq, 0); });
}

}  // namespace
}  // namespace refract::tap
