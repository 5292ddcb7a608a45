#pragma once

// A shard has thousands of flows, so each turn finds its flow's memory cold. One miss takes as long
// as twenty lines that are asked for together. Any address will do, even a stale or null one.

#include <cstddef>
#include <cstdint>

namespace refract {

inline constexpr size_t kCacheLine = 64;

// The size is fixed, because a loop's end would be mispredicted each time.
template <size_t Size = kCacheLine>
[[gnu::always_inline]] inline void prefetch(const void* start, ptrdiff_t offset = 0) {
  const uintptr_t at = reinterpret_cast<uintptr_t>(start) + offset;
#pragma GCC unroll 64
  for (size_t line = 0; line < Size; line += kCacheLine) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    __builtin_prefetch(reinterpret_cast<const void*>(at + line));
  }
}

// An object rarely starts where a line does.
template <typename T>
[[gnu::always_inline]] inline void prefetch_object(const T* object) {
  prefetch<sizeof(T) + kCacheLine / 2>(object);
}

}  // namespace refract
