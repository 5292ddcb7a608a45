#pragma once

// What a tap notes of a flow's packets for a successor, where the last header does not tell it. It
// is part of the format in messages.hpp. Zeros mean that nothing is known.

#include <array>
#include <cstdint>

#include "wire/time.hpp"

namespace refract::backplane {

// A time on a tap's clock, in about milliseconds. It wraps after 52 days.
struct Stamp {
  static constexpr int kUnitBits = 20;

  uint32_t units = 0;

  static Stamp of(Instant time) {
    return {static_cast<uint32_t>(time.time_since_epoch().count() >> kUnitBits)};
  }
  [[nodiscard]] bool is_known() const { return units != 0; }
  [[nodiscard]] Duration since(Stamp other) const {
    return static_cast<int32_t>(units - other.units) * Duration(1 << kUnitBits);
  }
  [[nodiscard]] Instant near(Instant time) const { return time + since(of(time)); }
};

struct alignas(8) History {
  struct Block {
    uint32_t start = 0;
    uint32_t end = 0;
  };

  // The client's bytes that were SACKed, in no order. A block stays until its place is needed.
  std::array<Block, 5> sacked{};
  // When new bytes were last sent or acknowledged.
  Stamp advanced;
  // When the client's last segment passed. Every tap keeps this, and only the gate the rest.
  Stamp heard;

  // The last segment that asks for an answer: bytes, a FIN, or a probe, which has no length.
  uint32_t seq = 0;
  uint16_t length = 0;
  uint16_t size = 0;  // with its options
  Stamp sent;
  Stamp sent_before;  // the one before it
  // So many in a row were repeats that started at `seq`, and the first of them passed then.
  Stamp first_repeat;
  uint8_t repeats = 0;
  uint8_t flags = 0;  // of the last

  // Of full segments, with their options.
  uint16_t mss = 0;
};

}  // namespace refract::backplane
