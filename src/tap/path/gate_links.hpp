#pragma once

// A gate that starts empty must have its dead flows' clients reset, and no frame may come that
// shows it their MPLS labels. So the other taps keep those for it, where a gate has the will.

#include "tap/path/tables.hpp"

namespace refract::tap {

// The daemon sends it.
inline void deposit_link(Host& host, const Entry& entry) {
  HelloCopy& copy = host.scratch.hello;
  raw::assign(copy.flow, entry.flow);
  raw::copy<sizeof entry.link>(&copy.packet, &entry.link);
  copy.time = host.now();
  copy.size = sizeof entry.link;
  copy.part = HelloCopy::Part::kGateLink;
  host.copy_hello(hash_of(host, entry.flow).among(host.shared.checkers));
}

// Of an entry whose gate is another tap.
inline bool keeps_gates_link(const Entry& entry) { return entry.will.size == sizeof entry.link; }

// For the GateLink in scratch.
REFRACT_VERIFIED_ONCE uint32_t hear_gate_link(Context context) {
  return with_host(context, [&](Host& host) {
    const auto& said = *reinterpret_cast<const backplane::GateLink*>(&host.scratch.request);
    static_assert(sizeof said.link == sizeof(LinkHeader));
    Entry* entry = find_entry(host, said.flow, hash_of(host, said.flow));
    if (entry == nullptr || entry->flow.client_isn != said.flow.client_isn ||
        entry->gate == host.shared.self.id.node) {
      return false;
    }
    if (host.scratch.header.number != host.shared.self.id.node) {
      raw::copy<sizeof said.link>(&entry->will.bytes, &said.link);
      entry->will.size = sizeof said.link;
    } else if (entry->state().phase == Phase::kClosed) {
      raw::copy<sizeof said.link>(&entry->link, &said.link);
      entry->gate = host.shared.self.id.node;
    }
    return true;
  });
}

}  // namespace refract::tap
