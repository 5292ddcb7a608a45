#pragma once

#include <deque>

#include "client/planning/need.hpp"

namespace refract::client {

// Buys room for a tunnel's datagrams. A steady run of them, either way, is a *call*: its next
// datagram cannot wait for a new flow, so visits are kept overlapping until the run stops. Any
// other datagram gets one visit, and only if those under way have no room for it or for its answer.
class CallPlanner {
 public:
  // Call it before each use of the others.
  void observe(const tunnel::Tunnel& tunnel, Instant now);
  // An association has been asked for, and its program waits for the relay's answer.
  void expect_answer(Instant now);

  // Its datagrams are neither a call nor a new association's first, so the idle budget holds.
  [[nodiscard]] bool can_wait(Instant now) const;
  [[nodiscard]] bool needs_room(Instant now) const;
  // `supply` is the room in the flows that are under way.
  [[nodiscard]] std::optional<goal::Call> call_goal(const Forecast& supply, Instant now) const;
  // Any visit that soon has room each way would help.
  [[nodiscard]] bool lacks_room(const Forecast& supply, Instant now) const;
  // A visit has been chosen for one of those two.
  void note_choice(Instant now) { last_chosen_ = now; }

 private:
  // The recent datagrams of one direction.
  class Meter {
   public:
    // Returns whether there are new ones.
    bool observe(const tunnel::DatagramTraffic& traffic, Instant now);
    [[nodiscard]] bool is_steady(Instant now) const;
    [[nodiscard]] float bytes_per_second(Instant now) const;
    [[nodiscard]] size_t pending() const { return seen_.pending; }

   private:
    struct Burst {
      Instant began;
      uint64_t count = 0;
      uint64_t bytes = 0;
    };

    tunnel::DatagramTraffic seen_;
    std::deque<Burst> bursts_;
  };

  [[nodiscard]] bool in_call(Instant now) const {
    return up_.is_steady(now) || down_.is_steady(now);
  }

  Meter up_;
  Meter down_;
  // What waits to go up, a request for an association included.
  float waiting_ = 0;
  Instant awaits_answer_until_{};
  Instant opened_ = Instant::min();
  Instant last_chosen_{};
};

}  // namespace refract::client
