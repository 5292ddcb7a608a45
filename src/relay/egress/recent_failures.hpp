#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include "wire/time.hpp"

namespace refract::relay {

// What has lately failed to answer, such as an address or a name server. It is only for ordering
// attempts, never for refusing one, so a wrong entry costs time at most. It holds only hashes.
class RecentFailures {
 public:
  template <typename Key>
  void note(const Key& key, Instant now) {
    if (until_.size() >= kMost) {
      absl::erase_if(until_, [&](const auto& each) { return each.second <= now; });
      if (until_.size() > kMost / 2) {
        until_.clear();
      }
    }
    until_[absl::HashOf(key)] = now + kLife;
  }

  template <typename Key>
  void forget(const Key& key) {
    until_.erase(absl::HashOf(key));
  }

  template <typename Key>
  [[nodiscard]] bool contains(const Key& key, Instant now) const {
    const auto found = until_.find(absl::HashOf(key));
    return found != until_.end() && found->second > now;
  }

 private:
  static constexpr size_t kMost = 8192;
  static constexpr Duration kLife = 5min;

  absl::flat_hash_map<size_t, Instant> until_;
};

}  // namespace refract::relay
