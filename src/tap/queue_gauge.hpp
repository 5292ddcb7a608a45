#pragma once

#include <map>
#include <unordered_map>

#include "tap/courier.hpp"
#include "tcp/reaction_timer.hpp"

namespace refract::tap {

// Measures the queues between this tap and each decoy, so that relays can play them.
//
// A packet's TCP timestamp says when it left the decoy, on a clock whose offset is unknown. So its
// wait is by how much longer it took than the quickest of its flow, whatever that flow's path. The
// way up shows only on flows that pass here both ways. Flows are known by a keyed hash, and only a
// median for each decoy leaves the tap.
class QueueGauge {
 public:
  QueueGauge(Shared& shared, Courier& courier) : shared_(shared), courier_(courier) {}

  // A sampled segment from the decoy, and what it reacted to.
  void add(uint64_t flow_name, const IpAddress& decoy, const tcp::Sighting& seen,
           const std::optional<tcp::Reaction>& reaction);

 private:
  // The times that one flow's packets have taken in one direction.
  class Trips {
   public:
    // How long this packet has waited. Nothing for all but the first of a step, or before the flow
    // can have seen a short queue.
    std::optional<Duration> add(Duration trip, Instant step);

   private:
    Duration least_{};
    Instant step_;
    unsigned steps_ = 0;
  };
  struct Flow {
    uint32_t first_stamp = 0;
    uint32_t longest = 0;
    bool was_full = false;
    Instant heard;
    Trips up;
    Trips back;
  };
  struct Decoy {
    // Of the present step.
    std::vector<Duration> up;
    std::vector<Duration> back;
    // The share of recent steps that had a queue.
    double queued = 0;
    Instant tell_until = Instant::min();
    Instant heard;
  };

  void end_step(Instant now);
  void tell(ByteView readings, Instant now);

  Shared& shared_;
  Courier& courier_;
  std::unordered_map<uint64_t, Flow> flows_;
  std::map<IpAddress, Decoy> decoys_;
  // When the present step began.
  Instant step_;
  Instant sweep_at_ = Instant::min();
};

}  // namespace refract::tap
