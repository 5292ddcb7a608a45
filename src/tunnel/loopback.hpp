#pragma once

#include "tunnel/tunnel.hpp"

namespace refract::tunnel {

// Both ends of a tunnel in one process, joined by a flow that loses nothing and takes no time.
class Loopback {
 public:
  Tunnel& near_end() { return near_; }
  [[nodiscard]] const Tunnel& near_end() const { return near_; }
  Tunnel& far_end() { return far_; }

  // Each end then knows all that the other had to say.
  void exchange(Instant now);

 private:
  // With no delay to bridge, a stream's own allowance is enough.
  static constexpr Limits kLimits{.send_budget = 0, .receive_budget = 0};

  Tunnel near_{Role::kClient, {}, kLimits};
  Tunnel far_{Role::kRelay, {}, kLimits};
  Tunnel::Flow* near_flow_ = near_.add_flow(1);
  Tunnel::Flow* far_flow_ = far_.add_flow(1);
  uint64_t offset_ = 0;
};

}  // namespace refract::tunnel
