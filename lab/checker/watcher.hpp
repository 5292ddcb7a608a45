#pragma once

#include <functional>
#include <map>
#include <set>

#include "checker/flow.hpp"

namespace checker {

// Sorts packets into flows, and reports each flow's facts once it is over. It holds only the flows
// that are live, so a run of any length fits in memory.
class Watcher {
 public:
  using Report = std::function<void(const nlohmann::json&)>;

  explicit Watcher(Report report) : report_(std::move(report)) {}

  void handle(Place place, const Packet& packet);
  void finish(Time now);

 private:
  // The client, and the decoy.
  using Key = std::pair<Endpoint, Endpoint>;

  Report report_;
  std::map<Key, Flow> flows_;
  // With the client's first sequence number. Their first SYN passed before we began to watch.
  std::set<std::pair<Key, uint32_t>> earlier_;
  Time next_sweep_ = 0;
};

}  // namespace checker
