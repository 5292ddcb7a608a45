#pragma once

#include <nlohmann/json.hpp>

#include "io/system/files.hpp"

namespace refract::replay {

struct PlayOptions {
  io::Path fleet_file;
  std::string west;
  std::string east;
  // One lane on each, for the queue of the same rank.
  std::vector<int> cpus;
  // Sockets that poll the tap's queues, dealt out to the lanes in turn.
  std::vector<int> polled;
  // "standard", "flights", "smallest", "unlisted", "flood", or a capture file.
  std::string trace = "standard";
  uint64_t seed = 1;
  // In Unix time. It starts as soon as it can, if that is later.
  double at = 0;
  double seconds = 1;
  double frames_per_second = 1e6;
  double hellos_per_second = 25'000;
  double tagged = 0.02;
  size_t flows = 10'000'000;
  // As Schedule has them. Unpaced, the rates only set the share of hellos.
  bool unpaced = false;
  bool blind = false;
  bool relay = true;
};

// Flows go to the fleet's last decoy. Prints "started" on a line of its own once it is set up.
nlohmann::json play(const PlayOptions& options);

}  // namespace refract::replay
