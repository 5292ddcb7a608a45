#pragma once

// The shortest round trip that one flow's own packets prove for its path. The relay may play the
// flow that near and no nearer, since what looks like a queue may be a longer path.
//
// The decoy's timestamps cut each trip in two, and the two queues are seldom short at once. So the
// quickest way up and the quickest way back often add up to less than any whole trip. The decoy's
// answer to the request counts too, though the gate silences it.

#include "tcp/follower.hpp"

namespace refract::relay {

class ShortestTrip {
 public:
  // Before its times are moved for the stack.
  explicit ShortestTrip(const tcp::Trace& trace);

  // A segment of the decoy's, which reached the gate at `at`.
  void add(const tcp::Header& answer, Instant at);
  // Duration::max() if nothing is proved.
  [[nodiscard]] Duration value() const;

 private:
  struct Passage {
    tcp::Seq end;
    uint32_t stamp = 0;
    Instant at;
  };

  // Of the client's segments that draw an acknowledgement.
  std::vector<Passage> passages_;
  // The SYN-ACK's timestamp, and whether it may be a SYN cookie's, which is up to 63 ms too early.
  uint32_t first_stamp_ = 0;
  bool may_be_cookie_ = false;
  Duration whole_ = Duration::max();
  // By the quickest packets: when the decoy's clock showed `first_stamp_`, as seen at each tap.
  Instant by_up_tap_ = Instant::min();
  Instant by_gate_ = kNever;
};

}  // namespace refract::relay
