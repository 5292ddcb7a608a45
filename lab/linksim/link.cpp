#include "linksim/link.hpp"

#include <algorithm>

namespace refract::linksim {

double Link::uniform() { return std::uniform_real_distribution<double>()(random_); }

std::optional<Instant> Link::carry(Instant sent, size_t bytes) {
  if (spec_.bits_per_second > 0) {
    if (line_free_ - sent > spec_.buffer) {
      ++overflowed_;
      return std::nullopt;
    }
    const Duration on_line(static_cast<int64_t>(8e9 * bytes / spec_.bits_per_second));
    line_free_ = std::max(line_free_, sent) + on_line;
    sent = line_free_;
  }
  if (spec_.loss > 0 && uniform() < spec_.loss) {
    ++lost_;
    return std::nullopt;
  }
  const Duration jitter(static_cast<int64_t>(uniform() * spec_.jitter.count()));
  last_arrival_ = std::max(last_arrival_, sent + spec_.delay + jitter);
  const bool held = spec_.reordering > 0 && uniform() < spec_.reordering;
  return last_arrival_ + (held ? spec_.hold : 0ns);
}

}  // namespace refract::linksim
