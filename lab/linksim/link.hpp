#pragma once

#include <cstdint>
#include <optional>
#include <random>

#include "linksim/cross_traffic.hpp"
#include "wire/time.hpp"

namespace refract::linksim {

struct LinkSpec {
  Duration delay{};
  Duration jitter{};           // a uniform extra delay of up to this much
  double loss = 0;             // the share of frames lost at random
  double reordering = 0;       // the share of frames that later ones may overtake
  Duration hold{};             // for this long
  double bits_per_second = 0;  // 0 for no limit
  Duration buffer{};           // a frame that would wait longer than this for the line is dropped
  CrossTraffic others;
  bool has_priority = true;
};

// One direction of one link: a tail-drop queue, a line with a rate, then a delay that keeps order.
// An urgent frame skips the queue, and delays those that come after it.
class Link {
 public:
  explicit Link(uint64_t seed) : random_(seed) {}

  void set(const LinkSpec& spec) { spec_ = spec; }

  // When a frame that enters at `sent` leaves the far end, if it does.
  std::optional<Instant> carry(Instant sent, size_t bytes, bool is_urgent = false);

  [[nodiscard]] uint64_t lost() const { return lost_; }
  [[nodiscard]] uint64_t overflowed() const { return overflowed_; }

 private:
  double uniform();

  LinkSpec spec_;
  std::mt19937_64 random_;
  Instant line_free_{};
  Instant last_arrival_{};
  Instant last_urgent_arrival_{};
  uint64_t lost_ = 0;
  uint64_t overflowed_ = 0;
};

}  // namespace refract::linksim
