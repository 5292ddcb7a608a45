#pragma once

// What a tap remembers to learn how its paths from the decoys lose and reorder packets.

#include <array>

#include "wire/time.hpp"

namespace refract::tap {

// A connection from a listed decoy whose segments are being counted. It holds no address.
struct alignas(64) SampledFlow {
  uint64_t hash = 0;
  // When the highest two segments passed.
  Instant last;
  Instant before_last;
  // When the first missing segment should have passed.
  Instant hole_due;
  uint32_t next_seq = 0;
  uint32_t hole_seq = 0;
  uint32_t hole_size = 0;
  // The longest so far.
  uint32_t segment_size = 1;
  bool has_hole = false;
};

// One decoy address's segments that were sent close between two others, and so showed their fate.
struct HoleCounts {
  // Of the address; 0 while the place is free.
  uint64_t mark = 0;
  uint64_t witnessed = 0;
  uint32_t lost = 0;
  // The segments that were lost directly behind those.
  uint32_t also_lost = 0;
  uint32_t reordered = 0;
  // Of the last reordered one. A mean would hide how the holds vary.
  uint16_t held_us = 0;
};

struct HoleTables {
  // So few that counting costs a busy link next to nothing.
  static constexpr uint32_t kFlows = 256;
  static constexpr uint32_t kDecoys = 16'384;

  std::array<SampledFlow, kFlows> flows{};
  std::array<HoleCounts, kDecoys> decoys{};
};

}  // namespace refract::tap
