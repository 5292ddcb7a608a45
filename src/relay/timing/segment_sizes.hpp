#pragma once

#include <absl/container/flat_hash_map.h>

#include "tcp/follower.hpp"
#include "tcp/habits.hpp"

namespace refract::relay {

// The MSS that each decoy really uses. It may be less than both SYNs offer: its own link may be
// narrower, a router beyond the tap may clamp the SYN, and a SYN cookie rounds the value down.
class SegmentSizes {
 public:
  // A decoy, and the lesser MSS of the two SYNs.
  using Offer = std::pair<IpAddress, uint16_t>;

  static Offer offer_of(const tcp::Trace& trace);
  // One of the decoy's segments was full at this MSS.
  void add(const Offer& offer, uint16_t mss, Instant now);
  // Limits a flow to what its decoy has shown: on that flow, or else lately on the same offer,
  // or else when its habits were learned.
  void limit(tcp::Follower& follower, const tcp::Habits& habits, Instant now);

 private:
  static constexpr size_t kMostOffers = 1 << 16;

  // The largest counts, since any client can make its own flow's segments small. Each place holds
  // that of some minutes, so no run of such flows pushes the others out.
  struct Recent {
    std::array<uint16_t, 16> sizes{};
    uint8_t last = 0;
    Instant last_from = Instant::min();
  };

  absl::flat_hash_map<Offer, Recent> shown_;
};

}  // namespace refract::relay
