#pragma once

#include <algorithm>
#include <utility>

#include "wire/time.hpp"

namespace refract::tunnel {

// How far a relay reads a destination ahead of what it has sent. The client orders room only for
// what has been read, so too little slows a download. But whatever the destination says next, as
// after a seek in a video, waits behind all of it.
//
// So a stream that has more to send than it may hold gets two seconds of its best recent rate. The
// mean rate would not do, since that falls with the limit itself.
class ReadAhead {
 public:
  void sent(size_t bytes, size_t unsent, Instant now) {
    if (now - began_ >= kSample) {
      const size_t wanted = std::exchange(bytes_, 0) * (kHeld / 1ms) / ((now - began_) / 1ms);
      began_ = now;
      best_ = std::max(best_, wanted);
      limit_ = std::max(limit_, wanted);
      samples_ = unsent > limit_ / 2 ? samples_ + 1 : 0;
      if (samples_ == kSamples) {
        limit_ = std::max(std::exchange(best_, 0), kLeast);
        samples_ = 0;
      }
    }
    bytes_ += bytes;
  }

  [[nodiscard]] size_t limit() const { return limit_; }

 private:
  // Most pages' answers are then known in one go.
  static constexpr size_t kFirst = 2 << 20;
  static constexpr size_t kLeast = 512 << 10;
  static constexpr Duration kHeld = 2s;
  static constexpr Duration kSample = 500ms;
  static constexpr unsigned kSamples = 5;

  size_t limit_ = kFirst;
  size_t best_ = 0;
  size_t bytes_ = 0;
  Instant began_{};
  // In a row, at whose end the stream was over half full.
  unsigned samples_ = 0;
};

}  // namespace refract::tunnel
