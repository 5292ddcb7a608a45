#pragma once

// The Host in the kernel, and its maps. The daemon makes the maps, so only their names count here.

#include <linux/bpf.h>

#include "tap/path/shared.hpp"

extern "C" {
struct MapName {
  int (*type)[BPF_MAP_TYPE_ARRAY];
};
[[gnu::section(".maps"), gnu::used]] MapName shared, scratch, flow_buckets, flows, syn_buckets,
    handshakes, noted, shelves, archive_ring, flight_ring, queues, pair_keys, rings, ports,
    client_fork, decoy_fork, stray_fork, split1, split2, split3, split4;
}

namespace refract::tap {

// libbpf's declarations of the kernel's helpers are C only.
template <typename Result, typename... Args>
Result call(bpf_func_id helper, Args... args) {
  return reinterpret_cast<Result (*)(Args...)>(helper)(args...);
}

template <typename T>
T* look_up(MapName& map, uint32_t index) {
  return call<T*>(BPF_FUNC_map_lookup_elem, &map, &index);
}

#define REFRACT_VERIFIED_ONCE extern "C" [[gnu::noinline]]
using Context = xdp_md*;

class Host {
 public:
  Host(xdp_md* context, Shared& memory, Scratch& working)
      : shared(memory), scratch(working), context_(context) {}

  Shared& shared;
  Scratch& scratch;

  operator Context() const { return context_; }

  static Instant now() { return Instant(Duration(call<int64_t>(BPF_FUNC_ktime_get_boot_ns))); }

  static Bucket* flow_bucket(uint32_t index) { return look_up<Bucket>(flow_buckets, index); }
  static Entry* flow(uint32_t index) { return look_up<Entry>(flows, index); }
  static Bucket* handshake_bucket(uint32_t index) { return look_up<Bucket>(syn_buckets, index); }
  static Handshake* handshake(uint32_t index) { return look_up<Handshake>(handshakes, index); }
  static Notes* notes(uint32_t index) { return look_up<Notes>(noted, index); }
  static Shelf* shelf(uint32_t index) { return look_up<Shelf>(shelves, index); }
  static Archived* archived(uint32_t index) { return look_up<Archived>(archive_ring, index); }
  static FlightPacket* flight_packet(uint32_t index) {
    return look_up<FlightPacket>(flight_ring, index);
  }
  static Queue* queue(uint32_t index) { return look_up<Queue>(queues, index); }
  static const backplane::PairKey* key_of(uint16_t node) {
    return look_up<backplane::PairKey>(pair_keys, node);
  }

  [[nodiscard]] uint32_t size() const {
    return pointer(context_->data_end) - pointer(context_->data);
  }

  template <uint32_t Most>
  bool load(uint32_t offset, void* to, uint32_t count) {
    return transfer<Most>(BPF_FUNC_xdp_load_bytes, offset, to, count);
  }
  template <uint32_t Most>
  bool store(uint32_t offset, const void* from, uint32_t count) {
    return transfer<Most>(BPF_FUNC_xdp_store_bytes, offset, from, count);
  }

  bool move_front(int32_t count) {
    return call<long>(BPF_FUNC_xdp_adjust_head, context_, count) == 0;
  }

  bool cut_to(uint32_t count) {
    const auto change = static_cast<int32_t>(count - size());
    return change <= 0 && call<long>(BPF_FUNC_xdp_adjust_tail, context_, change) == 0;
  }

  bool copy_hello(uint32_t checker) {
    void* ring = look_up<void>(rings, ring_for(context_->rx_queue_index, checker, shared.checkers));
    const uint64_t size = raw::opaque(scratch.hello.bytes_used());
    if (ring == nullptr || size > sizeof(HelloCopy) ||
        call<long>(BPF_FUNC_ringbuf_output, ring, &scratch.hello, size, BPF_RB_NO_WAKEUP) != 0) {
      return false;
    }
    if (!scratch.hello.is_sample()) {
      wake_if_asleep(ring, shared.checker_sleeps[raw::opaque(uint64_t{checker}) % kRings]);
    }
    return true;
  }

 private:
  // A wake-up costs the frame two interrupts. The flag is read after the copy is committed, and the
  // checker reads its rings after it has set the flag, so one of the two sees the other.
  static void wake_if_asleep(void* ring, bool& sleeps) {
    if (!raw::peek(sleeps)) {
      return;
    }
    if (void* blank = call<void*>(BPF_FUNC_ringbuf_reserve, ring, uint64_t{8}, uint64_t{0})) {
      raw::poke(sleeps, false);
      call<void>(BPF_FUNC_ringbuf_discard, blank, BPF_RB_FORCE_WAKEUP);
    }
  }

  // The verifier turns these 32-bit fields into pointers, and must see each load as it stands.
  static uint8_t* pointer(const uint32_t& field) {
    return raw::opaque(reinterpret_cast<uint8_t*>(uint64_t{raw::peek(field)}));
  }

  template <uint32_t Most>
  bool transfer(bpf_func_id helper, uint32_t offset, const void* buffer, uint32_t count) {
    uint64_t last = raw::opaque(uint64_t{count} - 1);
    if (last >= Most) {
      return false;
    }
    return call<long>(helper, context_, offset, buffer, raw::opaque(last) + 1) == 0;
  }

  xdp_md* context_;
};

// The look-ups never fail.
template <typename Step>
auto with_host(Context context, Step step) {
  auto* memory = look_up<Shared>(shared, 0);
  auto* working = look_up<Scratch>(scratch, 0);
  using Result = std::invoke_result_t<Step, Host&>;
  if (memory == nullptr || working == nullptr) {
    return Result{};
  }
  // A caller would not pass an argument that the optimiser finds unused, and the verifier wants it.
  Host host(raw::opaque(context), *memory, *working);
  return step(host);
}

}  // namespace refract::tap
