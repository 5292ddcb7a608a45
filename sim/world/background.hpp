#pragma once

#include "sim/world/world.hpp"

namespace refract::sim {

// The rest of the links' traffic: ordinary handshakes with listed decoys, and packets of the flows
// that these have begun. It has no end hosts, so that millions of flows fit. Each packet crosses
// one tap, and must come out unchanged.
class Background {
 public:
  explicit Background(World& world);

 private:
  void tick();
  void download();
  void play(uint64_t flow, bool is_new);

  World& world_;
  crypto::Random random_{world_.scenario.seed};
  uint64_t flows_ = 0;
};

}  // namespace refract::sim
