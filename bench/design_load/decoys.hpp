#pragma once

#include "sim/world/socket.hpp"
#include "sim/world/station.hpp"
#include "wire/flow.hpp"

namespace refract::design_load {

// The decoys' ends of one crowd's connections. They know what they said, so they can tell their own
// bytes from a relay's.
class Decoys {
 public:
  Decoys(const sim::Station& station, sim::Timeline& timeline, uint64_t seed,
         sim::Socket::Output output);
  ~Decoys();

  void handle(const tcp::Segment& segment);
  // Whoever sent it.
  void note_passed_to_user(const tcp::Segment& segment);
  void forget_flows_ended_by(Instant time);

  // Flows in which a user was sent a decoy's bytes from beyond the place where a relay's begin.
  [[nodiscard]] unsigned leaks() const { return leaks_; }
  // All that users have opened.
  [[nodiscard]] uint64_t flows() const { return flows_; }

 private:
  struct Visit;

  const sim::Station& station_;
  sim::Timeline& timeline_;
  crypto::Random random_;
  sim::Socket::Output output_;
  std::map<FlowKey, std::unique_ptr<Visit>> visits_;
  unsigned leaks_ = 0;
  uint64_t flows_ = 0;
};

}  // namespace refract::design_load
