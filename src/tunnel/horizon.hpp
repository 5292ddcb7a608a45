#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>

namespace refract::tunnel {

// How far into a flow records still arrive. Some censors freeze or reset every flow after 15 to
// 20 KB, and then most of a visit's room is of no use.
class Horizon {
 public:
  // A flow never delivered its record that ends at `end`.
  void broke(uint64_t end) {
    breaks_.insert(std::ranges::upper_bound(breaks_, end), end);
    breaks_.resize(std::min(breaks_.size(), kRemembered));
  }
  // True if that is as far as some flow broke.
  bool reached(uint64_t end) {
    const size_t before = breaks_.size();
    breaks_.erase(breaks_.begin(), std::ranges::upper_bound(breaks_, end));
    return breaks_.size() < before;
  }
  // From now on it takes one more break.
  void doubt() { breaks_.resize(std::min(breaks_.size(), kEvidence - 1)); }

  // Several flows have broken by this offset, and none has got so far since.
  [[nodiscard]] uint64_t limit() const {
    return breaks_.size() < kEvidence ? UINT64_MAX : breaks_[kEvidence - 1];
  }

 private:
  static constexpr size_t kEvidence = 3;
  static constexpr size_t kRemembered = 8;

  // The earliest, in order.
  absl::InlinedVector<uint64_t, kRemembered + 1> breaks_;
};

}  // namespace refract::tunnel
