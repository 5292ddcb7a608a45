#pragma once

#include <absl/container/flat_hash_map.h>

#include "tcp/follower.hpp"

namespace refract::relay {

// The MSS that each decoy really uses. It may be less than both SYNs offer: its own link may be
// narrower, a router beyond the tap may clamp the SYN, and a SYN cookie rounds the value down.
class SegmentSizes {
 public:
  // A decoy, and the lesser MSS of the two SYNs.
  using Offer = std::pair<IpAddress, uint16_t>;

  static Offer offer_of(const tcp::Trace& trace);
  // One of the decoy's segments was full at this MSS.
  void add(const Offer& offer, uint16_t mss);
  // Limits a flow to what its decoy has shown: on that flow, or else lately on the same offer, or
  // else to the gate on any flow. False if the size is in doubt, and the flow must stay plain.
  [[nodiscard]] bool limit(tcp::Follower& follower, uint16_t seen_at_gate, Instant now);

 private:
  static constexpr size_t kMostOffers = 1 << 16;

  // The largest counts, since any client can make its own flow's segments small.
  struct Recent {
    std::array<uint16_t, 16> sizes{};
    uint8_t next = 0;
  };

  // The gate's figure, and since when flows have been left plain to try it.
  struct Doubt {
    uint16_t mss = 0;
    Instant since;
  };

  absl::flat_hash_map<Offer, Recent> shown_;
  absl::flat_hash_map<Offer, Doubt> doubted_;
};

}  // namespace refract::relay
