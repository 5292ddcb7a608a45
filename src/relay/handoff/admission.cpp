#include "relay/handoff/admission.hpp"

#include <cmath>

#include "wire/backplane/load.hpp"

namespace refract::relay {
namespace {

// The rest of the time and of the flows is kept for the users that we have.
constexpr double kFullForNewTunnels = 0.8;
constexpr double kFullForHeavyUsers = 0.9;
// Buffers shrink as memory fills, and that slows everyone. So new users are refused well before.
constexpr double kMemoryForNewTunnels = 0.5;
constexpr double kFullForBuffers = 0.75;
// Only flows can empty buffers and end streams, so they may always have this much.
constexpr double kMemoryKeptForFlows = 0.1;
// A new tunnel's load shows within about this time.
constexpr Duration kSettlingTime = 2s;
// A few tunnels say little about one's cost in time, since each wakes the shard for itself alone.
constexpr double kFewestToJudgeTimeBy = 64;
// Clients back off when their flows are refused, and that lull must not pass for room.
constexpr Duration kShortageMemory = 5s;
constexpr Duration kLagMemory = 500ms;
// Up to here few claims lose their race, and a refused flow costs more than a late one: its client
// opens another.
constexpr Duration kTolerableLag = 4ms;
constexpr Duration kHopelessLag = 7ms;
// A stall loses every race while it lasts, however long that is. So it counts as this much lag.
constexpr Duration kMaxLagSample = 10ms;
// Enough to chat and to browse slowly.
constexpr size_t kFlowsOfALightUser = 4;
constexpr size_t kStreamsOfALightUser = 12;
// Anyone can claim to have had a tunnel, so those who do get little of what is kept for light
// users.
constexpr size_t kFlowsPerSurplusTunnel = 16;
// One for each light user of a relay like this one.
constexpr size_t kFlowsPerSpareFlow = kFlowsOfALightUser;
constexpr size_t kFlowsPerSlowHandshake = 8;
// A silent tunnel holds its place for over a third of the time for which it is kept.
constexpr size_t kTunnelsPerPlace = 3;
// Entries outlast their flows by ten seconds, but are small by then.
constexpr size_t kEntriesPerFlow = 3;
constexpr size_t kSourceBuckets = 1 << 14;

double part(size_t count, size_t limit) {
  return static_cast<double>(count) / static_cast<double>(limit);
}

size_t memory_limit(const Settings& settings) {
  return settings.share(size_t{settings.self().max_megabytes} << 20);
}

}  // namespace

void Admission::add_lag(Duration lag, Duration lasting) {
  const double weight = 1 - std::exp(-lasting / (1.0 * kLagMemory));
  lag_ += std::chrono::duration_cast<Duration>(weight * (std::min(lag, kMaxLagSample) - lag_));
}

void Admission::review(const Settings& settings, Instant now) {
  newcomers_ *= std::max(0.0, 1 - (now - std::exchange(reviewed_at_, now)) / (1.0 * kSettlingTime));
  const uint64_t misses =
      stats_[Outcome::kUnknownKey] + stats_[Outcome::kUnknownProfile] + unknown_decoys_;
  settings.misses().add(misses - std::exchange(misses_added_, misses), now);
  const auto shortage = check_shortage(settings);
  if (shortage && stats_.tunnels > 0) {
    shortage_ = shortage;
    short_until_ = now + kShortageMemory;
  } else if (short_until_ <= now) {
    shortage_.reset();
  }
}

// A crowd would all be let in before any of it showed, so each newcomer counts as a mean user.
double Admission::forecast(double share, double fewest) const {
  const double settled = std::max(static_cast<double>(stats_.tunnels) - newcomers_, fewest);
  return share * (1 + newcomers_ / settled);
}

double Admission::flows(const Settings& settings) const {
  return part(flows_held(), settings.share(settings.self().max_flows));
}

double Admission::memory(const Settings& settings) const {
  return part(stats_.reserved(), memory_limit(settings));
}

double Admission::descriptors(const Settings& settings) const {
  return part(stats_.streams, settings.share(descriptors_));
}

double Admission::load(const Settings& settings) const {
  return std::min(1.0,
                  std::max({lag_ > kTolerableLag ? 1 : busy_, flows(settings), memory(settings),
                            descriptors(settings),
                            part(places_held(), settings.share(settings.self().max_tunnels))}));
}

uint32_t Admission::rank(const Settings& settings) const {
  using backplane::Load;
  const size_t most = settings.share(settings.self().max_tunnels);
  const uint64_t tunnels = uint64_t{Load::kAllTunnels} * std::min(places_held(), most) / most;
  // Just enough to lose to a relay with as many misses, since a few users of one destination can
  // make any number.
  const uint32_t portless = std::min(settings.portless_dials().digits(reviewed_at_), 2U);
  const uint32_t misses = settings.misses().digits(reviewed_at_) + portless;
  return Load{static_cast<uint32_t>(load(settings) * Load::kSteps), static_cast<uint32_t>(tunnels),
              misses}
      .pack();
}

std::optional<Outcome> Admission::check_flow(const Settings& settings, const Endpoint& decoy,
                                             bool is_spare) {
  const Catalogue::Decoy* known = settings.catalogue().at(decoy);
  const size_t max_flows = settings.share(settings.self().max_flows);
  unknown_decoys_ += known == nullptr ? 1 : 0;
  if (!settings.fleet().handoffs || known == nullptr) {
    return Outcome::kStopped;
  }
  if (lag_ > kHopelessLag) {
    return Outcome::kOverloaded;
  }
  if (!is_spare && (flows_held() >= max_flows || stats_.entries >= kEntriesPerFlow * max_flows)) {
    return Outcome::kFlowLimit;
  }
  if (memory(settings) >= 1 &&
      part(stats_.reserved_by_flows(), memory_limit(settings)) >= kMemoryKeptForFlows) {
    return Outcome::kMemoryLimit;
  }
  if (flows_to(settings, decoy) >= settings.share(known->listed.max_flows)) {
    return Outcome::kDecoyLimit;
  }
  return std::nullopt;
}

std::optional<Outcome> Admission::check_join(const Settings& settings, size_t flows_of_tunnel,
                                             bool is_surplus) const {
  return flows_of_tunnel < kFlowsOfALightUser && !is_surplus ? std::nullopt
                                                             : check_shortage(settings);
}

std::optional<Outcome> Admission::check_surplus(const Settings& settings,
                                                bool on_spare_flow) const {
  if (surplus_tunnels_ * kFlowsPerSurplusTunnel <= flows_held()) {
    return std::nullopt;
  }
  return on_spare_flow ? check_strain(settings) : check_shortage(settings);
}

std::optional<Outcome> Admission::check_shortage(const Settings& settings) const {
  return flows(settings) > kFullForHeavyUsers ? Outcome::kFlowLimit : check_strain(settings);
}

std::optional<Outcome> Admission::check_strain(const Settings& settings) const {
  if (memory(settings) > kFullForHeavyUsers) {
    return Outcome::kMemoryLimit;
  }
  return lag_ > kTolerableLag ? std::optional(Outcome::kOverloaded) : std::nullopt;
}

std::optional<Outcome> Admission::check_tunnel(const Settings& settings, bool replaces_one) const {
  if (settings.self().draining && !replaces_one) {
    return Outcome::kStopped;
  }
  if (!has_way_out_) {
    return Outcome::kNoWayOut;
  }
  if (!has_free_place(settings) ||
      stats_.tunnels >= kTunnelsPerPlace * settings.share(settings.self().max_tunnels)) {
    return Outcome::kTunnelLimit;
  }
  // The flow that asks may be counted already.
  if (flows_held() > 1 && forecast(flows(settings), 1) > kFullForNewTunnels) {
    return Outcome::kFlowLimit;
  }
  if (forecast(memory(settings), 1) > kMemoryForNewTunnels) {
    return Outcome::kMemoryLimit;
  }
  if (descriptors(settings) > kFullForNewTunnels) {
    return Outcome::kDescriptorLimit;
  }
  const bool is_full = forecast(busy_, kFewestToJudgeTimeBy) > kFullForNewTunnels;
  return is_full || lag_ > kTolerableLag ? Outcome::kOverloaded : shortage_;
}

bool Admission::has_spare_flow(const Settings& settings) const {
  const size_t max_flows = settings.share(settings.self().max_flows);
  return spare_flows_ * kFlowsPerSpareFlow < max_flows &&
         stats_.entries < (kEntriesPerFlow + 1) * max_flows;
}

bool Admission::has_room_for_slow_handshake(const Settings& settings, const Endpoint& decoy) {
  const Catalogue::Decoy* known = settings.catalogue().at(decoy);
  return known != nullptr &&
         slow_handshakes_ * kFlowsPerSlowHandshake < settings.share(settings.self().max_flows) &&
         part(flows_to(settings, decoy), settings.share(known->listed.max_flows)) <=
             kFullForNewTunnels;
}

bool Admission::has_free_place(const Settings& settings) const {
  return places_held() + promised_tunnels_ < settings.share(settings.self().max_tunnels);
}

bool Admission::has_room_for_stream(const Settings& settings, size_t streams_of_tunnel) const {
  return std::max(memory(settings), descriptors(settings)) <
         (streams_of_tunnel < kStreamsOfALightUser ? 1 : kFullForHeavyUsers);
}

size_t Admission::spare_memory(const Settings& settings) const {
  const double spare = std::max(0.0, kFullForBuffers - memory(settings));
  return static_cast<size_t>(spare * static_cast<double>(memory_limit(settings)));
}

std::optional<Outcome> Admission::charge_source(const Settings& settings, const IpAddress& client,
                                                Instant now) {
  const ByteView source = client.is_v4() ? client.raw() : client.raw().first(8);
  sources_.resize(kSourceBuckets);
  RateLimit& bucket =
      sources_[Reader(crypto::derive(key_, "source", {source})).u32() % kSourceBuckets];
  const auto per_minute = settings.share(settings.fleet().limits.new_tunnels_per_minute_per_source);
  const Duration cost = Duration(1min) / static_cast<int64_t>(per_minute);
  if (bucket.paid_until() > now - cost) {
    return Outcome::kSourceLimit;
  }
  bucket.spend(cost, 1min, now);
  ++newcomers_;
  return std::nullopt;
}

bool Admission::has_room_for_orphan(const Settings& settings) const {
  return lag_ <= kTolerableLag &&
         stats_.entries < (kEntriesPerFlow + 1) * settings.share(settings.self().max_flows);
}

size_t& Admission::flows_to(const Settings& settings, const Endpoint& decoy) {
  const Catalogue::Decoy* known = settings.catalogue().at(decoy);
  return known == nullptr ? decoy_flows_[""] : decoy_flows_[known->listed.name];
}

}  // namespace refract::relay
