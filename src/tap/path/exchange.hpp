#pragma once

#include "tap/path/gate.hpp"

namespace refract::tap {

using backplane::Kind;

// One authentic datagram in scratch, and the room for its reply.
struct Exchange {
  Host& host;
  Scratch& scratch;
  // A place in Shared::peers.
  uint16_t sender;
  Instant now;

  [[nodiscard]] Peer& peer() const { return host.shared.peer(sender); }
  [[nodiscard]] bool is_gate_of(const Entry& entry) const {
    return entry.gate == host.shared.self.id.node;
  }

  template <typename Body>
  [[nodiscard]] const Body& request() const {
    return *reinterpret_cast<const Body*>(&scratch.request);
  }

  template <typename Body>
  Body& reply(Kind kind = Body::kKind) {
    scratch.header.kind = kind;
    scratch.header.size = sizeof(Body);
    scratch.header.number = 0;
    auto& body = *reinterpret_cast<Body*>(&scratch.reply);
    raw::clear(body);
    return body;
  }

  template <typename Body = backplane::Reply>
  Body& reply_about(const FlowId& flow, Kind kind, Outcome outcome) {
    auto& body = reply<Body>(kind);
    raw::assign(body.flow, flow);
    body.status = outcome.status;
    body.epoch = outcome.entry != nullptr ? outcome.entry->voice().epoch : 0;
    return body;
  }

  // The frame changes size at its front, because not every driver leaves room behind it.
  bool send_reply(uint64_t to_boot) {
    backplane::Header& header = scratch.header;
    header.to = peer().id;
    header.time = now;
    scratch.reply.pad(header.size);
    peer().channel.seal_for(to_boot, host.shared.self, header, scratch.reply.data());
    uint8_t* addresses = scratch.request.data();
    reverse_ethernet(addresses, scratch.outer.data());
    raw::copy<16>(&scratch.outer, addresses);
    const uint32_t size = kBodyOffset + header.size;
    return (size <= host.size() ? host.cut_to(size)
                                : host.move_front(static_cast<int32_t>(host.size() - size))) &&
           host.store<backplane::kMaxPacket>(kBodyOffset, &scratch.reply, header.size) &&
           address_to(host, peer(), scratch.reply);
  }
};

}  // namespace refract::tap
