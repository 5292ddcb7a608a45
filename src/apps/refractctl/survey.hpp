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

// While another command is under way, the folder and the node differ.
NodeStatus ask_between_changes(const io::FleetFiles& files, const std::string& name);

// Asks every node at once. The relay `tried` first tries its uplink, for up to 6 s.
std::vector<NodeStatus> survey(const io::FleetFiles& files, const std::string& tried = "");

}  // namespace refract::ctl
