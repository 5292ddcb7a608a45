#include "sim/world/operator.hpp"

#include "sim/world/network.hpp"
#include "sim/world/relay_node.hpp"
#include "sim/world/tap_node.hpp"

namespace refract::sim {

using config::Lease;

void Operator::change_tap(unsigned tap, bool observes, Duration lasting, const Then& done) {
  if (observes || world_.scenario.leases == Leases::kNone) {
    return alter(tap, observes, lasting, done);
  }
  world_.judge.count("leases: changes to the list of taps", 2);
  stop_leaving_out([=, this] {
    limit_leases(Lease::kNone);
    alter(tap, false, lasting, [=, this] {
      raise_leases(Lease::kFencing, [=, this] { raise_leases(Lease::kLeavingOut, done); });
    });
  });
}

// As docs/station.md asks, routes leave a tap before it loses their clients, and return only once
// it is ready. They stay on one that observes.
void Operator::alter(unsigned tap, bool observes, Duration lasting, const Then& then) {
  config::Tap& listed = world_.station.fleet.taps[tap];
  const config::Tap before = listed;
  if (observes) {
    listed.observe_only = true;
  } else {
    world_.network->close(tap);
    listed.clients = {{user_address(0, kMostGroups)}};
  }
  world_.taps[tap]->reload();
  deliver();
  world_.timeline.after(lasting, [this, tap, &listed, before, then] {
    listed = before;
    world_.taps[tap]->reload();
    deliver();
    wait_for([this, tap] { return world_.taps[tap]->is_ready(); },
             [this, then] {
               world_.network->open();
               then();
             });
  });
}

void Operator::limit_leases(Lease most) {
  for (size_t i = 0; i < first_taps_.size(); ++i) {
    world_.station.fleet.taps[i].lease = std::min(first_taps_[i].lease, most);
  }
}

// Only the fewest nodes that will do are sure to hear of it: all relays, or half of each group.
void Operator::stop_leaving_out(const Then& then) {
  limit_leases(Lease::kFencing);
  if (world_.dice.chance(0.5) && std::ranges::all_of(world_.relays, &RelayNode::healthy)) {
    std::ranges::for_each(world_.relays, &RelayNode::reload);
  } else {
    for (size_t i = 0; i < world_.taps.size(); ++i) {
      if (i / world_.scenario.groups % 2 == 0) {
        world_.taps[i]->reload();
      }
    }
  }
  deliver();
  world_.timeline.after(backplane::with_drift(backplane::kLapseWord), then);
}

void Operator::raise_leases(Lease stage, const Then& then) {
  world_.timeline.at(taps_have_it_, [=, this] {
    limit_leases(stage);
    deliver();
    then();
  });
}

// Now and then a node is seconds late.
void Operator::deliver() {
  const auto send = [&](const auto& node) {
    const Duration latest = world_.dice.chance(0.1) ? 2s : 20ms;
    const Instant at = world_.now() + world_.dice.between({}, latest);
    world_.timeline.at(at, [&node] { node->reload(); });
    return at;
  };
  for (const auto& tap : world_.taps) {
    taps_have_it_ = std::max(taps_have_it_, send(tap));
  }
  std::ranges::for_each(world_.relays, send);
}

void Operator::wait_for(const std::function<bool()>& holds, const Then& then) {
  if (holds()) {
    then();
  } else {
    world_.timeline.after(1ms, [=, this] { wait_for(holds, then); });
  }
}

}  // namespace refract::sim
