#pragma once

// The forwarding decision for a frame from the link.

#include "tap/path/client_side.hpp"
#include "tap/path/compose.hpp"
#include "tap/path/decoy_side.hpp"
#include "tap/path/detour.hpp"
#include "tap/path/flights.hpp"
#include "tap/path/holes.hpp"
#include "tap/path/old_socket.hpp"
#include "tap/path/reuse.hpp"
#include "tap/path/reversed.hpp"
#include "tap/path/sampling.hpp"
#include "tap/path/unlocated.hpp"

namespace refract::tap {

// A decoy that missed its RSTs retransmits at ever longer intervals, each twice the last.
inline Duration linger_of(const Entry& entry) {
  constexpr uint64_t kLongest = backplane::kLongestBackoff.count();
  const uint64_t pause = uint64_t{entry.longest_pause} << kPauseUnitBits;
  return Duration(std::clamp<uint64_t>(3 * pause, backplane::kLinger.count(), kLongest));
}

inline void note_silenced(Entry& entry, Instant now) {
  const auto unit = static_cast<uint16_t>(now.time_since_epoch().count() >> kPauseUnitBits);
  if (entry.decoy_was_reset) {
    entry.longest_pause = std::max<uint16_t>(entry.longest_pause, unit - entry.silenced_at);
  }
  entry.silenced_at = unit;
}

inline Verdict onward_from(Side side) {
  return side == Side::kClient ? Verdict::kToDecoy : Verdict::kToClient;
}

inline uint32_t flow_label_of(const uint8_t* ip) {
  return ip[0] >> 4 == 6 ? raw::load_be32(ip) & 0xfffff : 0;
}

// Whether the packet in scratch was sent before the entry's last. A successor that went on from it
// would use an IP ID again, or a flow label that its socket has left.
inline bool was_overtaken(const Scratch& scratch, const Entry& entry) {
  constexpr uint32_t kIpv6Header = 40;
  const uint8_t* ip = frame::at(scratch.head, scratch.layout.ip);
  if (ip[0] >> 4 == 4) {
    return frame::is_overtaken(raw::load_be16(ip + 4), raw::load_be16(&entry.last.bytes[4]));
  }
  const uint8_t* tcp = frame::at(scratch.head, scratch.layout.transport);
  const uint8_t* last_tcp = &entry.last.bytes[kIpv6Header];
  const uint32_t behind = has_timestamps(tcp) && has_timestamps(last_tcp)
                              ? raw::load_be32(last_tcp + 24) - raw::load_be32(tcp + 24)
                              : 0;
  if (behind != 0) {
    return behind < backplane::kLongestQueue / 1ms;
  }
  return entry.left_label != 0 && flow_label_of(ip) == entry.left_label &&
         scratch.layout.ack == entry.acknowledged;
}

// The gate's memory of what was last sent in the decoy's name, for a successor.
inline void record_sent(const Scratch& scratch, Entry& entry, Instant now) {
  const Layout& layout = scratch.layout;
  if (layout.has(Layout::kRst)) {
    // Nobody may speak after a reset, even if its sender dies before it has released the flow.
    record_headers(scratch, now, entry.last);
    return;
  }
  if (entry.next_seq == 0 || seq_before(entry.next_seq, layout.seq_end())) {
    entry.next_seq = layout.seq_end();
  }
  entry.fin_sent |= layout.has(Layout::kFin);
  // A packet that was overtaken would leave a successor waiting for bytes that will not come again.
  constexpr uint32_t kMostOvertaken = 1 << 20;
  if (entry.acknowledged == 0 ||
      (entry.acknowledged - layout.ack - 1 >= kMostOvertaken && !was_overtaken(scratch, entry))) {
    const uint32_t label = entry.acknowledged == 0 ? 0 : flow_label_of(entry.last.bytes.data());
    if (label != flow_label_of(frame::at(scratch.head, layout.ip))) {
      entry.left_label = label;
    }
    entry.acknowledged = layout.ack;
    record_headers(scratch, now, entry.last);
  }
}

// Gives the RST that a decoy's frame has become a header that leads there, and says whether it has
// one. The frame's own labels may lead to the client, so the daemon then hands it to the other
// taps.
inline bool relabel(Host& host) {
  Layout& layout = host.scratch.layout;
  auto& link = *reinterpret_cast<LinkHeader*>(&host.scratch.outer);
  if (const LinkHeader* known = find_decoy_link(host)) {
    raw::assign(link, *known);
    return replace_front(host, layout.ip, link);
  }
  read_link_header(host.scratch, link);
  if (!has_labels(link)) {
    return true;
  }
  layout.end = host.size();
  copy_to_checker(host, hash_of(host, layout.flow), HelloCopy::Part::kReset);
  return false;
}

REFRACT_VERIFIED_ONCE uint32_t turn_against_decoy(Context context) {
  return with_host(context, [](Host& host) {
    host.scratch.counters.add(Count::kResets);
    const FlowKey& key = host.scratch.layout.flow.key;
    return turn_into_reset(host, key.client, key.decoy, 64) && relabel(host);
  });
}

inline Verdict reset_decoy(Host& host) {
  return turn_against_decoy(host) != 0 ? Verdict::kToDecoy : Verdict::kDrop;
}

// A packet of the decoy that must not reach the client. One that is not for the relay becomes a
// RST, since any earlier one may have been lost or inexact.
inline Verdict silence(Host& host, Entry& entry, FlowState state, Instant now) {
  const Layout& layout = host.scratch.layout;
  host.scratch.counters.add(Count::kSilenced);
  if (layout.has(Layout::kRst) || !layout.has(Layout::kAck)) {
    // The decoy has no socket, and the client still sends by another link.
    entry.expires = std::max(entry.expires, now + backplane::kLongestBackoff);
    return Verdict::kDrop;
  }
  note_silenced(entry, now);
  if (state.phase == Phase::kClosed) {
    entry.expires = std::max(entry.expires, now + linger_of(entry));
  } else if (entry.unkept != 0 && layout.payload_size() > 0 &&
             seq_before(entry.keep_to - entry.unkept, layout.seq_end()) &&
             seq_before(layout.seq, entry.keep_to)) {
    entry.unkept =
        seq_before(layout.seq_end(), entry.keep_to) ? entry.keep_to - layout.seq_end() : 0;
    return Verdict::kToBackplane;
  }
  if (entry.is_tentative()) {
    return Verdict::kDrop;
  }
  entry.decoy_was_reset = true;
  return reset_decoy(host);
}

// XDP can fork only one copy for the backplane, so the daemon sends the second.
inline void mirror_again(Host& host, Hash hash, FlowState state, Side side) {
  if (state.phase == Phase::kWatched && host.shared.peer(state.owner).lossy) {
    host.scratch.hello.watcher = state.owner;
    host.scratch.hello.number = side == Side::kDecoy ? state.packets : 0;
    copy_to_checker(host, hash, HelloCopy::Part::kMirrored);
  }
}

inline Verdict from_decoy(Host& host, Entry& entry, bool may_detour, Instant now) {
  FlowState state = entry.state();
  if (may_detour && takes_detour(host, entry, state, now)) {
    host.scratch.counters.add(Count::kStrays);
    return Verdict::kToBackplane;
  }
  const bool is_gate = entry.gate == host.shared.self.id.node;
  if (state.phase == Phase::kWatched && is_gate) {
    // The step that races the claim: whichever comes first decides about this packet.
    state = FlowState::of(raw::fetch_add(entry.state_word, FlowState::kOnePacket));
    if (state.phase == Phase::kWatched) {
      record_sent(host.scratch, entry, now);
      host.scratch.counters.add(Count::kMirrored);
      return Verdict::kToClientAndBackplane;
    }
  }
  if (state.phase == Phase::kReleased || !could_be_of(host.scratch, entry, now)) {
    // Only a socket sends data, so this shows a later connection as well as its SYN-ACK would.
    if (state.phase == Phase::kClosed && host.scratch.layout.payload_size() > 0 &&
        !entry.superseded) {
      entry.superseded = true;
    }
    return Verdict::kToClient;
  }
  if (state.silences()) {
    return silence(host, entry, state, now);
  }
  // Only the gate may let a watched flow's decoy be heard.
  host.scratch.counters.add(Count::kStrays);
  entry.has_strayed = 1;
  return Verdict::kToBackplane;
}

// Whether the decoy's packet accepts a later connection on the entry's ports. It passes, as it
// would on an ordinary flow. It may be forged, so the entry stays, and silences the old socket as
// before.
inline bool accepts_later_connection(Host& host, Entry& entry, Instant now) {
  const Layout& layout = host.scratch.layout;
  if (!layout.has(Layout::kSyn) || !layout.has(Layout::kAck)) {
    return false;
  }
  const bool is_another = layout.ack - 1 != entry.flow.client_isn;
  if (is_another) {
    close_if_abandoned(host, entry, now);
  }
  const bool is_closed = entry.state().phase == Phase::kClosed;
  entry.superseded |= is_closed;
  return is_another || is_closed;
}

// For the packet that scratch.layout describes. Only a whole segment that has come straight from
// the link may take a detour.
inline Verdict forward_located(Host& host, Side side, bool may_detour = false) {
  const Layout& layout = host.scratch.layout;
  const Hash hash = hash_of(host, layout.flow);
  if (side == Side::kDecoy && host.shared.decoys.contains(layout.flow.key.decoy)) {
    if (layout.payload_size() > 0) {
      note_segment(host, hash);
    }
    if (!layout.has(Layout::kSyn)) {
      keep_flight(host, hash.value);
    }
  }
  Entry* entry = find_entry(host, layout.flow, hash);
  if (side == Side::kDecoy && is_of_remnant(host, hash, entry)) {
    host.scratch.counters.add(Count::kSilenced);
    return layout.has(Layout::kRst) ? Verdict::kDrop : reset_decoy(host);
  }
  if (entry != nullptr) {
    const Instant now = host.now();
    if (entry->half_open && !is_of_old_socket(host.scratch, *entry, side, now)) {
      note_later_segment(*entry, layout, side);
    }
    if (!entry->is_live(now)) {
      revive_for_old_socket(host.scratch, *entry, side, now);
    }
    if (entry->is_live(now) &&
        (side == Side::kClient || !accepts_later_connection(host, *entry, now))) {
      const Verdict verdict = side == Side::kClient ? from_client(host, *entry, now)
                                                    : from_decoy(host, *entry, may_detour, now);
      // The decoy's packet may be of a later connection, which this tap has yet to be told of.
      if ((verdict == Verdict::kToClient || verdict == Verdict::kToClientAndBackplane) &&
          holds_back(host)) {
        return Verdict::kDrop;
      }
      if (verdict == Verdict::kToClientAndBackplane || verdict == Verdict::kToDecoyAndBackplane) {
        mirror_again(host, hash, entry->state(), side);
      }
      // A client's packet that merely passes may start a new connection on the same ports.
      if (verdict != onward_from(side)) {
        return verdict;
      }
    }
  }
  if (side == Side::kDecoy && layout.has(Layout::kSyn) && layout.has(Layout::kAck) &&
      host.shared.decoys_used.contains(layout.flow.key.decoy)) {
    look_for_reuse(host, hash.value);
  }
  copy_if_sampled(host, hash, side);
  if (side == Side::kDecoy && holds_back(host)) {
    return Verdict::kDrop;
  }
  const bool of_note =
      layout.has(Layout::kSyn) || side == Side::kClient || layout.payload_size() > 0;
  if (!of_note || !host.shared.decoys.contains(layout.flow.key.decoy)) {
    return onward_from(side);
  }
  if (layout.has(Layout::kSyn)) {
    note_syn(host, hash, side);
  } else if (side == Side::kClient) {
    follow_handshake(host, hash);
  } else {
    note_unwatched(host, hash);
  }
  return onward_from(side);
}

inline bool locate_whole_frame(Host& host, Side side) {
  host.scratch.counters.add(Count::kPackets);
  if (host.size() > host.shared.longest_frame && host.shared.longest_frame != 0) {
    host.scratch.counters.add(Count::kOverMtu);
  }
  // It fails only for an empty frame, in which nothing is then found.
  load_head(host, 0, host.size());
  return locate_frame(host.scratch.head, side, host.scratch.layout);
}

inline Verdict forward_from_client(Host& host) {
  if (!locate_whole_frame(host, Side::kClient)) {
    return forward_unlocated(host);
  }
  return is_from_silenced_decoy(host) ? Verdict::kDrop : forward_located(host, Side::kClient);
}

// A decoy's frame that is anything but a whole segment with short headers.
inline Verdict forward_unusual(Host& host) {
  Layout& layout = host.scratch.layout;
  FlowKey& key = layout.flow.key;
  const bool has_header = find_transport(host, 0);
  const bool is_icmp = layout.protocol == frame::kIcmp || layout.protocol == frame::kIcmpv6;
  if (!is_icmp && layout.protocol != frame::kTcp && !frame::is_in_chain(layout.protocol)) {
    return Verdict::kToClient;
  }
  const Fragment fragment(host);
  if (!has_header) {
    return layout.is_later_fragment ? fragment.follow_first() : Verdict::kToClient;
  }
  Verdict verdict = Verdict::kToClient;
  if (is_icmp) {
    verdict = forward_error(host);
  } else if (layout.end <= host.size() && read_tcp_start(host, key.decoy, key.client, layout.end)) {
    verdict = forward_located(host, Side::kDecoy);
  }
  fragment.lead(verdict);
  return verdict;
}

REFRACT_VERIFIED_ONCE uint32_t judge_unusual(Context context) {
  return static_cast<uint32_t>(with_host(context, forward_unusual));
}

inline Verdict forward_from_decoy(Host& host) {
  const Layout& layout = host.scratch.layout;
  if (locate_whole_frame(host, Side::kDecoy) && !layout.is_fragment) {
    if (layout.has(Layout::kSyn)) {
      note_next_hop(host);
    }
    return forward_located(host, Side::kDecoy, true);
  }
  const bool may_be_of_a_flow = layout.is_fragment || layout.has_extensions ||
                                layout.protocol == frame::kIcmp ||
                                layout.protocol == frame::kIcmpv6;
  return may_be_of_a_flow ? static_cast<Verdict>(judge_unusual(host)) : Verdict::kToClient;
}

}  // namespace refract::tap
