#pragma once

// The egress step for a link frame on its way to the backplane. XDP can fork a frame only as it is,
// so the backplane's copy is wrapped here, and its entry says for whom.

#include "tap/path/archive.hpp"
#include "tap/path/forward.hpp"

namespace refract::tap {

// The live entry of the frame in scratch, if it came from that side.
inline Entry* entry_from(Host& host, Side side, Instant now) {
  Layout& layout = host.scratch.layout;
  if (!locate_frame(host.scratch.head, side, layout)) {
    return nullptr;
  }
  Entry* entry = find_entry(host, layout.flow, hash_of(host, layout.flow));
  return entry != nullptr && entry->is_live(now) ? entry : nullptr;
}

inline uint32_t owner_or_spare(Host& host, FlowState state, Instant now) {
  // A tap may have the place of an owner that has left.
  const Peer& owner = host.shared.peer(state.owner);
  return owner.is_live(now) && !owner.is_tap ? state.owner : host.shared.spare_relay;
}

// Sets the header's kind and number, and returns the receiver. The state may have changed since the
// frame was decided on, but not so that a decoy packet that passed counts as silenced: no claim can
// win before the relay has had its copy.
inline uint32_t describe(Host& host, Entry& entry, Side side, Instant now) {
  using backplane::Kind;
  backplane::Header& header = host.scratch.header;
  const FlowState state = entry.state();
  header.number = 0;
  if (side == Side::kClient && state.phase == Phase::kClosed) {
    header.kind = Kind::kStraggler;
    header.number = raw::load<uint32_t>(&entry.path);
    // A paused owner keeps its flows, but would drop this as too old when it woke.
    const Peer& owner = host.shared.peer(state.owner);
    return now - owner.heard > owner.patience + backplane::kSilence
               ? host.shared.spare_relay
               : owner_or_spare(host, state, now);
  }
  if (side == Side::kClient) {
    header.kind = state.silences() ? Kind::kDiverted : Kind::kFromClient;
    if (state.phase == Phase::kOwned && entry.doubt != Instant{}) {
      const Layout& layout = host.scratch.layout;
      header.number = layout.is_icmp || belongs(entry, layout, now)
                          ? backplane::kInDoubt
                          : backplane::kOfAnotherConnection;
    }
  } else if (const uint8_t number = detour_number(host.scratch.head); number != 0) {
    header.kind = Kind::kDetour;
    header.number = number;
  } else if (entry.gate != host.shared.self.id.node) {
    header.kind = Kind::kStray;
    // The relay knows where the gate is, if this tap does not.
    const uint32_t gate = host.shared.find_peer({entry.gate});
    if (gate != Shared::kNoPeer && host.shared.peer(gate).heard != Instant{}) {
      return gate;
    }
    return owner_or_spare(host, state, now);
  } else if (state.silences()) {
    header.kind = Kind::kSilenced;
  } else {
    header.kind = Kind::kFromDecoy;
    header.number = raw::fetch_add(entry.copies, 1) + 1;
  }
  return state.owner;
}

inline bool wrap_for(Host& host, Peer& peer, Instant now) {
  Scratch& scratch = host.scratch;
  const uint32_t offset = scratch.layout.ip;
  const uint32_t size = scratch.layout.end - offset;
  if (size > backplane::kMaxPacket) {
    scratch.counters.add(Count::kTooLong);
    return false;
  }
  const backplane::PairKey* key = host.key_of(peer.id.node);
  if (peer.heard == Instant{} || key == nullptr ||
      !host.load<backplane::kMaxPacket>(offset, &scratch.request, size) ||
      !host.move_front(static_cast<int32_t>(offset - kBodyOffset)) ||
      !host.cut_to(kBodyOffset + size)) {
    return false;
  }
  scratch.header.size = size;
  scratch.header.to = peer.id;
  scratch.header.time = now;
  scratch.request.pad(size);
  peer.channel.seal(host.shared.self, *key, scratch.header, scratch.request.data());
  raw::copy<16>(&scratch.outer, &peer.ethernet);
  return address_to(host, peer, scratch.request);
}

inline bool encapsulate(Host& host) {
  if (!load_head(host, 0, host.size())) {
    return false;
  }
  const Instant now = host.now();
  Side side = Side::kClient;
  Entry* entry = entry_from(host, side, now);
  if (entry == nullptr) {
    side = Side::kDecoy;
    entry = entry_from(host, side, now);
  }
  if (entry == nullptr) {
    return false;
  }
  const uint32_t receiver = describe(host, *entry, side, now);
  keep_if_unheard(host, *entry, now);
  return wrap_for(host, host.shared.peer(receiver), now);
}

}  // namespace refract::tap
