#pragma once

// What the daemon's duties ask about entries and peers. They only read the flow table, and all that
// they remember can be found there again.

#include "tap/courier.hpp"
#include "tap/path/gate.hpp"

namespace refract::tap {

template <typename Visit>
void visit_all(const Tables& tables, size_t first_bucket, size_t end_bucket, Visit visit) {
  for (size_t bucket = first_bucket; bucket < end_bucket; ++bucket) {
    for (size_t way = 0; way < Bucket::kWays; ++way) {
      Entry& entry = tables.flows[bucket * Bucket::kWays + way];
      if (tables.flow_buckets[bucket].marks[way] != 0) {
        visit(entry);
      }
    }
  }
}

template <typename Visit>
void visit_live(const Tables& tables, size_t first_bucket, size_t end_bucket, Instant now,
                Visit visit) {
  visit_all(tables, first_bucket, end_bucket, [&](Entry& entry) {
    if (entry.is_live(now)) {
      visit(entry);
    }
  });
}

// The thread that pings reads no more than this at a time: about a millisecond's worth.
inline constexpr size_t kSweepBuckets = 1024;

// Visits the next slice from `next` on, with its expired entries. Returns whether it was the last.
template <typename Visit>
bool sweep(const Tables& tables, size_t& next, Visit visit) {
  const size_t end = std::min(next + kSweepBuckets, tables.flow_buckets.size());
  visit_all(tables, std::exchange(next, end), end, visit);
  return end == tables.flow_buckets.size();
}

template <typename Visit>
void visit_live(const Tables& tables, Instant now, Visit visit) {
  visit_live(tables, 0, tables.flow_buckets.size(), now, visit);
}

// In this time every other tap is pinged once.
inline Duration ping_round(const Shared& shared) {
  return backplane::kPingInterval * std::ssize(shared.taps.view());
}

// Another tap's data path does that, even with no daemon.
inline bool answers_pings(const Shared& shared, const Peer& tap, Instant now) {
  return now - tap.answered < backplane::kSilence + ping_round(shared);
}

// Whether another tap both pings us and answers our pings.
inline bool is_in_touch(const Shared& shared, const Peer& tap, Instant now) {
  return tap.is_live(now) && answers_pings(shared, tap, now);
}

// At each tick, so as to stay inside a peer's replay window and socket buffer.
inline constexpr size_t kMostDatagrams = 2048;

}  // namespace refract::tap
