#pragma once

// A census of the tap's own link. It only reads, before anything is decided about a frame.

#include "io/tap/xdp/census_copy.hpp"
#include "tap/path/xdp_host.hpp"

namespace refract::tap {

REFRACT_VERIFIED_ONCE uint32_t copy_if_counted(Context context, uint32_t side) {
  return with_host(context, [&](Host& host) {
    const io::CountedFrame<BPF_FUNC_xdp_load_bytes> frame{Context(host), host.size()};
    Layout& layout = host.scratch.layout;
    // It stays so unless the frame is located.
    layout.flow.key.decoy.port = 0;
    const census::Step step = frame.step(host.scratch.head, layout);
    const bool is_counted =
        host.shared.census_reads_records
            ? static_cast<Side>(side) == Side::kDecoy && layout.flow.key.decoy.port != 0 &&
                  host.shared.decoys.contains(layout.flow.key.decoy)
            : step != census::Step::kNone && census::sender_of(step) == static_cast<Side>(side);
    if (!is_counted) {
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
