#include "sim/world/operator.hpp"

#include "sim/world/relay_node.hpp"
#include "sim/world/tap_node.hpp"
#include "sim/world/warden_node.hpp"

namespace refract::sim {

// As docs/operate/maintenance.md asks, routes leave a tap before it loses their clients, and
// return only once it is ready. They stay on one that observes.
void Operator::change_tap(unsigned tap, bool observes, Duration lasting, const Then& then) {
  config::Tap edited = world_.station.fleet.taps[tap];
  if (observes) {
    edited.observe_only = true;
    edit_for(tap, edited, lasting, then);
  } else {
    edited.clients = {{user_address(0, kMostGroups)}};
    insist(&Router::close, tap, [=, this] { edit_for(tap, edited, lasting, then); });
  }
}

void Operator::drain(unsigned tap, Duration lasting) {
  const auto set = [this, tap](bool draining) {
    world_.station.fleet.taps[tap].draining = draining;
    deliver();
  };
  set(true);
  world_.timeline.after(lasting, [set] { set(false); });
}

void Operator::edit_for(unsigned tap, const config::Tap& edited, Duration lasting,
                        const Then& then) {
  config::Tap& listed = world_.station.fleet.taps[tap];
  const config::Tap before = std::exchange(listed, edited);
  world_.taps[tap]->reload();
  deliver();
  world_.timeline.after(lasting, [this, tap, &listed, before, then] {
    listed = before;
    world_.taps[tap]->reload();
    deliver();
    wait_for([this, tap] { return world_.taps[tap]->is_ready(); },
             [this, tap, then] { insist(&Router::open, tap, then); });
  });
}

// Repeats the order until it is confirmed.
void Operator::insist(Order order, unsigned tap, const Then& then) {
  std::invoke(order, *world_.router, tap, [=, this](bool confirmed) {
    if (confirmed) {
      then();
    } else {
      world_.timeline.after(100ms, [=, this] { insist(order, tap, then); });
    }
  });
}

// Now and then a node is seconds late.
void Operator::deliver() {
  const auto send = [&](const auto& node) {
    const Duration latest = world_.dice.chance(0.1) ? 2s : 20ms;
    const Instant at = world_.now() + world_.dice.between({}, latest);
    world_.timeline.at(at, [&node] { node->reload(); });
  };
  std::ranges::for_each(world_.taps, send);
  std::ranges::for_each(world_.relays, send);
  std::ranges::for_each(world_.wardens, send);
}

void Operator::wait_for(const std::function<bool()>& holds, const Then& then) {
  if (holds()) {
    then();
  } else {
    world_.timeline.after(1ms, [=, this] { wait_for(holds, then); });
  }
}

}  // namespace refract::sim
