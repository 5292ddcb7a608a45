#pragma once

#include <vector>

#include "relay/flow_table.hpp"

namespace refract::relay {

// Tells one tap of all our flows again after it has been silent, has started empty or has been
// given other clients (rules D and E), a window of them at a time so that its answers are not lost
// in a flood.
class CatchUp {
 public:
  void note_restart() { behind_ = true; }
  // Returns whether it has more to do, and should be called again soon.
  bool advance(const RouteGroup& group, Tap& tap, FlowTable& flows, Instant now);
  [[nodiscard]] bool is_due() const { return behind_; }

 private:
  // The tap's mark, and the group's epoch.
  std::pair<uint64_t, uint32_t> asked_;
  bool behind_ = true;
  std::vector<FlowKey> untold_;
  std::vector<FlowKey> unanswered_;
};

}  // namespace refract::relay
