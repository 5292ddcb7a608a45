#pragma once

#include "crypto/envelope.hpp"
#include "crypto/tag.hpp"
#include "relay/egress/egress.hpp"
#include "relay/egress/uplink.hpp"
#include "relay/handoff/admission.hpp"
#include "relay/settings.hpp"
#include "relay/taps/port.hpp"
#include "relay/timing/calibration.hpp"
#include "relay/timing/departures.hpp"
#include "relay/timing/distances.hpp"
#include "relay/timing/roughness.hpp"
#include "relay/timing/segment_sizes.hpp"
#include "relay/timing/timers.hpp"
#include "relay/tunnels/seats.hpp"
#include "relay/tunnels/sessions.hpp"

namespace refract::relay {

// What the flows and tunnels of one shard have in common.
struct Context {
  std::shared_ptr<const Settings> settings;
  crypto::Home home;
  crypto::Random& random;
  Egress& egress;
  Port port;
  WallTime wall_time;
  // When the shard started, or last woke from a pause.
  Instant running_since;

  EgressPolicy policy = settings->egress_policy();
  crypto::TokenMint mint{settings->backplane_key()};
  Stats stats;
  Admission admission{stats, random};
  Distances distances;
  SegmentSizes segment_sizes;
  // By decoy and gate.
  absl::flat_hash_map<std::pair<IpAddress, uint16_t>, Roughness> paths;
  Calibrations calibrations;
  Departures departures{port};
  Timers timers;
  Uplink uplink{settings, egress, timers};
  Seats seats;
  Sessions sessions;

  [[nodiscard]] crypto::Envelope wills() const { return crypto::Envelope(settings->keys().wills); }
  // Our own pause must not pass for a tap's silence (rules 1 and B).
  [[nodiscard]] bool has_just_woken(Instant now) const {
    return now < running_since + backplane::kSilence;
  }
  [[nodiscard]] bool is_silent(const Tap* tap, Instant now) const {
    return tap == nullptr || (!tap->is_live(now) && !has_just_woken(now));
  }
  // Whether the tap must know of the client's flows.
  [[nodiscard]] bool counts_on(const config::Tap& tap, const IpAddress& client) {
    return tap.carries(client) && !port.find(tap.id)->is_new();
  }
  // Whether such a tap is silent, so that no flow can be claimed.
  [[nodiscard]] bool awaits_a_tap_for(const IpAddress& client, Instant now) {
    return std::ranges::any_of(settings->fleet().taps, [&](const config::Tap& tap) {
      return counts_on(tap, client) && is_silent(port.find(tap.id), now);
    });
  }
};

}  // namespace refract::relay
