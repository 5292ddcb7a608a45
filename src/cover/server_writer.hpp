#pragma once

#include <span>

#include "cover/burst.hpp"

namespace refract::cover {

// A kernel refuses a write when it needs a new buffer, so a short one is refused far more often
// than its size suggests. So each takes this many bytes more of the socket's room.
inline constexpr uint32_t kWriteCost = 4096;

struct Written {
  uint16_t content = 0;
  // The last of the fetches that it holds any of.
  uint16_t fetch = 0;
  // The heads and the answers that end in it.
  uint16_t milestones = 0;
  // It holds only a head.
  bool is_bodiless = false;
};

// The records in which a server answers requests that were made together.
//
// While the socket has room, each portion leaves in records of its own. Once it is full, frames
// queue up: heads first, then two portions of each answer. They leave back to back in full records,
// which hides where one object ends. That is how nginx writes.
std::vector<Written> write_answers(std::span<const Burst::Fetch> fetches, Framing framing,
                                   const Congestion& congestion);

}  // namespace refract::cover
