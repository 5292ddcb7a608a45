#include "io/relay/heap.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <thread>

#include "wire/block.hpp"

namespace refract::io {
namespace {

int64_t resident_megabytes() {
  int64_t mapped = 0;
  int64_t resident = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident;
  return resident * getpagesize() >> 20;
}

// As a shard does: a few objects from among the burst stay.
int64_t megabytes_left_by_a_burst() {
  constexpr size_t kRecord = 16 << 10;
  const int64_t before = resident_megabytes();
  std::vector<Block> blocks(4000);
  std::vector<std::vector<char>> kept;
  for (size_t index = 0; index < blocks.size(); ++index) {
    blocks[index] = make_block(kRecord);
    std::fill_n(blocks[index].get(), kRecord, 1);
    if (index % 500 == 0) {
      kept.emplace_back(100 + index);
    }
  }
  EXPECT_GT(resident_megabytes(), before + 50);
  std::ranges::shuffle(blocks, std::minstd_rand(blocks.size()));
  blocks.clear();
  trim_heap();
  return resident_megabytes() - before;
}

TEST(Heap, AThreadGivesBackABurstWhoseBlocksWereFreedInAnyOrder) {
#if __has_feature(address_sanitizer)
  GTEST_SKIP() << "the sanitizer keeps what is freed";
#endif
  std::jthread([] {
    for (int burst = 0; burst < 3; ++burst) {
      EXPECT_LT(megabytes_left_by_a_burst(), 8);
    }
  }).join();
}

}  // namespace
}  // namespace refract::io
