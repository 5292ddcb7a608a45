#pragma once

// The decision for a frame from the backplane. Everything is answered here, without the daemon.

#include "tap/path/carried.hpp"
#include "tap/path/pings.hpp"
#include "tap/path/requests.hpp"

namespace refract::tap {

inline Verdict dispatch(Exchange exchange) {
  const backplane::Header& header = exchange.scratch.header;
  if (header.kind == Kind::kPong) {
    hear_pong(exchange);
    return Verdict::kDrop;
  }
  const bool fresh = exchange.peer().channel.is_fresh(exchange.host.shared.self, header);
  uint64_t to_boot = exchange.peer().channel.boot;
  if (header.kind == Kind::kPing) {
    to_boot = exchange.request<backplane::Ping>().boot;
    answer_ping(exchange, fresh);
  } else if (!fresh) {
    exchange.scratch.counters.add(Count::kReplayed);
    return Verdict::kDrop;
  } else if (backplane::carries_packet(header.kind)) {
    const Verdict verdict = handle_carried(exchange);
    if (verdict != Verdict::kReply) {
      return verdict;
    }
  } else if (!handle_request(exchange)) {
    return Verdict::kDrop;
  }
  return exchange.send_reply(to_boot) ? Verdict::kReply : Verdict::kDrop;
}

// Whether scratch.outer starts a whole UDP datagram for this tap.
inline bool is_for_tap(const Host& host) {
  const uint8_t* outer = host.scratch.outer.data();
  const uint8_t* ip = outer + frame::kEthernetSize;
  return raw::load_be16(outer + 12) == frame::kIpv4Type && ip[0] == 0x45 &&
         (raw::load_be16(ip + 6) & 0x3fff) == 0 && ip[9] == frame::kUdp &&
         raw::load<uint32_t>(ip + 16) == host.shared.address &&
         raw::load_be16(ip + frame::kIpv4Size + 2) == host.shared.port;
}

// The size of the body of a request that a tap takes, or else 0.
inline uint32_t size_of_request(backplane::Kind kind) {
  using namespace backplane;
  switch (kind) {
    case Kind::kPing:
      return sizeof(Ping);
    case Kind::kPong:
      return sizeof(Pong);
    case Kind::kWatch:
      return sizeof(Watch);
    case Kind::kClaim:
      return sizeof(Claim);
    case Kind::kOwn:
      return sizeof(Own);
    case Kind::kRelease:
      return sizeof(Release);
    case Kind::kRestore:
      return sizeof(Restore);
    case Kind::kRestoreReply:
      return sizeof(Reply);
    case Kind::kInquiry:
    case Kind::kInquiryReply:
      return sizeof(Inquiry);
    default:
      return 0;
  }
}

// Loads the datagram's header and body, and checks them.
inline bool load_authentic(Host& host) {
  using namespace backplane;
  Scratch& scratch = host.scratch;
  const Header& header = scratch.header;
  if (!host.load<kHeaderSize>(kOuterSize, &scratch.header, kHeaderSize) ||
      kBodyOffset + header.size != host.size()) {
    return false;
  }
  scratch.request.pad(header.size);
  return (carries_packet(header.kind) || header.size == size_of_request(header.kind)) &&
         host.load<kMaxPacket>(kBodyOffset, &scratch.request, header.size) &&
         is_authentic(host.shared.self, header, scratch.request.data());
}

inline Verdict answer(Host& host) {
  if (!host.load<kOuterSize>(0, &host.scratch.outer, kOuterSize) || !is_for_tap(host)) {
    return Verdict::kToKernel;
  }
  const uint32_t sender =
      load_authentic(host) ? host.shared.find_peer(host.scratch.header.from) : Shared::kNoPeer;
  if (sender == Shared::kNoPeer) {
    host.scratch.counters.add(Count::kForged);
    return Verdict::kDrop;
  }
  const Verdict verdict = dispatch({host, host.scratch, static_cast<uint16_t>(sender), host.now()});
  return verdict == Verdict::kAsFromDecoy ? forward(host, Side::kDecoy) : verdict;
}

}  // namespace refract::tap
