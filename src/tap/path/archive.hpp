#pragma once

// The gate's copies of what owners have lately sent. A successor has none of a dead relay's bytes,
// and asks here for those that the client lost. They are what the censor has already seen. Any tap
// also keeps here a client's last try while it cannot reach the owner.

#include "tap/path/compose.hpp"

namespace refract::tap {

inline Archived* place_in_archive(Host& host, uint32_t serial) {
  return host.archived(serial % host.shared.archive_size);
}

inline uint32_t next_serial(Host& host) { return raw::fetch_add(host.shared.archived, 1) + 1; }

// The place of the oldest packet of any flow.
inline Archived* take_place(Host& host, uint32_t serial) {
  Archived* place = place_in_archive(host, serial);
  if (place != nullptr) {
    // First, so that a reader of the old packet notices.
    raw::poke(place->serial, serial);
    raw::fence();
  }
  return place;
}

// Once other processors have gone far ahead, its place would be overwritten too soon.
inline bool has_reserved_serial(Host& host) {
  const uint32_t serial = host.scratch.emits.reserved;
  return serial != 0 && raw::peek(host.shared.archived) - serial < host.shared.archive_size / 64;
}

// The archive is far larger than any cache, and XDP cannot prefetch. But stores wait in the
// background, so the next place's lines arrive while an Emit's digest is computed.
inline void warm_archive(Host& host) {
  constexpr size_t kLine = 64;
  if (Archived* place =
          has_reserved_serial(host) ? take_place(host, host.scratch.emits.reserved) : nullptr) {
#pragma GCC unroll 24
    for (size_t at = kLine; at < sizeof place->packet; at += kLine) {
      raw::poke(place->packet[at], 0);
    }
  }
}

// Keeps the packet in scratch, which lies at `at` in the frame. Returns its serial, or `previous`
// if it is not kept.
inline uint32_t archive(Host& host, uint32_t previous, uint32_t at) {
  const Layout& layout = host.scratch.layout;
  if (layout.payload_size() == 0) {
    return previous;
  }
  const uint32_t serial =
      has_reserved_serial(host) ? host.scratch.emits.reserved : next_serial(host);
  host.scratch.emits.reserved = next_serial(host);
  Archived* copy = take_place(host, serial);
  if (copy == nullptr) {
    return previous;
  }
  const uint32_t size = layout.end - layout.ip;
  copy->previous = previous;
  copy->seq = layout.seq;
  copy->payload_size = layout.payload_size();
  copy->size = size;
  return host.load<backplane::kMaxPacket>(at, &copy->packet, size) ? serial : previous;
}

// For a client's frame on its way to the owner. When this tap is heard again, the client's next try
// may be as far off as its first is past, and nothing but an acknowledgement brings it sooner.
inline void keep_if_unheard(Host& host, Entry& entry, Instant now) {
  const backplane::Header& header = host.scratch.header;
  if (header.kind == backplane::Kind::kDiverted && header.number == backplane::kInDoubt &&
      !host.scratch.layout.is_icmp &&
      now - host.shared.peer(entry.state().owner).heard > backplane::kKeptAfter) {
    entry.client.kept = archive(host, entry.client.kept, host.scratch.layout.ip);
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

REFRACT_VERIFIED_ONCE uint64_t search_archive(Context context, uint32_t serial, uint32_t seq) {
  return with_host(context, [&](Host& host) {
    return std::bit_cast<uint64_t>(find_archived(host, serial, seq));
  });
}

}  // namespace refract::tap
