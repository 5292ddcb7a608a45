#pragma once

#include "sim/world/router.hpp"

namespace refract::sim {

// Changes the fleet file by the steps that refractctl takes. Each node gets it in its own time.
class Operator {
 public:
  using Then = std::function<void()>;

  explicit Operator(World& world) : world_(world) {}

  // For a while the tap only observes, or has other clients and so is out of its group.
  void change_tap(unsigned tap, bool observes, Duration lasting, const Then& then);
  // The tap's warden moves its routes.
  void drain(unsigned tap, Duration lasting);

 private:
  using Order = void (Router::*)(unsigned tap, const Router::Answer& answer);

  void edit_for(unsigned tap, const config::Tap& edited, Duration lasting, const Then& then);
  void insist(Order order, unsigned tap, const Then& then);
  void deliver();
  void wait_for(const std::function<bool()>& holds, const Then& then);

  World& world_;
};

}  // namespace refract::sim
