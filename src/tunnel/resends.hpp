#pragma once

#include <algorithm>
#include <array>

#include "tunnel/frame.hpp"
#include "wire/queue.hpp"

namespace refract::tunnel {

// Data frames that wait to be sent again, the most useful first.
//
// A frame that the peer's TCP has taken has nearly always arrived, and lacks only its ack. A peer
// with no room to send acks makes such frames go round for good, so they wait behind all others.
// Among either sort, those of short streams go first.
class Resends {
 public:
  void add(const Frame& frame, bool is_short) {
    queues_.at((frame.was_taken ? 2 : 0) + (is_short ? 0 : 1)).push_back(frame);
    ++count_;
  }
  [[nodiscard]] bool empty() const { return count_ == 0; }

  // Drops frames until `send` returns false. It may shorten one to the part that it has left.
  void drain(const auto& send) {
    for (Queue<Frame>& queue : queues_) {
      for (; !empty() && !queue.empty(); queue.pop_front(), --count_) {
        if (!send(queue.front())) {
          return;
        }
      }
    }
  }

  void for_each(const auto& visit) const {
    for (const Queue<Frame>& queue : queues_) {
      std::ranges::for_each(queue, visit);
    }
  }

 private:
  size_t count_ = 0;
  std::array<Queue<Frame>, 4> queues_;
};

}  // namespace refract::tunnel
