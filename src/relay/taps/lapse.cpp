#include "relay/taps/lapse.hpp"

#include <algorithm>
#include <ranges>
#include <vector>

namespace refract::relay {

void Lapse::note_word(uint16_t giver, Instant until, size_t taps, Instant now) {
  words_[giver] = until;
  if (words_.size() <= taps / 2) {
    return;
  }
  const auto given = std::views::values(words_);
  std::vector<Instant> ends(given.begin(), given.end());
  std::ranges::sort(ends, std::greater());
  since_ = now < until_ ? since_ : now;
  until_ = ends[taps / 2];
}

void Lapse::shorten(Duration by) {
  for (auto& [giver, until] : words_) {
    until -= by;
  }
  until_ = std::max(until_, Instant::min() + by) - by;
}

}  // namespace refract::relay
