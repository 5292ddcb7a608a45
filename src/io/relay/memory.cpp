#include "io/relay/memory.hpp"

#include <algorithm>
#include <fstream>

#include "wire/error.hpp"

namespace refract::io {

size_t machine_memory(const Path& root) {
  std::string name;
  size_t kilobytes = 0;
  if (!(std::ifstream(root / "proc/meminfo") >> name >> kilobytes) || name != "MemTotal:") {
    throw Error("cannot read the machine's memory from /proc/meminfo");
  }
  size_t least = kilobytes << 10;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::")) {
      continue;
    }
    Path folder = root / "sys/fs/cgroup";
    for (const Path& part : Path(line.substr(3))) {
      folder /= part.relative_path();
      // A group with no limit says "max".
      if (size_t bytes = 0; std::ifstream(folder / "memory.max") >> bytes) {
        least = std::min(least, bytes);
      }
    }
  }
  return least;
}

// A quarter is for the allocator's waste and for sockets' buffers, which Linux by default keeps
// under a tenth of the machine's memory.
size_t memory_for_users(size_t machine, size_t profiles) {
  constexpr size_t kForTheSystem = 128 << 20;
  const size_t taken = machine / 4 + kForTheSystem + profiles;
  // A relay that is too small for its profiles still serves a few users.
  return std::max(machine - std::min(taken, machine), machine / 16);
}

}  // namespace refract::io
