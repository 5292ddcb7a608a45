#include "relay/timing/distances.hpp"

#include <cmath>

namespace refract::relay {
namespace {

constexpr size_t kMaxRoutes = 1 << 14;
constexpr size_t kEnoughErrors = 32;
constexpr unsigned kStraysOfANewPath = 8;
constexpr size_t kFewestOfAPath = 6;
// For jitter, and for the error between two taps' clocks.
constexpr Duration kSlack = 3ms;
constexpr Duration kStrayMargin = 200us;
// How far a lone sample may lie above the least round trip of a quiet path.
constexpr Duration kLoneSampleMargin = 600us;
// A flow whose trips lie farther from its path's is played by those alone.
constexpr Duration kMostExcess = 1ms;
// Trips that vary by more have met a queue, which moves slowly and keeps a burst together. It hides
// the jitter, so that is assumed.
constexpr Duration kWidestJitter = 1ms;
constexpr Duration kJitterInAQueue = 250us;
// Two round trips differ by four even draws from [0, jitter]. This is the median of that difference
// in units of the jitter, from the Irwin-Hall distribution.
constexpr double kMedianStep = 0.403;
// The same for two draws: 1 - sqrt(1/2).
constexpr double kMedianStepOneWay = 0.293;

Duration middle(std::span<const Duration> sorted) { return sorted[sorted.size() / 2]; }

// Without the lowest and the highest `part`th.
Duration span_of(std::span<const Duration> sorted, size_t part) {
  return sorted[sorted.size() - 1 - sorted.size() / part] - sorted[sorted.size() / part];
}

std::span<const Duration> around(std::span<const Duration> sorted, Duration centre,
                                 Duration reach) {
  return {std::ranges::lower_bound(sorted, centre - reach),
          std::ranges::upper_bound(sorted, centre + reach)};
}

}  // namespace

void Median::add(Duration sample) {
  shortfall_.reset();
  if (ring_.size() < capacity_) {
    ring_.push_back(sample);
  } else {
    sorted_.erase(std::ranges::lower_bound(sorted_, std::exchange(ring_[oldest_], sample)));
    oldest_ = (oldest_ + 1) % capacity_;
  }
  sorted_.insert(std::ranges::upper_bound(sorted_, sample), sample);
}

Duration Median::shortfall() const {
  if (shortfall_) {
    return *shortfall_;
  }
  const size_t half = size() / 2;
  Duration sum{};
  // The very lowest may be from a path that has just become shorter.
  for (size_t i = 0; i < half; ++i) {
    sum += value() - sorted_[std::max(i, half / 25)];
  }
  return shortfall_.emplace(sum / std::max<int64_t>(half, 1));
}

std::optional<FirstTrips> FirstTrips::of(const tcp::Trace& trace) {
  const tcp::Sighting& syn = trace.from_client.front();
  const auto hello = std::ranges::find_if(
      trace.from_client, [](const tcp::Sighting& seen) { return seen.length > 0; });
  const auto answer = std::ranges::find_if(
      trace.from_decoy, [&](const tcp::Sighting& seen) { return seen.header.ack > syn.end(); });
  if (hello == trace.from_client.end() || answer == trace.from_decoy.end()) {
    return std::nullopt;
  }
  const tcp::Sighting& syn_ack = trace.from_decoy.front();
  FirstTrips trips{
      .syn = syn_ack.at - syn.at, .hello = answer->at - hello->at, .hello_answered = answer->at};
  const auto is_repeat = [&](const tcp::Sighting& seen) {
    return seen.length > 0 && seen.header.seq < hello->end() && seen.at < answer->at;
  };
  trips.is_hello_prompt = answer->length == 0 && hello->header.seq == syn.end() &&
                          answer->header.ack == hello->end() &&
                          std::none_of(hello + 1, trace.from_client.end(), is_repeat);
  if (syn.header.timestamps && syn_ack.header.timestamps) {
    trips.is_pair = syn_ack.header.timestamps->echo == syn.header.timestamps->value;
  }
  return trips;
}

bool FirstTrips::allow(Duration round_trip) const {
  // Both trips may have lost a packet, but Linux waits a second to repeat a SYN-ACK.
  constexpr Duration kLongest = 900ms;
  return round_trip > -kSlack && round_trip < std::min(hello + hello / 4 + kSlack, kLongest);
}

std::optional<tcp::Distance> FirstTrips::fit(tcp::Distance distance) const {
  // Later packets may be so much quicker than a handshake's.
  constexpr Duration kWarmth = 150us;
  // No way to a decoy is longer. Such trips have waited for a timer.
  constexpr Duration kLongestOwn = 400ms;
  const Duration least = distance.round_trip();
  const Duration excess = quicker() - least - 2 * distance.jitter;
  // No queue shortens a trip. But a SYN-ACK that may answer an earlier SYN shows none.
  const Duration shown = is_pair.value_or(false) ? quicker() : hello;
  // Our own way to the gate is not the route's fault.
  const bool is_nearer = distance.delay > 0s && (least > shown + kMostExcess || !allow(least));
  if (!is_nearer && excess <= kMostExcess) {
    distance.delay += std::max(excess - kWarmth, 0ns);
    return distance;
  }
  // A packet's copy seems to be answered sooner than it is, so it takes both to shorten a way.
  const Duration own = is_nearer ? std::min(std::max(syn, hello), least) : shown;
  if (own > kLongestOwn || own <= distance.to_gate) {
    return std::nullopt;
  }
  // This may be a path of its own, on which no answer ever comes sooner.
  distance.delay = own - distance.to_gate;
  return distance;
}

Distances::RoundTrips& Distances::round_trips_of(const Route& route) {
  if (routes_.size() == kMaxRoutes && !routes_.contains(route)) {
    *this = {};
  }
  return routes_[route];
}

// Without timestamps a second round trip must be about as short: the hello's, or another flow's.
void Distances::add(const Route& route, const FirstTrips& trips) {
  RoundTrips& known = round_trips_of(route);
  const Duration witness = std::min(
      {trips.hello, known.doubted, known.median.size() > 0 ? known.median.least() : trips.hello});
  if (trips.is_pair.value_or(trips.syn >= witness - kLoneSampleMargin)) {
    known.doubted = Duration::max();
    within_flows_.try_emplace(route.decoy, kSamples).first->second.add(trips.hello - trips.syn);
    // SYNs that met a queue must not pass for a longer path.
    if (known.median.size() < kFewestOfAPath || trips.syn <= trips.hello + reach(route.decoy)) {
      add(route, trips.syn - FirstTrips::kColdStart);
    }
  } else if (!trips.is_pair.has_value()) {
    known.doubted = trips.syn;
  }
}

void Distances::add(const Route& route, Duration round_trip) {
  RoundTrips& known = round_trips_of(route);
  if (known.median.size() > 0) {
    steps_.try_emplace(route.decoy, kSamples).first->second.add(abs(round_trip - known.last));
    const auto path = path_of(route.decoy, known.median, round_trip);
    // A lesser path may be made of stalls, and a much quicker sample is another path's.
    if (2 * path.size() > known.median.size() && round_trip > middle(path) - reach(route.decoy)) {
      errors_.try_emplace(route.decoy, 4 * kSamples)
          .first->second.add(round_trip - this->round_trip(route.decoy, path));
    }
    const Duration error = abs(round_trip - middle(path));
    known.strays = error > jitter(route.decoy) + kStrayMargin ? known.strays + 1 : 0;
  }
  if (known.strays == kStraysOfANewPath) {
    known = {};
  }
  known.median.add(round_trip);
  known.last = round_trip;
  pooled_.try_emplace(route.decoy, 4 * kSamples).first->second.add(round_trip);
}

std::optional<tcp::Distance> Distances::of(const Route& route, Duration trip, Duration to_gate,
                                           Duration step, Duration offset) const {
  const auto known = routes_.find(route);
  if (known == routes_.end() || known->second.median.size() == 0) {
    return std::nullopt;
  }
  // Where paths lie too close to be told apart, only the flow's own trip is surely not too short.
  // fit() sees to one that is far longer.
  const auto by_own_trip = [&](tcp::Distance distance) {
    if (trip <= distance.round_trip() + 2 * distance.jitter + kMostExcess) {
      distance.delay = std::max(distance.delay, trip - FirstTrips::kColdStart + offset - to_gate);
    }
    return distance;
  };
  // Such samples do not tell paths apart, so fit() has to go by the flow's own trips. A few of them
  // may be those of a bundle, and not of a queue.
  if (jitter(route.decoy) > kWidestJitter) {
    const tcp::Distance least{.delay = std::max(known->second.median.least() - to_gate, 0ns),
                              .jitter = kJitterInAQueue,
                              .to_gate = to_gate};
    return known->second.median.size() < kEnoughErrors ? by_own_trip(least) : least;
  }
  const auto own = path_of(route.decoy, known->second.median, trip);
  // Stalls can spoil the median of other routes, and the jitter, but they shorten no round trip. So
  // no answer comes much sooner than one that this very path has shown.
  const Duration unseen = std::max(kStrayMargin, kLoneSampleMargin / static_cast<int>(own.size()));
  const Duration soonest = std::max(own.front() - unseen - to_gate, 0ns);
  const Duration typical = std::max(round_trip(route.decoy, own) + offset - to_gate, soonest);
  // Each direction adds half the jitter on average.
  const Duration spread = std::min({jitter(route.decoy), typical / 2, typical - soonest});
  // Variances add, so ours is taken out of the decoy's.
  const double whole = spread / 1.0ns;
  const double ours = step / 1.0ns / kMedianStepOneWay;
  const Duration left(std::llround(std::sqrt(std::max(whole * whole - ours * ours, 0.0))));
  const tcp::Distance distance{
      .delay = typical - spread, .jitter = spread, .to_gate = to_gate, .supplied = spread - left};
  return spans_several_paths(route.decoy, own) ? by_own_trip(distance) : distance;
}

// Whether flows differ from each other by more than one flow's two trips do. On one path, the
// middle 80% of the trips span 1.1 jitters, and the middle half of those differences 0.8.
bool Distances::spans_several_paths(const IpAddress& decoy,
                                    std::span<const Duration> samples) const {
  constexpr Duration kTooSmallToShow = 100us;
  const auto within = within_flows_.find(decoy);
  if (within == within_flows_.end()) {
    return false;
  }
  // The first few flows may all have been unlucky.
  const auto differences = within->second.sorted();
  const Duration explained =
      differences.size() < kFewestOfAPath ? 0ns : 2 * span_of(differences, 4);
  return span_of(samples, 10) > explained + kTooSmallToShow;
}

// The samples of the path that `trip` is of, or all of them if too few lie near it.
std::span<const Duration> Distances::path_of(const IpAddress& decoy, const Median& all,
                                             Duration trip) const {
  const Duration width = reach(decoy);
  auto near = around(all.sorted(), trip, width);
  // Or a trip at the edge of a path would cut off its other edge.
  near = near.empty() ? near : around(all.sorted(), middle(near), width);
  return near.size() >= kFewestOfAPath || 2 * near.size() > all.size() ? near : all.sorted();
}

// How far two round trips of one path lie apart at most.
Duration Distances::reach(const IpAddress& decoy) const {
  return 2 * jitter(decoy) + kLoneSampleMargin;
}

// A few samples give a poor median. Routes to one decoy are often equally long, so all of them
// together stand in wherever the route's own samples do not contradict them.
Duration Distances::round_trip(const IpAddress& decoy, std::span<const Duration> own) const {
  // Three standard errors of the median of n samples are about 1.5 jitters / sqrt(n).
  const auto doubt = 1.5 * jitter(decoy) / std::sqrt(own.size());
  const auto all = pooled_.find(decoy);
  const Duration pooled = all == pooled_.end() ? middle(own) : all->second.value();
  return abs(middle(own) - pooled) <= doubt ? pooled : middle(own);
}

// Flows differ by their paths too, but one flow's two trips share a path. Those vary with the
// server's own delays as well, so they give only a bound.
Duration Distances::jitter(const IpAddress& decoy) const {
  const Duration between = jitter_between_flows(decoy);
  const auto within = within_flows_.find(decoy);
  if (within == within_flows_.end()) {
    return between;
  }
  const auto sorted = within->second.sorted();
  const Duration step = span_of(sorted, 4) / 2;
  // About three standard errors.
  const double doubt = 3.5 / std::sqrt(sorted.size());
  return std::min(between, duration_cast<Duration>(step * (1 + doubt) / kMedianStep));
}

// Too wide a jitter makes every burst late, because each packet waits for the slowest before it.
// Stalls widen the steps between samples, which therefore serve only until there are enough.
Duration Distances::jitter_between_flows(const IpAddress& decoy) const {
  if (const auto errors = errors_.find(decoy);
      errors != errors_.end() && errors->second.size() >= kEnoughErrors) {
    // The sum of two even draws lies a third of their width below its median, where it is below.
    return 3 * errors->second.shortfall();
  }
  const auto found = steps_.find(decoy);
  return found == steps_.end() ? 0s : duration_cast<Duration>(found->second.value() / kMedianStep);
}

}  // namespace refract::relay
