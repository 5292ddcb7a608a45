#pragma once

#include <array>
#include <vector>

#include "cover/visit.hpp"

namespace refract::client {

constexpr float ratio(Duration part, Duration whole) {
  return static_cast<float>(part.count()) / static_cast<float>(whole.count());
}

// The near future is cut into bins, which widen as less is known. Bin i ends where i + 1 begins.
inline constexpr Duration kTick = 40ms;
inline constexpr std::array kBinTicks{0,  2,  3,  4,  5,  6,  7,  8,  10, 12,  14, 16,
                                      19, 22, 25, 31, 37, 44, 53, 65, 80, 105, 140};
inline constexpr size_t kBins = kBinTicks.size() - 1;

// In seconds.
constexpr float start_of(size_t bin) { return ratio(kBinTicks[bin] * kTick, 1s); }
constexpr float width_of(size_t bin) { return start_of(bin + 1) - start_of(bin); }

// Bytes in each bin of the near future.
using Series = std::array<float, kBins>;

// Of the bins that are over by `until`.
float total(const Series& series, Duration until = Duration::max());

// The room that records will have: those from the client when they leave, and those from the relay
// when they arrive.
struct Forecast {
  Series up{};
  Series down{};

  void add(const Forecast& other, float times = 1);
  // Puts room downward off until a flow with that many bytes a second has brought it.
  void slow_to(float rate);
};

// When each step of a visit is likely, counted from the connection's SYN and allowing for TCP's
// slow start.
class Timeline {
 public:
  Timeline() = default;
  // The flow is expected to break at the record that brings the server's bytes to `horizon`.
  Timeline(const cover::Visit& visit, Duration round_trip, uint64_t horizon = UINT64_MAX);

  // Adds the steps from `position` on, for a flow that has come `elapsed` along this timeline.
  void project(cover::PerSide<size_t> position, Duration elapsed, Forecast& into) const;

  // Duration::max() for a step that does not exist.
  [[nodiscard]] Duration time_of(cover::Side side, size_t step) const;
  // When the client closes.
  [[nodiscard]] Duration end() const {
    return slots_.client.empty() ? 0s : slots_.client.back().at;
  }
  // The server's bytes up to the end of that step of its.
  [[nodiscard]] uint64_t end_of(size_t step) const { return slots_.server.at(step).end; }
  // Until the relay's records first leave a longer silence than `gap`.
  [[nodiscard]] Duration steady_until(size_t position, Duration gap) const;
  // In that side's records until then.
  [[nodiscard]] float room(cover::Side sender, Duration until = Duration::max()) const;
  // The part of the client's that lies in its first cookie. A tunnel's first flow cannot use that.
  [[nodiscard]] float cookie_room() const { return cookie_room_; }
  // About what the client sends, without its acknowledgements.
  [[nodiscard]] float sent_bytes() const;
  // About what the whole connection puts on the wire.
  [[nodiscard]] float wire_bytes() const { return wire_bytes_; }

 private:
  struct Slot {
    Duration at;
    float room;
    uint32_t end;
  };

  cover::PerSide<std::vector<Slot>> slots_;
  float wire_bytes_ = 0;
  float cookie_room_ = 0;
};

}  // namespace refract::client
