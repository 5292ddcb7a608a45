#pragma once

#include "relay/timing/calibration.hpp"

namespace refract::relay {

// Times one of our own flows as a tap would, for its decoy's calibration.
class OwnTimer {
 public:
  // `trace` is the flow so far, and `distance` has the calibration's offset in it.
  OwnTimer(std::shared_ptr<Calibration> calibration, const tcp::Trace& trace,
           const tcp::Distance& distance);

  // Times are when the packet passes its tap.
  void handle_client(ByteView packet, Instant at);
  void handle_own(ByteView packet, Instant at);

 private:
  void add(const tcp::Sighting& own);

  std::shared_ptr<Calibration> calibration_;
  Duration round_trip_;
  bool is_queued_;
  tcp::ReactionTimer timer_;
};

}  // namespace refract::relay
