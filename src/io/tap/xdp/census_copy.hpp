#pragma once

// How the kernel copies the frames that a census reads into its ring.

#include <linux/bpf.h>

#include "census/step.hpp"

namespace refract::io {

struct CensusCopy {
  static constexpr uint32_t kMost = 1600;

  int64_t boot_nanoseconds;
  // Of the whole frame.
  uint32_t size;
  ByteArray<kMost> start;
};

// For a mirror port, one for each processor.
struct CensusScratch {
  Head head;
  Layout layout;
};

#ifdef __bpf__
template <typename Result, typename... Args>
Result help(bpf_func_id helper, Args... args) {
  return reinterpret_cast<Result (*)(Args...)>(helper)(args...);
}

// `Load` is the helper that reads this kind of frame.
template <bpf_func_id Load>
struct CountedFrame {
  void* context;
  uint32_t size;

  census::Step step(Head& head, Layout& layout) const {
    head.size = size;
    return load<Head::kSize>(&head.bytes) ? census::step_of(head, layout) : census::Step::kNone;
  }

  // False if the ring is full.
  bool copy_to(void* ring) const {
    auto* copy = help<CensusCopy*>(BPF_FUNC_ringbuf_reserve, ring, sizeof(CensusCopy), uint64_t{0});
    if (copy == nullptr) {
      return false;
    }
    copy->boot_nanoseconds = help<int64_t>(BPF_FUNC_ktime_get_boot_ns);
    copy->size = load<CensusCopy::kMost>(&copy->start) ? size : 0;
    help<void>(BPF_FUNC_ringbuf_submit, copy, BPF_RB_NO_WAKEUP);
    return true;
  }

  template <uint64_t Most>
  bool load(void* to) const {
    const uint64_t last = raw::opaque(std::min<uint64_t>(size, Most) - 1);
    return last < Most && help<long>(Load, context, 0, to, raw::opaque(last) + 1) == 0;
  }
};
#endif

}  // namespace refract::io
