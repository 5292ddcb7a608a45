#pragma once

#include <absl/container/flat_hash_set.h>

#include "crypto/key.hpp"

namespace refract::relay {

// The public-key tags that a shard has lately been offered, so that a replay stays a plain flow.
// Most flows use tokens, which their tunnel remembers, so this reaches back for hours.
class SpentTags {
 public:
  // False if the tag was spent already.
  bool spend(const crypto::Key& tag_secret) {
    if (newer_.size() == kGeneration) {
      older_ = std::exchange(newer_, {});
    }
    const uint64_t mark = Reader(tag_secret).u64();
    return !older_.contains(mark) && newer_.insert(mark).second;
  }

 private:
  static constexpr size_t kGeneration = 100'000;

  absl::flat_hash_set<uint64_t> older_;
  absl::flat_hash_set<uint64_t> newer_;
};

}  // namespace refract::relay
