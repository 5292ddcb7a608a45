#pragma once

#include <set>

#include "config/fleet.hpp"
#include "config/keys.hpp"
#include "io/tap/workers.hpp"
#include "relay/taps/port.hpp"

namespace refract::replay {

// Stands in for the fleet's first relay, towards its first tap. It takes no flow over.
class Listener {
 public:
  Listener(const config::Fleet& fleet, const config::NodeKeys& keys);

  // Pings, and collects Tagged messages.
  void run_until(Instant end);
  [[nodiscard]] const std::set<FlowId>& tagged() const { return tagged_; }

  // Sends owner notices for `count` made-up flows, and says how many the tap took.
  uint64_t fill(uint32_t count);

 private:
  void step();

  io::Descriptor socket_;
  io::DatagramSink sink_{socket_};
  relay::Port port_;
  relay::Tap* tap_ = nullptr;
  Instant next_ping_;
  std::set<FlowId> tagged_;
  uint64_t answered_ = 0;
  uint64_t taken_ = 0;
};

}  // namespace refract::replay
