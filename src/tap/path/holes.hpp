#pragma once

// Counts the holes in the decoys' streams, in ordinary flows above all. A relay's packets do not
// cross the path that makes them, so it is told their rates. Only the decoy's side can make a hole
// here: what a censor drops is sent again without one.

#include "tap/path/tables.hpp"

namespace refract::tap {

// Null if the table is full there.
inline HoleCounts* hole_counts_of(Shared& shared, const Endpoint& decoy) {
  constexpr uint32_t kProbes = 8;
  const Hash hash = Hash::of({.decoy = decoy}, shared.hash_seed);
  const uint64_t mark = hash.value | 1;
#pragma GCC unroll 1
  for (uint64_t i = 0; i < kProbes; ++i) {
    HoleCounts& counts =
        shared.holes.decoys[raw::opaque((hash.value >> 32) + i) % HoleTables::kDecoys];
    const uint64_t there = raw::peek(counts.mark);
    if (there == mark || (there == 0 && raw::swap_if(counts.mark, 0, mark))) {
      return &counts;
    }
  }
  return nullptr;
}

// `late` is by how much the segment missed its place in the stream, and `behind` how many
// directly behind it were missing too.
inline void count_segment(Shared& shared, const Endpoint& decoy, Duration late,
                          uint32_t behind = 0) {
  // Older segments fade, by half each time that so many have been counted.
  constexpr uint64_t kMemory = 1 << 19;
  // A later one was sent again.
  constexpr Duration kLongestHold = 10ms;
  HoleCounts* counts = hole_counts_of(shared, decoy);
  if (counts == nullptr) {
    return;
  }
  if (late > kLongestHold) {
    ++counts->lost;
    counts->also_lost += behind;
  } else if (late > 0ns) {
    ++counts->reordered;
    counts->held_us = static_cast<uint64_t>(late.count()) / 1000;
  }
  if (raw::fetch_add(counts->witnessed, 1) == kMemory) {
    raw::fetch_add(counts->witnessed, 0 - kMemory / 2);
    counts->lost /= 2;
    counts->also_lost /= 2;
    counts->reordered /= 2;
  }
}

// For a listed decoy's segment with a payload. A segment counts only if its two neighbours passed
// close together, whatever became of it, since a hole before a pause is filled unseen.
inline void note_segment(Host& host, Hash hash) {
  constexpr Duration kNeighbours = 500us;
  // One flow that overran a buffer must not speak for all.
  constexpr uint32_t kLongestBurst = 8;
  // After that another flow may have the place.
  constexpr Duration kIdle = 300ms, kLongestRepair = 2s;
  const Layout& layout = host.scratch.layout;
  const Instant now = host.now();
  SampledFlow& flow = host.shared.holes.flows[raw::opaque(hash.value) % HoleTables::kFlows];
  if (flow.hash != hash.value) {
    if (now - flow.last < (flow.has_hole ? +kLongestRepair : +kIdle)) {
      return;
    }
    flow.hash = hash.value;
    flow.has_hole = false;
    flow.segment_size = 1;
  } else if (seq_before(layout.seq, flow.next_seq)) {
    if (flow.has_hole && layout.seq == flow.hole_seq) {
      flow.has_hole = false;
      count_segment(
          host.shared, layout.flow.key.decoy, now - flow.hole_due,
          std::min((flow.hole_size - 1) / raw::peek(flow.segment_size), kLongestBurst - 1));
    }
    return;
  } else if (flow.has_hole) {
    // One at a time. The segments behind it count for nothing, as their holes would not.
    flow.has_hole = now - flow.hole_due < kLongestRepair;
  } else if (layout.seq == flow.next_seq && now - flow.before_last < kNeighbours) {
    count_segment(host.shared, layout.flow.key.decoy, 0ns);
  } else if (layout.seq != flow.next_seq && now - flow.last < kNeighbours) {
    flow.has_hole = true;
    flow.hole_seq = flow.next_seq;
    flow.hole_size = layout.seq - flow.next_seq;
    flow.hole_due = flow.last + Duration(static_cast<uint64_t>((now - flow.last).count()) / 2);
  }
  flow.next_seq = layout.seq_end();
  flow.segment_size = std::max<uint32_t>(flow.segment_size, flow.next_seq - layout.seq);
  flow.before_last = flow.last;
  flow.last = now;
}

inline void read_roughness(Shared& shared, backplane::WatchReply& into) {
  // One hole among the first few segments says little.
  constexpr uint64_t kDoubt = 50;
  const HoleCounts* counts = hole_counts_of(shared, into.flow.key.decoy);
  if (counts == nullptr) {
    return;
  }
  const auto share = [&](uint64_t count) {
    return std::min<uint64_t>(
        count * backplane::Roughness::kWhole / (raw::peek(counts->witnessed) + kDoubt), UINT16_MAX);
  };
  into.roughness.loss = share(counts->lost);
  into.roughness.reordering = share(counts->reordered);
  into.roughness.hold_us = counts->held_us;
  const uint64_t also_lost = raw::peek(counts->also_lost);
  into.bursts = also_lost * backplane::WatchReply::kEveryLoss / (also_lost + counts->lost + 1);
}

}  // namespace refract::tap
