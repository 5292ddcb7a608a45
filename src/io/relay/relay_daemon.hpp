#pragma once

#include <string>

#include "io/station/fleet_files.hpp"

namespace refract::io {

struct RelayOptions {
  std::string name;
  // In addition to those that the fleet file gives it.
  std::vector<Prefix> public_addresses;
  // Whether shards work in rounds, whatever their load. Rounds save processor time but make packets
  // up to 0.2 ms late, so by default only busy shards do. Set it to let the classifier compare the
  // two (journal/decisions/shard-io.md).
  std::optional<bool> rounds;
  // For what must outlast a restart, but not a reboot. It may be empty.
  Path run_folder;
};

// Runs the relay until SIGTERM or SIGINT. Throws Error if it cannot start.
void run_relay(const FleetFiles& files, const RelayOptions& options);

// Reads a relay's fleet file, keys, profiles and bundle, and looks at the host. Throws Error if
// anything is not sound.
void check_relay(const FleetFiles& files, const RelayOptions& options);

}  // namespace refract::io
