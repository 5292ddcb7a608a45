#pragma once

#include "sim/world/world.hpp"

namespace refract::sim {

// A web server that knows nothing of the station. It answers every request with a small page, and
// closes a connection that has been idle for as long as stock servers wait.
class Decoy {
 public:
  Decoy(World& world, unsigned number);
  ~Decoy();

  void handle_segment(const tcp::Segment& segment);
  // No socket of its will speak again.
  [[nodiscard]] bool idle() const;

 private:
  class Visit;

  bool take_handshake();

  World& world_;
  const Station::Site& site_;
  crypto::Random random_;
  std::map<FlowKey, std::unique_ptr<Visit>> visits_;
  Instant busy_until_;
  Instant next_sweep_;
};

}  // namespace refract::sim
