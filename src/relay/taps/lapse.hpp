#pragma once

#include <map>

#include "wire/time.hpp"

namespace refract::relay {

// For how long a majority's word has held that one tap has no lease (tap/path/lease.hpp).
class Lapse {
 public:
  // `taps` counts those of the region, the lapsed one too.
  void note_word(uint16_t giver, Instant until, size_t taps, Instant now);
  // So much time has passed that our clock did not count.
  void shorten(Duration by);

  // Whether it has had none from the one time to the other.
  [[nodiscard]] bool spans(Instant from, Instant to) const { return since_ <= from && to < until_; }

 private:
  std::map<uint16_t, Instant> words_;
  Instant since_ = kNever;
  Instant until_ = Instant::min();
};

}  // namespace refract::relay
