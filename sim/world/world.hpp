#pragma once

#include <memory>

#include "sim/world/dice.hpp"
#include "sim/world/judge.hpp"
#include "sim/world/station.hpp"

namespace refract::sim {

class Background;
class Backplane;
class Decoy;
class Faults;
class Network;
class Origin;
class Playback;
class RelayNode;
class Router;
class TapNode;
class User;
class WardenNode;

// Everything in one run. Its parts reach each other through it.
struct World {
  explicit World(const Scenario& planned);
  ~World();

  [[nodiscard]] Instant now() const { return timeline.now(); }
  [[nodiscard]] WallTime wall_time() const {
    return kWallStart + std::chrono::floor<std::chrono::seconds>(now() - Timeline::kStart);
  }
  // Whether new streams, visits and faults still start.
  [[nodiscard]] bool busy() const { return now() < Timeline::kStart + scenario.busy; }
  // RFC 6528, as Linux does it: a step every 64 ns, from a start that depends on the ports.
  [[nodiscard]] tcp::Seq initial_seq(const Endpoint& local, const Endpoint& remote) const;

  // Null if the scenario has none.
  [[nodiscard]] WardenNode* warden_of(unsigned tap) const {
    return wardens.empty() ? nullptr : wardens[tap % scenario.groups].get();
  }
  // Lets a moment pass, but not beyond `limit`, and judges the taps.
  void step(Instant limit = kNever);

  // Finds the flows that nobody remembers, after a node has lost its memory.
  void note_lost_memory();

  // Whether the connection has the addresses and ports of the one that is traced.
  [[nodiscard]] bool traces(const FlowKey& key);
  void trace(std::string_view line) const;

  const Scenario& scenario;
  Report report;
  Timeline timeline;
  Dice dice{scenario.seed};
  Judge judge{timeline, report, scenario};
  Station station{scenario};
  // When a tap that had caught up last lost its memory.
  Instant last_informed_loss = kNever;

  std::unique_ptr<Network> network;
  std::unique_ptr<Router> router;
  std::unique_ptr<Backplane> backplane;
  std::unique_ptr<Origin> origin;
  std::vector<std::unique_ptr<TapNode>> taps;
  std::vector<std::unique_ptr<RelayNode>> relays;
  std::vector<std::unique_ptr<WardenNode>> wardens;
  std::vector<std::unique_ptr<Decoy>> decoys;
  std::vector<std::unique_ptr<User>> users;
  std::unique_ptr<Faults> faults;
  std::unique_ptr<Playback> playback;
  std::unique_ptr<Background> background;
};

}  // namespace refract::sim
