#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>

namespace refract::tunnel {

// A set of numbers, kept as sorted half-open ranges that do not touch.
class RangeSet {
 public:
  // Returns how many of the numbers were new.
  uint64_t add(uint64_t begin, uint64_t end);

  // The least number from `from` on that is not in the set.
  [[nodiscard]] uint64_t first_missing(uint64_t from = 0) const;
  [[nodiscard]] bool contains(uint64_t number) const { return first_missing(number) != number; }
  [[nodiscard]] size_t range_count() const { return ranges_.size(); }

 private:
  struct Range {
    uint64_t begin;
    uint64_t end;
  };

  absl::InlinedVector<Range, 2> ranges_;
};

}  // namespace refract::tunnel
