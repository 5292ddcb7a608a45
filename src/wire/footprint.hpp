#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include <cstdlib>
namespace refract {
inline int knob(const char* n, int d) { const char* v = getenv(n); return v ? atoi(v) : d; }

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
  friend class Fetcher;

  static void fetch(uintptr_t at, size_t lines) {
    for (; lines > 0; --lines, at += kLine) {
      __builtin_prefetch(reinterpret_cast<const void*>(at));  // NOLINT(performance-no-int-to-ptr)
    }
  }

  size_t count_ = 0;
  // The address of a run's first line, plus the number of further ones.
  std::array<uintptr_t, 19> runs_;
};

// Fetches footprints a few lines at a time. A core has only about sixteen lines on their way, and
// stalls at a request for more. So a footprint costs little only if other work lies between its parts.
class Fetcher {
 public:
  // Beyond its capacity it notes nothing.
  void add(const Footprint& footprint) {
    for (size_t i = 0; i < footprint.count_ && count_ < runs_.size(); ++i) {
      runs_[count_++] = footprint.runs_[i];
    }
  }

  void advance() { fetch(kStep); }
  void finish() { fetch(SIZE_MAX); }

 private:
  static inline const size_t kStep = knob("STEP", 12);
  static inline const bool kL2 = knob("L2", 0);

  void fetch(size_t most) {
    constexpr size_t kLine = Footprint::kLine;
    while (count_ > 0 && most > 0) {
      uintptr_t& run = runs_[count_ - 1];
      const size_t lines = std::min(run % kLine + 1, most);
      if (kL2) { for (size_t i = 0; i < lines; ++i) __builtin_prefetch((char*)run + i * kLine, 0, 2); } else
      Footprint::fetch(run / kLine * kLine, lines);
      count_ -= lines > run % kLine ? 1 : 0;
      run += lines * kLine - lines;
      most -= lines;
    }
  }

  size_t count_ = 0;
  std::array<uintptr_t, 40> runs_;
};

}  // namespace refract
