#pragma once

// A census of the tap's own link. It only reads, before anything is decided about a frame.

#include "io/tap/xdp/census_copy.hpp"
#include "tap/path/xdp_host.hpp"

namespace refract::tap {

REFRACT_VERIFIED_ONCE uint32_t copy_if_counted(Context context, uint32_t side) {
  return with_host(context, [&](Host& host) {
    const io::CountedFrame<BPF_FUNC_xdp_load_bytes> frame{Context(host), host.size()};
    const census::Step step = frame.step(host.scratch.head, host.scratch.layout);
    if (step == census::Step::kNone || census::sender_of(step) != static_cast<Side>(side)) {
      return true;
    }
    void* ring = look_up<void>(rings, kCensusRing);
    return ring != nullptr && frame.copy_to(ring);
  });
}

// A census whose process has died ends once its ring is full.
inline void show_to_census(Host& host, Side side) {
  if (host.shared.takes_census) [[unlikely]] {
    if (copy_if_counted(host, static_cast<uint32_t>(side)) == 0) {
      host.shared.takes_census = false;
    }
  }
}

}  // namespace refract::tap
