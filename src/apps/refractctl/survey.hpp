#pragma once

#include <map>

#include "apps/refractctl/holding.hpp"
#include "changes/node_status.hpp"

namespace refract::ctl {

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

// Only the counters. Nothing if it does not answer.
std::optional<NodeStatus> ask_counters(const io::FleetFiles& files, const config::Node& node,
                                       config::Role role);

// Asks every node at once. The relay `tried` first tries its uplink, for up to 6 s.
std::vector<NodeStatus> survey(const io::FleetFiles& files, const std::string& tried = "");

}  // namespace refract::ctl
