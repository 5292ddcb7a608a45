#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

namespace refract {

// Where the memory lies that something will need when it is next called. Its parts note that while
// they are in the cache. All of it can then be fetched at once, where following the pointers would
// wait for each in turn. An address that has gone stale does no harm.
class Footprint {
 public:
  static constexpr size_t kLine = 64;

  void clear() { count_ = 0; }

  // Beyond its capacity it notes nothing.
  void add(const void* start, size_t size) {
    const auto at = reinterpret_cast<uintptr_t>(start);
    if (at != 0 && count_ < runs_.size()) {
      runs_[count_++] = at / kLine * kLine | std::min((at % kLine + size - 1) / kLine, kLine - 1);
    }
  }
  template <typename T>
  void add(const T* object) {
    add(object, sizeof(T));
  }

  void fetch() const {
    for (size_t i = 0; i < count_; ++i) {
      fetch(runs_[i] / kLine * kLine, runs_[i] % kLine + 1);
    }
  }
  static void fetch(const void* start, size_t size) {
    fetch(reinterpret_cast<uintptr_t>(start), (size + kLine - 1) / kLine);
  }

 private:
  static void fetch(uintptr_t at, size_t lines) {
    for (; lines > 0; --lines, at += kLine) {
      __builtin_prefetch(reinterpret_cast<const void*>(at));  // NOLINT(performance-no-int-to-ptr)
    }
  }

  size_t count_ = 0;
  // The address of a run's first line, plus the number of further ones.
  std::array<uintptr_t, 19> runs_;
};

}  // namespace refract
