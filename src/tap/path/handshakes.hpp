#pragma once

// What a tap does for a connection that may yet turn out to be tagged: it remembers the SYN, the
// SYN-ACK and the time of the ACK, and copies the hello. None of it can change where the packet
// goes.

#include "tap/path/decoy_links.hpp"
#include "tap/path/hello_start.hpp"

namespace refract::tap {

// Copies the headers of the packet in scratch, unless IPv6 extensions make them too long.
inline void record_headers(const Scratch& scratch, Instant now, backplane::Passed& to) {
  const uint32_t size = scratch.layout.payload - scratch.layout.ip;
  // The copy runs over the two bytes behind the array, which are set next.
  const uint8_t copies = to.copies;
  raw::copy<sizeof to - sizeof to.time>(reinterpret_cast<uint8_t*>(&to) + sizeof to.time,
                                        &scratch.head.bytes[raw::opaque(scratch.layout.ip) % 32]);
  to.time = now;
  to.size = size <= backplane::Passed::kMaxSize ? size : 0;
  to.copies = copies;
}

inline void note_syn(Host& host, Hash hash, Side side) {
  Layout& layout = host.scratch.layout;
  if (layout.has(Layout::kAck) != (side == Side::kDecoy)) {
    return;
  }
  layout.flow.client_isn = side == Side::kClient ? layout.seq : layout.ack - 1;
  if (side == Side::kClient) {
    note_decoy_link(host);
  }
  Handshake* handshake = find_handshake(host, layout.flow, hash, side);
  if (handshake == nullptr || handshake->flow.client_isn != layout.flow.client_isn) {
    handshake = handshake != nullptr ? handshake : evict_handshake(host, hash);
    if (handshake == nullptr) {
      return;
    }
    raw::assign(handshake->flow, layout.flow);
    handshake->side = side;
    handshake->hello_size = 0;
    handshake->sent = Handshake::Sent::kSyn;
    handshake->flight = 0;
    handshake->packet.copies = 0;
  }
  record_headers(host.scratch, host.now(), handshake->packet);
  handshake->packet.copies += handshake->packet.copies < UINT8_MAX ? 1 : 0;
  read_link_header(host.scratch, handshake->link);
}

inline uint32_t microseconds_since(const Handshake& syn, Instant now) {
  return static_cast<uint64_t>((now - syn.packet.time).count()) / 1000;
}

// A decoy takes its first round trip from this ACK, and under BBR its pace.
inline void note_bare_ack(Host& host, Handshake& syn) {
  const Layout& layout = host.scratch.layout;
  if (syn.sent == Handshake::Sent::kSyn && layout.seq == syn.flow.client_isn + 1) {
    syn.sent = Handshake::Sent::kAck;
    syn.step_us = microseconds_since(syn, host.now());
  }
}

inline void note_data(Host& host, Handshake& syn) {
  if (syn.sent != Handshake::Sent::kData) {
    syn.step_us =
        syn.sent == Handshake::Sent::kAck ? microseconds_since(syn, host.now()) - syn.step_us : 0;
    syn.sent = Handshake::Sent::kData;
  }
}

// The size of the hello that starts in this segment, if it could bear a tag, or else 1. It is 0 if
// the hello has been cut before the tag's end, so that the checker has to join its pieces.
inline uint32_t candidate_size(const Head& head, const Layout& layout) {
  const uint8_t* record = frame::at(head, layout.payload);
  if (layout.payload + kHelloSessionId > Head::kSize || record[0] != kHandshakeRecord) {
    return 1;
  }
  if (layout.payload_size() < kHelloTagEnd || 5U + raw::load_be16(record + 3) < kHelloTagEnd) {
    return 0;
  }
  return could_bear_tag(record) ? std::min(9 + raw::load_be16(record + 7), UINT16_MAX) : 1;
}

inline void copy_to_checker(Host& host, Hash hash, HelloCopy::Part part) {
  const Layout& layout = host.scratch.layout;
  HelloCopy& copy = host.scratch.hello;
  copy.time = host.now();
  copy.size = layout.end - layout.ip;
  copy.part = part;
  if (!host.load<backplane::kMaxPacket>(layout.ip, &copy.packet, layout.end - layout.ip)) {
    host.scratch.counters.add(Count::kTooLong);
  } else if (!host.copy_hello(hash.among(host.shared.checkers))) {
    host.scratch.counters.add(Count::kRingFull);
  }
}

// For any segment of a client but its SYN.
inline void follow_handshake(Host& host, Hash hash) {
  constexpr uint32_t kLongestHello = 4096;
  // No TCP cuts a hello this early, so a tool has. It may have sent a fake one before.
  constexpr uint32_t kLeastSegment = 500;
  const Layout& layout = host.scratch.layout;
  Handshake* syn = find_handshake(host, layout.flow, hash, Side::kClient);
  if (syn == nullptr) {
    return;
  }
  if (layout.payload_size() == 0) {
    note_bare_ack(host, *syn);
    return;
  }
  note_data(host, *syn);
  const uint32_t offset = layout.seq - (syn->flow.client_isn + 1);
  if (offset == 0) {
    syn->hello_size = candidate_size(host.scratch.head, layout);
  }
  const bool is_cut = offset != 0 && offset < kLeastSegment && syn->hello_size > offset;
  const uint32_t hello_size = is_cut ? 0 : syn->hello_size;
  if (hello_size == 1 || offset >= (hello_size == 0 ? kLongestHello : hello_size)) {
    return;
  }
  HelloCopy& copy = host.scratch.hello;
  raw::assign(copy.flow, syn->flow);
  raw::assign(copy.syn, syn->packet);
  copy.hello_wait_us = syn->step_us;
  copy.payload = layout.payload - layout.ip;
  if (offset == 0) {
    host.scratch.counters.add(Count::kHellos);
  }
  using enum HelloCopy::Part;
  copy_to_checker(host, hash, hello_size == 0 ? kEarly : offset == 0 ? kFirst : kLater);
}

}  // namespace refract::tap
