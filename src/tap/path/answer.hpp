#pragma once

// The decision for a frame from the backplane. Everything is answered here, without the daemon.

#include "tap/path/carried.hpp"
#include "tap/path/emits.hpp"
#include "tap/path/holding.hpp"
#include "tap/path/pings.hpp"
#include "tap/path/requests.hpp"

namespace refract::tap {

// The kernel checks a frame against the client port's MTU before it is split. The reply keeps as
// much of the padding as XDP can send, so that it tries the way back too.
inline bool answer_measure(Exchange& exchange) {
  const uint32_t size = exchange.host.size();
  const uint32_t limit = exchange.host.shared.longest_frame;
  backplane::Header& header = exchange.scratch.header;
  header.kind = Kind::kMeasured;
  header.size = std::min<uint32_t>(size - kBodyOffset, backplane::kMaxBody);
  header.number = (limit != 0 && limit < size ? limit : size) - kOuterSize;
  return exchange.host.load<backplane::kMaxBody>(kBodyOffset, &exchange.scratch.reply, header.size);
}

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
  } else if (header.kind == Kind::kWardenPing) {
    to_boot = exchange.request<backplane::WardenPing>().boot;
    answer_warden(exchange, fresh);
  } else if (!fresh) {
    exchange.scratch.counters.add(Count::kReplayed);
    return Verdict::kDrop;
  } else if (backplane::carries_packet(header.kind)) {
    const Verdict verdict = handle_carried(exchange);
    if (verdict != Verdict::kReply) {
      return verdict;
    }
    to_boot = exchange.peer().channel.boot;  // it may now be for another
  } else if (header.kind == Kind::kCollect) {
    if (!answer_collect(exchange)) {
      return Verdict::kDrop;
    }
  } else if (header.kind == Kind::kMeasure) {
    if (!answer_measure(exchange)) {
      return Verdict::kDrop;
    }
  } else if (header.kind == Kind::kGateLink) {
    hear_gate_link(exchange.host);
    return Verdict::kDrop;
  } else if (header.kind >= Kind::kHearsay) {
    if (!handle_hearsay(exchange)) {
      return Verdict::kDrop;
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

// The Verdict for a stray that has been unwrapped.
REFRACT_VERIFIED_ONCE uint32_t forward_stray(Context context) {
  return static_cast<uint32_t>(with_host(context, [](Host& host) {
    return locate_whole_frame(host, Side::kDecoy) ? forward_located(host, Side::kDecoy)
                                                  : Verdict::kDrop;
  }));
}

inline Verdict answer(Host& host) {
  // The outer headers, and the first message's version and kind.
  constexpr uint32_t kStart = kOuterSize + offsetof(backplane::Header, size);
  if (!host.load<kStart>(0, &host.scratch.outer, std::min(+kStart, host.size())) ||
      host.size() < kOuterSize || !is_for_tap(host)) {
    return Verdict::kToKernel;
  }
  if (static_cast<Kind>(host.scratch.outer[kStart - 1]) == Kind::kEmit) {
    return emit_all(host);
  }
  const uint32_t sender = authenticate(host, kOuterSize);
  if (sender == Shared::kNoPeer) {
    return Verdict::kDrop;
  }
  const Verdict verdict = dispatch({host, host.scratch, static_cast<uint16_t>(sender), host.now()});
  return verdict == Verdict::kAsFromDecoy ? static_cast<Verdict>(forward_stray(host)) : verdict;
}

}  // namespace refract::tap
