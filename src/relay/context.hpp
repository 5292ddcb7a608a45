#pragma once

#include "crypto/envelope.hpp"
#include "crypto/tag.hpp"
#include "relay/egress/egress.hpp"
#include "relay/egress/uplink.hpp"
#include "relay/handoff/admission.hpp"
#include "relay/handoff/detours.hpp"
#include "relay/settings.hpp"
#include "relay/taps/port.hpp"
#include "relay/taps/wardens.hpp"
#include "relay/timing/calibration.hpp"
#include "relay/timing/departures.hpp"
#include "relay/timing/distances.hpp"
#include "relay/timing/queues.hpp"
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

  RouteGroup& group = port.group();
  Wardens wardens{port};
  EgressPolicy policy = settings->egress_policy();
  crypto::TokenMint mint{settings->backplane_key()};
  Stats stats;
  Admission admission{stats, random};
  Detours detours;
  Distances distances;
  Queues queues;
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
};

}  // namespace refract::relay
