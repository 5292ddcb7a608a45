#pragma once

#include <vector>

#include "io/station/descriptor.hpp"
#include "tap/liveness.hpp"

namespace refract::io {

// Asks relays' kernels whether they listen. No handshake is finished, so the relay's process sees
// nothing, and nothing waits for it while it is stalled.
class TcpProber final : public tap::Liveness::Prober {
 public:
  using Answer = tap::Liveness::Answer;

  void probe(uint16_t relay, const Endpoint& control_port) override;
  // Sleeps until an answer comes, or until `deadline`.
  std::vector<Answer> await(Instant deadline);

 private:
  struct Probe {
    Descriptor socket;
    uint16_t relay = 0;
    Instant sent;
  };

  std::vector<Probe> probes_;
};

}  // namespace refract::io
