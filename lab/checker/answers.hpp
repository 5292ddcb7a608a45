#pragma once

#include <deque>
#include <vector>

#include "checker/packet.hpp"

namespace checker {

// Pairs what a client is sent with the segments that caused it.
class Answers {
 public:
  // A kernel answers at once, so no segment that is older is the cause of a packet.
  static constexpr Time kLatest = kSecond;

  void client_sent(const Packet& packet);
  // Each returns when the cause left the censor, or nothing if there is none. A reset with no ACK
  // uses its cause up.
  std::optional<Time> cause_of_reset(const Packet& reset);
  std::optional<Time> cause_of_acknowledgement(const Packet& packet);
  // The times of the segments that have needed an answer since the last packet, and that one at
  // `time` is too late for.
  std::vector<Time> take_unanswered(Time time);

 private:
  struct Sent {
    uint32_t number = 0;
    Time time = 0;
  };

  // The acknowledgement numbers of the latest segments, and the ends of those that were new.
  std::deque<Sent> recent_;
  std::deque<Sent> ends_;
  std::vector<Time> unanswered_;
};

}  // namespace checker
