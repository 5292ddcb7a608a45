#pragma once

// The gate's copies of what owners have lately sent. A successor has none of a dead relay's bytes,
// and asks here for those that the client lost. They are what the censor has already seen.

#include "tap/path/compose.hpp"

namespace refract::tap {

inline Archived* place_in_archive(Host& host, uint32_t serial) {
  return host.archived(serial % host.shared.archive_size);
}

// Keeps the packet in scratch, which lies at `at` in the frame, in place of the oldest of any flow.
inline void archive(Host& host, Entry& entry, uint32_t at) {
  const Layout& layout = host.scratch.layout;
  if (layout.payload_size() == 0) {
    return;
  }
  const uint32_t serial = raw::fetch_add(host.shared.archived, 1) + 1;
  Archived* copy = place_in_archive(host, serial);
  if (copy == nullptr) {
    return;
  }
  // First, so that a reader of the old packet notices.
  raw::poke(copy->serial, serial);
  raw::fence();
  copy->previous = entry.archived;
  copy->seq = layout.seq;
  copy->payload_size = layout.payload_size();
  copy->size = layout.end;
  if (host.load<backplane::kMaxPacket>(at, &copy->packet, layout.end)) {
    entry.archived = serial;
  }
}

struct Found {
  // Of the packet that is now the frame's body, or 0 if the body is as it was.
  uint32_t size = 0;
  // Where an unfinished search goes on.
  uint32_t rest = 0;
};

// Searches a flow's packets, from `serial` back in time, for one that holds the byte `seq`.
inline Found find_archived(Host& host, uint32_t serial, uint32_t seq) {
  // Each step misses the cache, and untagged frames wait meanwhile.
  constexpr int kMostSteps = 128;
#pragma GCC unroll 1
  for (int step = 0; step < kMostSteps; ++step) {
    const Archived* copy = place_in_archive(host, serial);
    if (serial == 0 || copy == nullptr || raw::peek(copy->serial) != serial) {
      return {};
    }
    if (seq - copy->seq < copy->payload_size) {
      const uint32_t size = copy->size;
      const bool stored = host.store<backplane::kMaxPacket>(kBodyOffset, &copy->packet, size);
      raw::fence();
      return {.size = stored && raw::peek(copy->serial) == serial ? size : 0};
    }
    serial = copy->previous;
  }
  return {.rest = serial};
}

}  // namespace refract::tap
