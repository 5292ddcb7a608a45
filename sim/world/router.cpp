#include "sim/world/router.hpp"

#include "sim/world/network.hpp"

namespace refract::sim {

Router::Router(World& world) : world_(world) {
  if (world.scenario.router.restart_gap > 0s) {
    plan_restart();
  }
}

void Router::plan_restart() {
  const Duration gap = world_.dice.between({}, 2 * world_.scenario.router.restart_gap);
  world_.timeline.at(std::max(world_.now(), down_until_) + gap, [this] {
    if (world_.busy()) {
      restart(world_.dice.between(1ms, 1s));
      plan_restart();
    }
  });
}

void Router::close(unsigned tap, const Answer& answer) {
  order([this, tap] { world_.network->close(tap); }, answer);
}

void Router::open(unsigned tap, const Answer& answer) {
  order([this, tap] { world_.network->open(tap); }, answer);
}

void Router::order(const Timeline::Action& effect, const Answer& answer) {
  if (world_.now() < down_until_) {
    return answer(false);
  }
  const Duration latest = world_.scenario.router.latest;
  if (latest == 0s) {
    effect();
    return answer(true);
  }
  busy_until_ = std::max(busy_until_, world_.now() + world_.dice.between({}, latest));
  world_.timeline.at(busy_until_, [this, effect, restarts = restarts_] {
    if (restarts == restarts_) {
      world_.judge.count("router: orders obeyed");
      effect();
    }
  });
  const Instant confirmed = world_.scenario.plant == Plant::kHastyRouter
                                ? world_.now()
                                : busy_until_ + world_.dice.between({}, latest / 4);
  world_.timeline.at(confirmed, [this, answer, restarts = restarts_] {
    if (restarts != restarts_) {
      world_.judge.count("router: orders left unconfirmed");
    }
    answer(restarts == restarts_);
  });
}

void Router::restart(Duration lasting) {
  world_.judge.count("router: restarts");
  world_.trace("FAULT the router restarts");
  ++restarts_;
  down_until_ = world_.now() + lasting;
  world_.timeline.at(down_until_, [this] {
    if (world_.scenario.plant == Plant::kForgetfulRouter) {
      for (unsigned tap = 0; tap < world_.scenario.taps; ++tap) {
        world_.network->open(tap);
        if (world_.network->is_closed(tap, Closer::kHook)) {
          world_.network->open(tap, Closer::kHook);
        }
      }
    }
    world_.network->reroute_everyone();
  });
}

}  // namespace refract::sim
