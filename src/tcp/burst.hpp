#pragma once

#include "tcp/kernel_clock.hpp"

namespace refract::tcp {

// Offsets in one direction's stream. The first byte is 0, and a FIN takes the offset after the
// last.
struct Range {
  int64_t start = 0;
  int64_t end = 0;

  [[nodiscard]] int64_t size() const { return end - start; }
  [[nodiscard]] bool contains(const Range& other) const {
    return start <= other.start && other.end <= end;
  }
};

// Bytes that Linux queues, sends and accounts for as one buffer, and that become segments only on
// their way out. Where bursts begin and end shows in PSH flags and short segments.
struct Burst : Range {
  Micros sent = 0;
  int32_t mss = 0;
  int32_t segments = 0;
  bool push = false;
  bool fin = false;

  bool sacked = false;
  bool lost = false;
  bool resent = false;  // and that copy is thought to be in flight
  bool ever_resent = false;
  uint32_t sent_stamp = 0;
  // Its number with BBR's DeliveryMeter. Zero: it has none.
  uint32_t sending = 0;

  [[nodiscard]] int64_t length() const { return size() - fin; }

  void cut_into_segments(int32_t size) {
    mss = size;
    segments = length() <= size ? 1 : static_cast<int32_t>((length() + size - 1) / size);
  }

  // Removes the first `length` bytes and returns them. The flags stay with the rest.
  Burst take_front(int64_t length) {
    Burst front = *this;
    front.end = start += length;
    front.push = front.fin = false;
    return front;
  }
};

}  // namespace refract::tcp
