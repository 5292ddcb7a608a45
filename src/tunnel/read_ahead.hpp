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
//
// A limit that falls must not stop the reading, since a server gives up a reader that pauses for a
// minute. So a stream may always replace a part of what it has just sent.
class ReadAhead {
 public:
  void sent(size_t bytes, size_t unsent, Instant now) {
    note_room(bytes, unsent, now);
    if (now - began_ >= kSample) {
      const size_t rate = std::exchange(bytes_, 0) * 1000 / ((now - began_) / 1ms);
      const size_t wanted = rate * (kHeld / 1s);
      began_ = now;
      best_ = std::max(best_, wanted);
      limit_ = std::max(limit_, wanted);
      samples_ = unsent > limit_ / 2 ? samples_ + 1 : 0;
      starved_rate_ = samples_ == 0 ? rate : 0;
      if (samples_ == kSamples) {
        limit_ = std::max(std::exchange(best_, 0), kLeast);
        samples_ = 0;
      }
    }
    bytes_ += bytes;
  }

  [[nodiscard]] size_t limit() const { return limit_; }
  // Up to this many unsent bytes it may be refilled, whatever its limit and its share.
  [[nodiscard]] size_t refill_level() const { return refill_level_; }
  // In bytes a second, if the user has lately kept up with the destination. Otherwise 0.
  [[nodiscard]] size_t starved_rate() const { return starved_rate_; }

 private:
  // Most pages' answers are then known in one go.
  static constexpr size_t kFirst = 2 << 20;
  static constexpr size_t kLeast = 512 << 10;
  static constexpr Duration kHeld = 2s;
  static constexpr Duration kSample = 500ms;
  static constexpr unsigned kSamples = 5;
  // 25 KB a second. Linux wakes a server once a third of its send buffer is free, and that has at
  // most 4 MB by default.
  static constexpr Duration kPerRefilledByte = 40us;
  // Visits bring their room in bursts.
  static constexpr Duration kRefillBurst = 10s;

  void note_room(size_t bytes, size_t unsent, Instant now) {
    refilled_until_ = std::max(refilled_until_, now - kRefillBurst);
    const int64_t refill = std::clamp<int64_t>((now - refilled_until_) / kPerRefilledByte, 0,
                                               static_cast<int64_t>(bytes));
    refilled_until_ += refill * kPerRefilledByte;
    const size_t level = std::max(refill_level_, unsent + bytes) - bytes + refill;
    refill_level_ = std::min<size_t>(level, unsent + kRefillBurst / kPerRefilledByte);
  }

  size_t limit_ = kFirst;
  size_t best_ = 0;
  size_t bytes_ = 0;
  size_t starved_rate_ = 0;
  size_t refill_level_ = 0;
  Instant began_{};
  Instant refilled_until_{};
  // In a row, at whose end the stream was over half full.
  unsigned samples_ = 0;
};

}  // namespace refract::tunnel
