#pragma once

#include <map>

#include "tap/entries.hpp"

namespace refract::tap {

// Finds successors for the flows of which this tap is the gate, and whose owner is gone.
class Orphans {
 public:
  Orphans(Shared& shared, Courier& courier) : shared_(shared), courier_(courier) {}

  void note(Entry& entry, Instant now);
  void offer(uint64_t shards_up, Instant now);
  [[nodiscard]] size_t size() const { return orphans_.size(); }

 private:
  // When an orphan was first offered, and is next.
  struct Offers {
    Instant first = kNever;
    Instant due;
  };

  [[nodiscard]] bool is_orphan(const Entry& entry, Instant now) const;
  void take_back_unused(Instant now);
  bool is_isolated(uint64_t shards_up, Instant now);

  Shared& shared_;
  Courier& courier_;
  std::map<Entry*, Offers> orphans_;
  uint64_t offers_ = 0;
  // The most shards that were lately heard at once.
  uint64_t most_up_ = 0;
  Instant most_up_at_;
  Instant calm_at_;
};

}  // namespace refract::tap
