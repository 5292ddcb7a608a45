#pragma once

#include <algorithm>

#include "wire/bytes.hpp"
#include "wire/time.hpp"

namespace refract::tunnel {

// How much of its relay a tunnel may use, as the relay tells it. docs/design/overload.md has the
// rules.
struct Seat {
  enum class Size : uint8_t {
    // Any flows that it likes. A tunnel starts with this.
    kLarge,
    // The same for now, while others wait for it.
    kTurn,
    // Enough for a chat.
    kSmall,
    // The same, and it is in line for a large one.
    kInLine,
  };

  // A small seat's flows start this far apart.
  static constexpr Duration kFlowGap = 400ms;
  // A stream with so much waiting needs a large seat.
  static constexpr uint64_t kBulk = 16'000;
  // A relay takes a client that is silent for a minute to have gone.
  static constexpr Duration kLongestAway = 45s;

  static Seat parse(ByteView body) {
    Reader in(body);
    const auto size = std::min(static_cast<Size>(in.u8()), Size::kInLine);
    const std::chrono::seconds wait(in.u16());
    return {size, wait, std::min<Duration>(1s * (in.remaining() > 0 ? in.u8() : 0), kLongestAway)};
  }
  [[nodiscard]] Bytes store() const {
    const auto seconds = static_cast<uint16_t>(std::min<int64_t>(wait / 1s, UINT16_MAX));
    return Writer().u8(static_cast<uint8_t>(size)).u16(seconds).u8(away / 1s).take();
  }

  Size size = Size::kLarge;
  // For one in line: about how long until its turn.
  Duration wait{};
  // For so long it need not listen for that. Its place is kept, and it then asks again.
  Duration away{};
};

}  // namespace refract::tunnel
