#include "linksim/link.hpp"

#include <algorithm>

namespace refract::linksim {

double Link::uniform() { return static_cast<double>(random_()) * 0x1p-64; }

std::optional<Instant> Link::carry(Instant sent, size_t bytes, bool is_urgent) {
  const bool skips = is_urgent && spec_.has_priority && spec_.bits_per_second > 0;
  if (spec_.bits_per_second > 0) {
    if (!skips && line_free_ - sent > spec_.buffer) {
      ++overflowed_;
      return std::nullopt;
    }
    const Duration on_line(static_cast<int64_t>(8e9 * bytes / spec_.bits_per_second));
    line_free_ = std::max(line_free_, sent) + on_line;
    sent = skips ? sent + on_line : line_free_;
  }
  if (spec_.loss > 0 && uniform() < spec_.loss) {
    ++lost_;
    return std::nullopt;
  }
  const Duration jitter(static_cast<int64_t>(uniform() * spec_.jitter.count()));
  Instant& last = skips ? last_urgent_arrival_ : last_arrival_;
  last = std::max(last, sent + spec_.others.wait_at(sent) + spec_.delay + jitter);
  const bool held = spec_.reordering > 0 && uniform() < spec_.reordering;
  return last + (held ? spec_.hold : 0ns);
}

}  // namespace refract::linksim
