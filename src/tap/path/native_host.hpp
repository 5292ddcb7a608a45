#pragma once

#include <functional>
#include <span>

#include "tap/path/shared.hpp"

namespace refract::tap {

// A tap's memory, whether it is mapped from the kernel or on the heap.
struct Tables {
  Shared* shared = nullptr;
  std::span<Bucket> flow_buckets;
  std::span<Entry> flows;
  std::span<Bucket> handshake_buckets;
  std::span<Handshake> handshakes;
  std::span<Archived> archive;
  std::span<FlightPacket> flight_ring;
  std::span<Queue> queues;
  std::span<Notes> notes;
  std::span<Shelf> shelves;
  // By the other node's id. Only those of nodes that have been listed are set.
  std::span<backplane::PairKey> pair_keys;
};

// Takes a copy for a checker, or says that there is no room.
using HelloRing = std::function<bool(uint32_t checker, const HelloCopy&)>;

// One frame's passage in user space.
class Host {
 public:
  // What a frame may grow by at its front, as on the most cramped XDP driver.
  static constexpr uint32_t kHeadroom = 88;

  // `frame` has kHeadroom writable bytes in front of it.
  Host(const Tables& tables, Scratch& working, const HelloRing& ring, MutableBytes frame,
       Instant now)
      : shared(*tables.shared),
        scratch(working),
        tables_(tables),
        ring_(ring),
        limit_(frame.data() - kHeadroom),
        frame_(frame),
        now_(now) {}

  Shared& shared;
  Scratch& scratch;

  [[nodiscard]] Instant now() const { return now_; }

  // The verifier makes XDP check these for null.
  Bucket* flow_bucket(uint32_t index) { return &tables_.flow_buckets[index]; }
  Entry* flow(uint32_t index) { return &tables_.flows[index]; }
  Bucket* handshake_bucket(uint32_t index) { return &tables_.handshake_buckets[index]; }
  Handshake* handshake(uint32_t index) { return &tables_.handshakes[index]; }
  Notes* notes(uint32_t index) { return &tables_.notes[index]; }
  Shelf* shelf(uint32_t index) { return &tables_.shelves[index]; }
  Archived* archived(uint32_t index) { return &tables_.archive[index]; }
  FlightPacket* flight_packet(uint32_t index) { return &tables_.flight_ring[index]; }
  Queue* queue(uint32_t index) {
    return index < tables_.queues.size() ? &tables_.queues[index] : nullptr;
  }
  [[nodiscard]] const backplane::PairKey* key_of(uint16_t node) const {
    return &tables_.pair_keys[node];
  }

  [[nodiscard]] MutableBytes frame() const { return frame_; }
  [[nodiscard]] uint32_t size() const { return static_cast<uint32_t>(frame_.size()); }

  // Both fail unless `count` is from 1 to Most and the bytes lie in the frame.
  template <uint32_t Most>
  bool load(uint32_t offset, void* to, uint32_t count) {
    return fits(offset, count, Most) && std::memcpy(to, &frame_[offset], count) != nullptr;
  }
  template <uint32_t Most>
  bool store(uint32_t offset, const void* from, uint32_t count) {
    return fits(offset, count, Most) && std::memcpy(&frame_[offset], from, count) != nullptr;
  }

  // Cuts bytes off the front, or with a negative count adds some.
  bool move_front(int32_t count) {
    if (count < limit_ - frame_.data() || count + int64_t{frame::kEthernetSize} > size()) {
      return false;
    }
    frame_ = {frame_.data() + count, static_cast<size_t>(int64_t{size()} - count)};
    return true;
  }

  bool cut_to(uint32_t count) {
    frame_ = frame_.first(std::min(count, size()));
    return size() == count;
  }

  bool copy_hello(uint32_t checker) { return ring_(checker, scratch.hello); }

 private:
  [[nodiscard]] bool fits(uint32_t offset, uint32_t count, uint32_t most) const {
    return count >= 1 && count <= most && size_t{offset} + count <= frame_.size();
  }

  const Tables& tables_;
  const HelloRing& ring_;
  uint8_t* limit_;
  MutableBytes frame_;
  Instant now_;
};

// The kernel's verifier walks inlined code again for each state that leads to it, and gives up at a
// million instructions. A function marked so is walked once. It takes a Context and at most four
// integers, and returns an integer.
#define REFRACT_VERIFIED_ONCE inline
using Context = Host&;

template <typename Step>
auto with_host(Context context, Step step) {
  return step(context);
}

}  // namespace refract::tap
