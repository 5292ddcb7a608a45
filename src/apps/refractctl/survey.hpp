#pragma once

#include <map>
#include <set>

#include "apps/refractctl/holding.hpp"

namespace refract::ctl {

struct NodeStatus {
  std::string name;
  // tap, relay or warden.
  std::string role;
  // ready, draining, observing, stopped, starting, outdated, ahead or down.
  std::string state;
  std::string detail;
  // It is behind the folder, but has its order to drain.
  bool drains_anyway = false;
  // By its /health, whatever its state.
  bool is_healthy = false;
  std::string version;
  // It changes when the daemon restarts.
  std::string run;
  Duration uptime{};
  uint64_t flows = 0;
  // Of a tap that starts no handoff: the flows that would die with it.
  std::optional<uint64_t> gated;
  // A tap's totals.
  uint64_t packets = 0;
  uint64_t tags = 0;
  uint64_t shed = 0;
  // Its tags, by station key.
  std::map<std::string, uint64_t> keys;
  // A relay's.
  uint64_t tunnels = 0;
  uint64_t streams = 0;
  uint64_t taps_up = 0;
  double load = 0;
  uint64_t cover_bytes = 0;
  uint64_t useful_bytes = 0;
  // Totals by outcome.
  std::map<std::string, uint64_t> handoffs;
  // Of those that were refused or lost.
  std::map<std::string, uint64_t> reasons;
  // By decoy: the flows that it followed, and won. They are left out of the JSON.
  std::map<std::string, std::pair<uint64_t, uint64_t>> decoys;
  // The taps that a relay does not hear.
  std::set<std::string> silent_taps;
  // And those with which only short datagrams pass.
  std::set<std::string> narrow_taps;
  // A warden's: the state of each tap's link, and the taps in whose place it answers.
  std::map<std::string, std::string> links;
  std::set<std::string> stood_in;

  [[nodiscard]] uint64_t flows_to_lose() const { return gated.value_or(flows); }

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(NodeStatus, name, role, state, detail, version, flows, packets,
                                 tags, shed, tunnels, streams, load, cover_bytes, useful_bytes,
                                 handoffs, reasons, links, keys)
};

// The folder, as nodes are compared with it.
struct Standard {
  explicit Standard(const io::FleetFiles& files);

  config::Fleet fleet;
  State state;
  Switch last_switch;
  io::Hashes hashes;
  // The hashes that a node's fleet file may have, and whether handoffs are then on.
  std::map<std::string, bool> fleet_files;
};

NodeStatus ask_status(const io::FleetFiles& files, const Standard& standard,
                      const config::Node& node);

// While another command is under way, the folder and the node differ.
NodeStatus ask_between_changes(const io::FleetFiles& files, const std::string& name);

// Asks every node at once.
std::vector<NodeStatus> survey(const io::FleetFiles& files);

}  // namespace refract::ctl
