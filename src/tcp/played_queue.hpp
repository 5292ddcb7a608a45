#pragma once

// Other people's queues between the taps and a decoy, as one connection plays them.

#include <memory>

#include "crypto/random.hpp"
#include "wire/time.hpp"

namespace refract::tcp {

// To the decoy, or from it.
enum class Way : uint8_t { kUp, kBack };

// How long a packet waits that meets a queue at this time.
struct QueueLength {
  Instant at;
  Duration wait{};
  // For the source to go on from, or 0.
  size_t place = 0;
};

// Says how a route's queues go on.
class QueueSource {
 public:
  virtual ~QueueSource() = default;

  // The result is later than `last`.
  virtual QueueLength after(Way way, QueueLength last, crypto::Random& random) const = 0;
};

// A queue moves in straight lines between the lengths that its source gives, so a burst stays one.
class PlayedQueue {
 public:
  PlayedQueue() = default;
  PlayedQueue(std::shared_ptr<const QueueSource> source, Way way, QueueLength start)
      : source_(std::move(source)), from_(start), to_(start), way_(way) {}

  // A time before the present line counts as its start.
  Duration wait_at(Instant time, crypto::Random& random) {
    constexpr Duration kLongestCatchUp = 1s;
    while (time > to_.at && source_) {
      from_ = to_;
      from_.at = std::max(from_.at, time - kLongestCatchUp);
      to_ = source_->after(way_, from_, random);
    }
    if (from_.wait == to_.wait || time <= from_.at) {
      return from_.wait;
    }
    const double part = 1.0 * (time - from_.at) / (to_.at - from_.at);
    return from_.wait + duration_cast<Duration>((to_.wait - from_.wait) * part);
  }

 private:
  std::shared_ptr<const QueueSource> source_;
  QueueLength from_;
  QueueLength to_;
  Way way_{};
};

}  // namespace refract::tcp
