#pragma once

#include "sim/world/world.hpp"

namespace refract::sim {

// The carrier's router, as one who gives it orders sees it. Orders take effect in turn, and each is
// confirmed only after that. Both take as long as Scenario::router allows.
//
// A restart loses the orders and confirmations that are under way, and deals the routes out anew.
// Packets pass meanwhile, and a link that was closed stays closed.
class Router {
 public:
  // After false the order may or may not have taken effect, but never will later.
  using Answer = std::function<void(bool confirmed)>;

  explicit Router(World& world);

  // Its route group must have another link.
  void close(unsigned tap, const Answer& answer);
  void open(unsigned tap, const Answer& answer);
  void order(const Timeline::Action& effect, const Answer& answer);
  void restart(Duration lasting);

 private:
  void plan_restart();

  World& world_;
  // When the last order takes effect.
  Instant busy_until_;
  Instant down_until_;
  unsigned restarts_ = 0;
};

}  // namespace refract::sim
