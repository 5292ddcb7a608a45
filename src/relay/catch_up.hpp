#pragma once

#include <vector>

#include "relay/flow_table.hpp"

namespace refract::relay {

// Rule B. `restarted` means that the gate will never answer an open claim.
void give_up_flows_at(const Tap& gate, bool restarted, FlowTable& flows, Instant now);

// Tells one tap of all our flows again after it has been silent, has started empty or has been
// given other clients (rule D), a window of them at a time so that its answers are not lost in a
// flood.
class CatchUp {
 public:
  // Call before anything else is sent to a tap that has answered.
  void handle_pong(const Tap& tap, FlowTable& flows, Instant now);
  // Returns whether it has more to do, and should be called again soon.
  bool advance(const Context& context, Tap& tap, FlowTable& flows, Instant now);
  // Our own pause is no part of a gate's silence.
  void note_pause(Duration span) { lost_at_ += lost_at_ == kNever ? 0s : span; }
  [[nodiscard]] bool is_due() const { return behind_; }

 private:
  uint64_t boot_ = 0;
  // The tap's mark, and our roster.
  std::pair<uint64_t, uint16_t> asked_;
  bool behind_ = true;
  // When the flows of which this silent tap is the gate are given up.
  Instant lost_at_ = kNever;
  bool is_lost_ = false;
  std::vector<FlowKey> untold_;
  std::vector<FlowKey> unanswered_;
};

}  // namespace refract::relay
