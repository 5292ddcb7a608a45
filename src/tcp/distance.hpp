#pragma once

#include <memory>

#include "crypto/random.hpp"
#include "wire/time.hpp"

namespace refract::tcp {

// How much farther from the taps the decoy is than we are.
struct Distance {
  // The least round trip from tap to decoy, less our own one-way delay to the gate.
  Duration delay{};
  // Each direction between tap and decoy adds up to this much, evenly drawn, keeping order.
  Duration jitter{};
  // Our one-way delay to the gate, which sets the decoy's clock against ours.
  Duration to_gate{};
  // How much narrower the draw for the way back is, because our own delay to the gate varies too.
  Duration supplied{};
  // What other people's traffic adds at present. All of it is played on the way back.
  Duration queue{};
  // The round trip that the route has shown last, if the queue is to follow that.
  std::shared_ptr<const Duration> latest_trip;

  // From a packet's passing the up tap to the soonest that its answer passes the gate.
  [[nodiscard]] Duration round_trip() const { return delay + to_gate + queue; }
  void set_queue_by(Duration trip) { queue = std::max(trip - delay - to_gate - jitter, 0ns); }

  Duration draw_jitter(crypto::Random& random) const { return up_to(jitter, random); }
  Duration draw_jitter_back(crypto::Random& random) const {
    return supplied / 2 + up_to(jitter - supplied, random);
  }

 private:
  static Duration up_to(Duration most, crypto::Random& random) {
    return most <= 0ns ? 0ns : Duration(random.below(most.count()));
  }
};

}  // namespace refract::tcp
