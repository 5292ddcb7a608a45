#pragma once

// A relay that fears to be late with its claim asks the gate for a detour. The decoy's packets that
// may answer the offer then go round by the relay, which keeps them while it claims and else sends
// them back. The gate counts a packet only when it passes, so to the claim a detour is just a
// longer way from the decoy.

#include "tap/path/shared.hpp"

namespace refract::tap {

// XDP can tell its egress step nothing but the frame. So a frame on a detour gets a source address
// that no card has, and whose last byte is the packet's number.
inline constexpr uint32_t kDetourMark = 0xffffffff, kDetourMarkAt = 6, kDetourNumberAt = 11;

// Of the frame in scratch, or 0 if it is on no detour.
inline uint8_t detour_number(const Head& head) {
  return raw::load<uint32_t>(&head.bytes[kDetourMarkAt]) == kDetourMark
             ? head.bytes[kDetourNumberAt]
             : 0;
}

inline uint16_t detour_time(Instant now) { return backplane::reset_number(now); }

inline bool is_in_time(const backplane::Detour& detour, Instant now) {
  return static_cast<uint16_t>(detour_time(now) - detour.began) <
         detour_time(Instant(backplane::kLongestDetour));
}

// Requests may overtake each other, and a later one never names fewer bytes.
inline void ask_for_detour(Entry& entry, uint16_t from, uint16_t sender) {
  const FlowState state = entry.state();
  if (state.phase == Phase::kWatched && state.owner == sender) {
    entry.will.detour.from = std::max(entry.will.detour.from, from);
  }
}

// Whether the gate sends the decoy's frame in scratch round. A flow makes one detour at most. It
// lasts while any packet is away, even after a release, so that none overtakes another.
inline bool takes_detour(Host& host, Entry& entry, FlowState state, Instant now) {
  const Layout& layout = host.scratch.layout;
  backplane::Detour& detour = entry.will.detour;
  // A later connection on these ports has numbers beyond that.
  const uint32_t heard = layout.ack - entry.flow.client_isn;
  if (detour.from == 0 || state.silences() || heard > UINT16_MAX || layout.has(Layout::kSyn) ||
      layout.end - layout.ip > backplane::kMaxPacket) {
    return false;
  }
  if (detour.sent == 0) {
    if (state.phase != Phase::kWatched || !layout.has(Layout::kAck) || heard <= detour.from ||
        !host.shared.peer(state.owner).is_live(now)) {
      return false;
    }
    detour.began = detour_time(now);
  } else if (detour.sent == detour.returned || detour.sent == UINT8_MAX ||
             !is_in_time(detour, now)) {
    return false;
  }
  uint8_t* source = host.scratch.outer.data();
  raw::store(source, kDetourMark);
  source[kDetourNumberAt - kDetourMarkAt] = ++detour.sent;
  return host.store<6>(kDetourMarkAt, source, 6);
}

// Whether the packet of that number may go on to be judged. One that has been overtaken, or is so
// late that it may have been, is dropped: its timestamp would show that.
inline bool ends_detour(Entry& entry, uint32_t number, Instant now) {
  backplane::Detour& detour = entry.will.detour;
  if (number <= detour.returned || number > detour.sent || !is_in_time(detour, now)) {
    return false;
  }
  detour.returned = number;
  return true;
}

}  // namespace refract::tap
