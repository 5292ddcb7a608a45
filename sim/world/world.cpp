#include "sim/world/world.hpp"

#include <fmt/format.h>

#include "sim/world/background.hpp"
#include "sim/world/backplane.hpp"
#include "sim/world/decoy.hpp"
#include "sim/world/faults.hpp"
#include "sim/world/network.hpp"
#include "sim/world/origin.hpp"
#include "sim/world/playback.hpp"
#include "sim/world/recovery.hpp"
#include "sim/world/relay_node.hpp"
#include "sim/world/router.hpp"
#include "sim/world/tap_node.hpp"
#include "sim/world/user.hpp"
#include "sim/world/warden_node.hpp"

namespace refract::sim {
namespace {

// Longer than a socket's retransmissions go on.
constexpr Duration kLongestTimer = 200s;

template <typename Part>
void populate(std::vector<std::unique_ptr<Part>>& parts, World& world, unsigned count) {
  for (unsigned i = 0; i < count; ++i) {
    parts.push_back(std::make_unique<Part>(world, i));
  }
}

// Once every user is done, nothing is left to learn but whether a decoy's timers outlast a tap's,
// and whether every tap gets ready.
void run(World& world) {
  const Instant quiet_from = Timeline::kStart + world.scenario.busy;
  const Instant end = quiet_from + world.scenario.quiet;
  while (world.now() < quiet_from) {
    world.step(quiet_from);
  }
  while (world.playback->goes_on()) {
    world.step();
  }
  while (world.now() < end && !world.origin->all_ended()) {
    world.step();
  }
  for (const auto& user : world.users) {
    user->go_offline();
  }
  const Instant last = world.now() + kLongestTimer;
  const auto idle = [](const auto& part) { return part->idle(); };
  while (world.now() < last && world.scenario.quiet > 0s &&
         !(std::ranges::all_of(world.users, idle) && std::ranges::all_of(world.decoys, idle))) {
    world.step();
  }
  while (world.scenario.quiet > 0s && !std::ranges::all_of(world.taps, &TapNode::is_settled)) {
    world.step();
  }
}

}  // namespace

World::World(const Scenario& planned) : scenario(planned) {
  network = std::make_unique<Network>(*this);
  router = std::make_unique<Router>(*this);
  backplane = std::make_unique<Backplane>(*this);
  origin = std::make_unique<Origin>(*this);
  populate(taps, *this, scenario.taps);
  populate(relays, *this, scenario.relays);
  populate(wardens, *this, station.fleet.wardens.size());
  populate(decoys, *this, scenario.decoys);
  populate(users, *this, scenario.users);
  faults = std::make_unique<Faults>(*this);
  playback = std::make_unique<Playback>(*this);
  background = std::make_unique<Background>(*this);
}

World::~World() = default;

void World::step(Instant limit) {
  timeline.run_until(std::min(now() + 100ms, limit));
  std::ranges::for_each(taps, &TapNode::judge_readiness);
  if (scenario.wardens) {
    std::ranges::for_each(taps, &TapNode::judge_entries);
  }
}

tcp::Seq World::initial_seq(const Endpoint& local, const Endpoint& remote) const {
  const uint64_t ports = uint64_t{local.port} << 48 | uint64_t{remote.port} << 32 |
                         (number_of(local.address) * 65599 + number_of(remote.address));
  return {static_cast<uint32_t>((ports * 0x9e3779b97f4a7c15 >> 32) +
                                now().time_since_epoch().count() / 64)};
}

void World::note_lost_memory() {
  absl::flat_hash_set<const Connection*> silenced;
  for (const auto& tap : taps) {
    tap->list_silenced(silenced);
  }
  const bool all_forgot = std::ranges::none_of(taps, &TapNode::has_caught_up) &&
                          std::ranges::all_of(relays, [&](const auto& relay) {
                            return relay->failed_since(last_informed_loss);
                          });
  for (Connection& connection : judge.connections()) {
    connection.all_forgot |= all_forgot;
    connection.forgotten |=
        connection.gate_lost_power && connection.keepers.empty() && !silenced.contains(&connection);
  }
}

bool World::traces(const FlowKey& key) {
  const auto& all = judge.connections();
  return scenario.trace && *scenario.trace < all.size() && all[*scenario.trace].id.key == key;
}

void World::trace(std::string_view line) const {
  if (scenario.trace) {
    fmt::print("{:11.6f} {}\n", std::chrono::duration<double>(now() - Timeline::kStart).count(),
               line);
  }
}

Report simulate(const Scenario& scenario) {
  World world(scenario);
  try {
    run(world);
    if (scenario.recovers) {
      judge_recovery(world);
    }
  } catch (const std::exception& error) {
    world.judge.violation("a core threw", error.what());
  }
  // A run that is cut short measures load, and has nothing to say about how flows end.
  if (scenario.quiet > 0s) {
    world.origin->conclude();
    for (const auto& user : world.users) {
      user->conclude();
    }
  }
  for (const auto& relay : world.relays) {
    relay->conclude();
  }
  world.backplane->conclude();
  world.judge.count("virtual milliseconds", (world.now() - Timeline::kStart) / 1ms);
  return world.report;
}

}  // namespace refract::sim
