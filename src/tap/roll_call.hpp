#pragma once

#include "tap/copies.hpp"

namespace refract::tap {

// Pings the other taps, counts who is heard, and decides when a tap that started empty, or has been
// given other clients, knows every live flow (rule E).
class RollCall {
 public:
  struct Counts {
    uint64_t relays_up = 0;  // shards
    uint64_t taps_up = 0;
    // A node that may know of a flow which this tap does not, or 0.
    uint16_t awaited = 0;
    // The tap is not ready, and will not be soon. It holds back less with its link up.
    bool ends_darkness = false;
  };

  RollCall(Shared& shared, Courier& courier, Instant now)
      : shared_(shared), courier_(courier), alone_at_(now) {}

  Counts count(Instant now);
  // Call these two at every tick.
  void note_unlisted(Instant now);
  void ping(Copies& copies, Instant now);
  // When this tap last heard nobody.
  [[nodiscard]] Instant alone_at() const { return alone_at_; }

 private:
  // Each tap pings the next few at every tick, and tells the shards when one stops answering.
  static constexpr size_t kNeighbours = 2;
  struct Neighbour {
    Instant pinged;
    unsigned misses = 0;
    Instant next_request = Instant::min();
  };

  void review(Counts& counts, Instant now);
  void watch_neighbour(Neighbour& neighbour, const Peer& tap, Instant now);
  void ask_about_silent_shards(Instant now);
  void ask_for_pings(uint16_t tap, Instant now);

  Shared& shared_;
  Courier& courier_;
  Instant alone_at_;
  uint32_t generation_ = 0;
  // Since then no flow can have been claimed without this tap's watch.
  Instant counted_on_since_ = kNever;
  Instant next_hearsay_;
  size_t asked_ = 0;
  std::optional<std::vector<uint16_t>> noted_;
  std::array<Neighbour, kNeighbours> neighbours_;
};

}  // namespace refract::tap
