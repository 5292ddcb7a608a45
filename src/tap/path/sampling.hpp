#pragma once

// Copies the headers of a few untagged flows for the daemon, which times their decoys
// (samples.hpp). It wakes nobody, and cannot change where the packet goes.

#include "tap/path/handshakes.hpp"

namespace refract::tap {

inline void copy_if_sampled(Host& host, Hash hash, Side side) {
  Sampling& sampling = host.shared.sampling;
  const Layout& layout = host.scratch.layout;
  if (static_cast<uint16_t>(hash.value >> 16) >= sampling.share || sampling.left <= 0 ||
      layout.is_icmp || !host.shared.decoys_used.contains(layout.flow.key.decoy)) {
    return;
  }
  // Two processors may both count the same one. The limit need not be exact.
  --sampling.left;
  HelloCopy& copy = host.scratch.hello;
  record_headers(host.scratch, host.now(), copy.syn);
  copy.time = copy.syn.time;
  copy.size = 0;
  copy.payload = layout.payload_size();
  copy.part =
      side == Side::kClient ? HelloCopy::Part::kClientSample : HelloCopy::Part::kDecoySample;
  copy.number = sampling.round;
  host.copy_hello(0);
}

}  // namespace refract::tap
