#pragma once

#include <vector>

#include "relay/flow_table.hpp"

namespace refract::relay {

// Rule B.
void tell_flows(const Tap& gate, GateNews news, FlowTable& flows, Instant now);

// Tells one tap of all our flows again after it has been silent, has started empty or has been
// given other clients (rule D), a window of them at a time so that its answers are not lost in a
// flood.
class CatchUp {
 public:
  // Call before anything else is sent to a tap that has answered.
  void handle_pong(Tap& tap, FlowTable& flows, Instant now);
  // Returns whether it has more to do, and should be called again soon.
  bool advance(const Context& context, Tap& tap, FlowTable& flows, Instant now);
  // Our own pause is no part of a gate's silence.
  void note_pause(Duration span) { away_at_ += away_at_ == kNever ? 0s : span; }
  [[nodiscard]] bool is_due() const { return behind_; }

 private:
  uint64_t boot_ = 0;
  // The tap's mark, and our roster.
  std::pair<uint64_t, uint32_t> asked_;
  bool behind_ = true;
  // From when this tap, which is silent or has no link, is away.
  Instant away_at_ = kNever;
  bool had_link_ = true;
  std::vector<FlowKey> untold_;
  std::vector<FlowKey> unanswered_;
};

}  // namespace refract::relay
