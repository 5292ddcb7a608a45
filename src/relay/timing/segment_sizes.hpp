#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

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
  // Limits a flow to what its decoy has shown: on that flow, or else lately on the same offer.
  // Also tells it whether the decoy probes the MTU.
  void limit(tcp::Follower& follower);

 private:
  static constexpr size_t kMostOffers = 1 << 16;

  // The largest counts, since any client can make its own flow's segments small.
  struct Recent {
    std::array<uint16_t, 16> sizes{};
    uint8_t next = 0;
  };

  absl::flat_hash_map<Offer, Recent> shown_;
  // Decoys that have shown a tcp::MtuSearch.
  absl::flat_hash_set<IpAddress> probing_;
};

}  // namespace refract::relay
