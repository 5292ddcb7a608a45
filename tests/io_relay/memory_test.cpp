#include "io/relay/memory.hpp"

#include <gtest/gtest.h>
#include <mimalloc.h>

#include <algorithm>
#include <fstream>

#include "io/relay/heap.hpp"

namespace refract::io {
namespace {

constexpr size_t kMegabyte = 1 << 20;

struct MachineMemory : testing::Test {
  MachineMemory() {
    write("proc/meminfo", "MemTotal:        1048576 kB\nMemFree:          500000 kB\n");
    write("proc/self/cgroup", "1:name=systemd:/other\n0::/system.slice/relay.service\n");
  }
  ~MachineMemory() override { std::filesystem::remove_all(root); }

  void write(const Path& path, std::string_view text) const {
    create_directories((root / path).parent_path());
    std::ofstream(root / path) << text;
  }

  Path root = Path(testing::TempDir()) / ("machine-" + std::to_string(getpid()));
};

TEST_F(MachineMemory, IsTheLeastOfTheMachinesAndOfEachControlGroupAboveTheRelay) {
  EXPECT_EQ(machine_memory(root), 1024 * kMegabyte);
  write("sys/fs/cgroup/system.slice/relay.service/memory.max", "max\n");
  write("sys/fs/cgroup/memory.max", "4294967296\n");
  EXPECT_EQ(machine_memory(root), 1024 * kMegabyte);
  write("sys/fs/cgroup/system.slice/memory.max", "536870912\n");
  EXPECT_EQ(machine_memory(root), 512 * kMegabyte);
  write("sys/fs/cgroup/memory.max", "268435456\n");
  EXPECT_EQ(machine_memory(root), 256 * kMegabyte);
}

TEST(MemoryForUsers, LeavesRoomForTheSystemAndTheProfiles) {
  EXPECT_EQ(memory_for_users(1024 * kMegabyte, 40 * kMegabyte), 600 * kMegabyte);
  EXPECT_EQ(memory_for_users(1024 * kMegabyte, 900 * kMegabyte), 64 * kMegabyte);
}

TEST(Heap, TellsWhatAThreadHolds) {
  const size_t before = held_by_this_thread();
  std::vector<void*> blocks;
  for (const size_t size : {size_t{1000}, size_t{100'000}, 20 * kMegabyte}) {
    for (size_t sum = 0; sum < 20 * kMegabyte; sum += size) {
      blocks.push_back(mi_malloc(size));
    }
  }
  EXPECT_GE(held_by_this_thread(), before + 60 * kMegabyte);
  EXPECT_LT(held_by_this_thread(), before + 80 * kMegabyte);
  std::ranges::for_each(blocks, mi_free);
  EXPECT_LT(held_by_this_thread(), before + 2 * kMegabyte);
}

}  // namespace
}  // namespace refract::io
