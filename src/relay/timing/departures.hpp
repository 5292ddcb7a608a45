#pragma once

#include <map>

#include "relay/taps/port.hpp"
#include "relay/timing/distances.hpp"

namespace refract::relay {

// Measures how long a packet takes from being due to passing its gate: the thread's wake-up, the
// kernel and the backplane. Packets are scheduled that much earlier. Half a ping's
// round trip would be too little by a tenth of a millisecond, which a censor can see.
class Departures {
 public:
  // A packet is built between these two times ahead of its departure, and then waits in the sink.
  // The room between them lets a shard do that when it is awake anyway.
  static constexpr Duration kLongestLead = 500us;
  static constexpr Duration kShortestLead = 200us;

  explicit Departures(Port& port) : port_(port) {}

  // Packets that were due at `due` are about to be sent. Now and then a ping goes in front of them.
  void sample(Tap& gate, Instant due, Instant now);
  void handle_pong(const Tap& gate, const backplane::Message& pong);

  [[nodiscard]] Duration to_gate(const Tap& gate) const;
  // One such delay, however long it was.
  [[nodiscard]] Duration latest(const Tap& gate) const;
  // The median difference between one such delay and the next.
  [[nodiscard]] Duration step(const Tap& gate) const;

 private:
  struct Gate {
    // A flow keeps the lead that it began with, so that must not make up for a queue.
    CalmRoundTrip calm;
    Median delay{63};
    Median step{63};
    Duration last{};
    Duration latest{};
    Instant due;
    Instant sent = Instant::min();
  };

  Port& port_;
  std::map<uint16_t, Gate> gates_;
};

}  // namespace refract::relay
