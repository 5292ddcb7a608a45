#pragma once

#include <map>

#include "relay/context.hpp"

namespace refract::relay {

backplane::DecoyPath path_of(const tcp::Distance& distance, uint8_t ttl);

// The one answer on a flow that has lost its state (rule A). It is that of a rebooted server, and
// so is made from the client's segment alone: a RST, at the time when the decoy's would pass.
class Stragglers final : private Timed {
 public:
  explicit Stragglers(Context& context) : Timed(context.timers), context_(context) {}

  void answer(const backplane::Message& straggler, const Tap& tap, Instant now);

 private:
  struct Reset {
    uint16_t tap = 0;
    // When it is due, by the tap's own clock. Ours may stand still meanwhile.
    uint32_t number = 0;
    Bytes packet;
  };

  void tell_gate(tcp::Segment segment, const Tap& closer, Instant now);
  void handle_timer(Instant now) override;
  void schedule();

  Context& context_;
  // By when each must leave.
  std::multimap<Instant, Reset> resets_;
};

}  // namespace refract::relay
