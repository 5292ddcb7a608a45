#include "relay/handoff/admission.hpp"

#include "relay/egress/uplink.hpp"
#include "wire/backplane/load.hpp"

namespace refract::relay {
namespace {

// Shares of a limit. Pressure rises from 0 to 1 between the first and the third.
constexpr double kAmple = 0.7;
constexpr double kCrowded = 0.8;
constexpr double kShort = 0.9;
// The rest is kept for small seats.
constexpr double kFullForLargeSeats = 0.95;
constexpr double kFullForBuffers = 0.75;
constexpr double kFullForWaitingStreams = 0.6;
// Only flows can empty buffers and end streams, so they may always have this much.
constexpr double kMemoryKeptForFlows = 0.1;
// Up to here few claims lose their race, and a refused flow costs more than a late one: its client
// opens another.
constexpr Duration kTolerableLag = 4ms;
constexpr Duration kLagForLargeSeats = 6ms;
// A censor could tell such late packets from a decoy's, so here stalls count too.
constexpr Duration kHopelessLag = 7ms;
// Visits come in bursts, so a link with a shorter queue is idle much of the time.
constexpr Duration kTolerableQueue = 20ms;
constexpr Duration kHopelessQueue = 40ms;
// While a shard rations, a new user gets only a small seat, and large ones make room for it.
constexpr double kPressureForSmallSeats = 1.5;
// A shard that rations keeps its pressure above this, if it is its own resources that are short.
constexpr double kStrained = 0.4;
constexpr Duration kStrainMemory = 5s;
// Anyone can claim to have had a tunnel, so those who do get little of what is kept for light
// users.
constexpr size_t kFlowsPerSurplusTunnel = 16;
// One for each light user of a relay like this one.
constexpr size_t kFlowsPerSpareFlow = 4;
// A user who waits for a turn listens by visits that overlap.
constexpr size_t kFlowsInLine = 2;
constexpr size_t kFlowsPerSlowHandshake = 8;
// A silent tunnel holds its place for over a third of the time for which it is kept.
constexpr size_t kTunnelsPerPlace = 3;
// Entries outlast their flows by ten seconds, or by a TIME-WAIT, but are small by then.
constexpr size_t kEntriesPerFlow = 3;
constexpr size_t kSourceBuckets = 1 << 14;

double part(size_t count, size_t limit) {
  return static_cast<double>(count) / static_cast<double>(limit);
}

size_t memory_limit(const Settings& settings) { return settings.share(settings.memory_limit()); }

// To its source's bucket.
Duration cost_of_tunnel(const Settings& settings) {
  const auto per_minute = settings.share(settings.fleet().limits.new_tunnels_per_minute_per_source);
  return Duration(1min) / static_cast<int64_t>(per_minute);
}

}  // namespace

bool Admission::is_stalled() const { return lag_.lasting_stalls() > kTolerableLag; }

bool Admission::is_hopelessly_late() const { return lag_.with_stalls() > kHopelessLag; }

void Admission::review(const Settings& settings, Instant now) {
  reviewed_at_ = now;
  races_.review(stats_.cover_bytes, is_full_of_chats_, now);
  strained_at_ = worst(settings).first > kStrained ? now : strained_at_;
  const uint64_t misses =
      stats_[Outcome::kUnknownKey] + stats_[Outcome::kUnknownProfile] + unknown_decoys_;
  settings.misses().add(misses - std::exchange(misses_added_, misses), now);
}

// Fewer turns make the line longer, so its flows must not count against the turns. They take the
// room of the spare flows, of which there is one for each tunnel.
double Admission::flows(const Settings& settings) const {
  const size_t spare = places_held() - std::min(spare_flows_, places_held());
  const size_t of_line = std::min({kFlowsInLine * stats_.in_line, spare, flows_held()});
  return part(flows_held() - of_line, settings.share(settings.self().max_flows));
}

// A flow leaves its entry behind, so with short flows the entries run out first.
double Admission::table(const Settings& settings) const {
  const size_t entries = stats_.entries - std::min(inherited_flows_, stats_.entries);
  return std::max(flows(settings), part(entries, most_entries(settings)));
}

double Admission::memory(const Settings& settings, Held held) const {
  return part(held == Held::kNow ? stats_.reserved() : Stats::reserved_by_streams(firm_streams_, 0),
              memory_limit(settings));
}

double Admission::descriptors(const Settings& settings, Held held) const {
  return part(held == Held::kNow ? stats_.streams : firm_streams_, settings.share(descriptors_));
}

// A shard with little to do wakes for each packet, so it is busy for 80% of its time at half of the
// pages that fill it. The cube fits the measured curve: journal/decisions/waiting-pages.md.
double Admission::load(const Settings& settings) const {
  return std::min(1.0,
                  std::max({lag_.own() > kTolerableLag ? 1 : busy_ * busy_ * busy_, table(settings),
                            memory(settings), descriptors(settings),
                            part(places_taken(), settings.share(settings.self().max_tunnels))}));
}

std::pair<double, Outcome> Admission::worst(const Settings& settings, Held held) const {
  const auto of_share = [](double share) {
    return std::max(share - kAmple, 0.0) / (kShort - kAmple);
  };
  return std::max({std::pair(lag_.own() / (1.0 * kTolerableLag), Outcome::kOverloaded),
                   std::pair(of_share(table(settings)), Outcome::kFlowLimit),
                   std::pair(of_share(memory(settings, held)), Outcome::kMemoryLimit)});
}

double Admission::pressure(const Settings& settings) const {
  return std::max({worst(settings).first, queue_ / (1.0 * kTolerableQueue), races_.pressure()});
}

bool Admission::lacks_room(const Settings& settings) const {
  return std::max(table(settings), memory(settings)) > kShort || queue_ > kTolerableQueue;
}

bool Admission::is_worth_leaving() const {
  return is_stalled() || (stats_.rationing > 0 && reviewed_at_ < strained_at_ + kStrainMemory);
}

uint32_t Admission::rank(const Settings& settings) const {
  using backplane::Load;
  const size_t most = settings.share(settings.self().max_tunnels);
  const uint64_t tunnels = uint64_t{Load::kAllTunnels} * std::min(places_held(), most) / most;
  // Just enough to lose to a relay with as many misses, since a few users of one destination can
  // make any number.
  const uint32_t moved = std::min(settings.moved_dials().digits(reviewed_at_), 2U);
  const uint32_t misses =
      settings.misses().digits(reviewed_at_) + moved + handicap_of(stats_.outage);
  // A full backplane does not count. It is most likely full for the other shards too.
  const double share = stats_.outage == Outage::kUplink || is_worth_leaving() ? 1 : load(settings);
  const auto step = share > kCrowded ? Load::kCrowded : static_cast<uint32_t>(share * Load::kSteps);
  return Load{step, static_cast<uint32_t>(tunnels), misses}.pack();
}

std::optional<Outcome> Admission::check_flow(const Settings& settings, const Endpoint& decoy,
                                             bool is_spare) {
  const Catalogue::Decoy* known = settings.catalogue().at(decoy);
  unknown_decoys_ += known == nullptr ? 1 : 0;
  if (!settings.fleet().handoffs || known == nullptr) {
    return Outcome::kStopped;
  }
  // A dead relay's users learn of its death only from us.
  if (is_spare ? lag_.own() > kHopelessLag : is_hopelessly_late()) {
    return Outcome::kOverloaded;
  }
  if (!is_spare && (flows(settings) >= 1 || stats_.entries >= most_entries(settings))) {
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

std::optional<Outcome> Admission::check_large_seat(const Settings& settings) const {
  if (table(settings) > kFullForLargeSeats) {
    return Outcome::kFlowLimit;
  }
  if (memory(settings) > kFullForLargeSeats) {
    return Outcome::kMemoryLimit;
  }
  const bool is_late = lag_.own() > kLagForLargeSeats || is_hopelessly_late();
  return is_late ? std::optional(Outcome::kOverloaded) : std::nullopt;
}

std::optional<Outcome> Admission::check_surplus(const Settings& settings,
                                                bool on_spare_flow) const {
  if (surplus_tunnels_ * kFlowsPerSurplusTunnel <= flows_held()) {
    return std::nullopt;
  }
  return on_spare_flow ? check_strain(settings) : check_shortage(settings);
}

std::optional<Outcome> Admission::check_shortage(const Settings& settings) const {
  return table(settings) > kShort ? Outcome::kFlowLimit : check_strain(settings);
}

std::optional<Outcome> Admission::check_strain(const Settings& settings) const {
  if (memory(settings) > kShort) {
    return Outcome::kMemoryLimit;
  }
  return lag_.own() > kTolerableLag ? std::optional(Outcome::kOverloaded) : std::nullopt;
}

std::optional<Outcome> Admission::check_tunnel(const Settings& settings, bool replaces_one) const {
  const auto refusal = check_own_room(settings, replaces_one);
  return !refusal && (is_full_of_chats_ || queue_ > kHopelessQueue) ? Outcome::kOverloaded
                                                                    : refusal;
}

bool Admission::could_take_tunnel(const Settings& settings) const {
  return !check_own_room(settings, false, Held::kFirmly) && queue_ <= kHopelessQueue;
}

std::optional<Outcome> Admission::check_own_room(const Settings& settings, bool replaces_one,
                                                 Held held) const {
  if ((settings.self().draining && !replaces_one) || settings.is_removed()) {
    return Outcome::kStopped;
  }
  if (stats_.outage == Outage::kUnnamedNat) {
    return Outcome::kNoWayOut;
  }
  if (!has_free_place(settings) ||
      stats_.tunnels - absent_tunnels_ >=
          kTunnelsPerPlace * settings.share(settings.self().max_tunnels)) {
    return Outcome::kTunnelLimit;
  }
  if (descriptors(settings, held) > kCrowded) {
    return Outcome::kDescriptorLimit;
  }
  if (is_hopelessly_late()) {
    return Outcome::kOverloaded;
  }
  const auto [pressure, cause] = worst(settings, held);
  // It may be what can give way that has left no large seat.
  if (held == Held::kNow && is_full_of_chats_ && pressure * kTolerableQueue > queue_) {
    return cause;
  }
  // The flow that asks may be counted already.
  const bool is_alone = cause == Outcome::kFlowLimit && flows_held() <= 1;
  const double most = stats_.rationing == 0 ? 1 : kPressureForSmallSeats;
  return pressure > most && !is_alone ? std::optional(cause) : std::nullopt;
}

// With `kEntriesPerFlow` for each tunnel's spare flow, and one that those must leave to the others.
size_t Admission::most_entries(const Settings& settings) const {
  return kEntriesPerFlow * settings.share(settings.self().max_flows) +
         (kEntriesPerFlow + 1) * places_held();
}

bool Admission::has_entry_for_dead_relay(const Settings& settings) const {
  return stats_.entries < most_entries(settings) + settings.share(settings.self().max_flows);
}

bool Admission::takes_as_spare(const Settings& settings, bool home_is_gone) const {
  const size_t own = std::min(spare_flows_, places_held());
  if (home_is_gone) {
    return (spare_flows_ - own) * kFlowsPerSpareFlow < settings.share(settings.self().max_flows) &&
           has_entry_for_dead_relay(settings);
  }
  return flows(settings) >= 1 && own < places_held() &&
         stats_.entries + places_held() < most_entries(settings);
}

bool Admission::has_room_for_slow_handshake(const Settings& settings, const Endpoint& decoy) {
  const Catalogue::Decoy* known = settings.catalogue().at(decoy);
  return known != nullptr &&
         slow_handshakes_ * kFlowsPerSlowHandshake < settings.share(settings.self().max_flows) &&
         part(flows_to(settings, decoy), settings.share(known->listed.max_flows)) <= kCrowded;
}

bool Admission::has_free_place(const Settings& settings) const {
  return places_taken() + promised_tunnels_ < settings.share(settings.self().max_tunnels);
}

bool Admission::has_room_for_stream(const Settings& settings, size_t streams_of_tunnel,
                                    Held held) const {
  return std::max(memory(settings, held), descriptors(settings, held)) <
         (streams_of_tunnel < kStreamsOfALightUser ? 1 : kShort);
}

bool Admission::is_short(const Settings& settings) const {
  return memory(settings) >= kShort || descriptors(settings) > kCrowded;
}

bool Admission::has_idle_memory(const Settings& settings) const {
  return memory(settings) < kFullForWaitingStreams;
}

size_t Admission::spare_memory(const Settings& settings) const {
  const double spare = std::max(0.0, kFullForBuffers - memory(settings));
  return static_cast<size_t>(spare * static_cast<double>(memory_limit(settings)));
}

RateLimit& Admission::bucket_of(const IpAddress& client) {
  const ByteView source = client.is_v4() ? client.raw() : client.raw().first(8);
  sources_.resize(kSourceBuckets);
  return sources_[Reader(crypto::derive(key_, "source", {source})).u32() % kSourceBuckets];
}

std::optional<Outcome> Admission::check_source(const Settings& settings, const IpAddress& client,
                                               Instant now) {
  return bucket_of(client).paid_until() > now - cost_of_tunnel(settings)
             ? std::optional(Outcome::kSourceLimit)
             : std::nullopt;
}

std::optional<Outcome> Admission::charge_source(const Settings& settings, const IpAddress& client,
                                                Instant now) {
  const auto refusal = check_source(settings, client, now);
  if (!refusal) {
    bucket_of(client).spend(cost_of_tunnel(settings), 1min, now);
  }
  return refusal;
}

bool Admission::has_room_for_orphan(const Settings& settings, bool left_over) const {
  return lag_.own() <= kTolerableLag && (left_over || !is_stalled()) && !is_hopelessly_late() &&
         has_entry_for_dead_relay(settings);
}

size_t& Admission::flows_to(const Settings& settings, const Endpoint& decoy) {
  const Catalogue::Decoy* known = settings.catalogue().at(decoy);
  return known == nullptr ? decoy_flows_[""] : decoy_flows_[known->listed.name];
}

}  // namespace refract::relay
