#pragma once

#include <algorithm>
#include <utility>

#include "wire/time.hpp"

namespace refract::relay {

// How much longer flows' packets wait on the way to a tap and back than urgent messages do.
//
// A short Measure travels with the packets, and pings go ahead of them. Only a full link makes a
// lasting difference between the two: distance, jitter and a busy shard delay both alike.
class QueueMeter {
 public:
  // Whether to send a Measure now. `ping` is how long the latest ping took. `lossy_at` is when
  // the link last lost a ping with no sign of a queue: it then loses packets whatever we send.
  bool sounds(Duration ping, Instant now, Instant lossy_at = Instant::min()) {
    if (now < sent_ + (is_answered_ ? kInterval : ping + kPatience)) {
      return false;
    }
    if (now > sent_ + kMemory) {
      queue_ = 0s;
    } else if (!is_answered_) {
      add(lossy_at > sent_ - kPatience ? 0s : kLongest);
    }
    sent_ = now;
    is_answered_ = false;
    return true;
  }

  void note_answer(Instant sent, Duration ping, Instant now) {
    if (sent == sent_ && !std::exchange(is_answered_, true)) {
      add(std::clamp(now - sent - ping, -kLongest, kLongest));
    }
  }

  [[nodiscard]] Duration queue() const { return queue_; }
  // A rougher figure, for a link that is seldom sounded.
  [[nodiscard]] Duration glimpse() const { return std::min(before_, latest_); }
  [[nodiscard]] Instant sounded() const { return sent_; }
  // The link may be dropping packets for lack of room. One bad trip is enough for that.
  [[nodiscard]] bool seems_full() const { return std::max(latest_, queue_) > kLong; }

 private:
  static constexpr Duration kInterval = 55ms;
  // So long after a ping would be back, it counts as dropped by a full buffer.
  static constexpr Duration kPatience = 150ms;
  static constexpr Duration kMemory = 1s;
  static constexpr Duration kLong = 25ms;
  static constexpr Duration kLongest = 50ms;

  void add(Duration sample) {
    before_ = std::exchange(latest_, sample);
    queue_ += (sample - queue_) / 8;
  }

  Instant sent_ = Instant::min();
  bool is_answered_ = true;
  Duration before_{};
  Duration latest_{};
  Duration queue_{};
};

}  // namespace refract::relay
