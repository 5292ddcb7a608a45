#include "relay/timing/calibration.hpp"

#include <cmath>

namespace refract::relay {
namespace {

// The real decoy's reactions fade with age, and once there are so many of a kind.
constexpr Duration kHalfLife = 2min;
constexpr double kMostReal = 4000;
// A flow keeps the corrections that it began with, so they take seconds to show.
constexpr Duration kLeastSettling = 10s;
constexpr Duration kLeastInterval = 2s;
// Whoever sends most of a decoy's untagged flows can move us no further than this.
constexpr double kMostOffsetMicros = 150;
// By how much a late timer is late, on most kernels.
constexpr double kTickMicros = 4000;

Duration excess(tcp::Reaction reaction, Duration round_trip) {
  return reaction.delay - (reaction.kind == tcp::Reaction::Kind::kSequel ? 0ns : round_trip);
}

}  // namespace

void Calibration::add_real(tcp::Reaction reaction, Duration round_trip) {
  real(reaction.kind).add(excess(reaction, round_trip));
}

void Calibration::add_own(tcp::Reaction reaction, Duration round_trip) {
  for (Comparison* each :
       {&releases_, &prompt_acks_, &delayed_acks_, &acks_, &answers_, &sequels_}) {
    if (each->kind == reaction.kind) {
      each->own.add(excess(reaction, round_trip));
    }
  }
}

// The first corrections go furthest, as in a running mean.
double Calibration::take_gain(Comparison& comparison, Instant now) {
  auto& [kind, low, high, memory, seen, own, since] = comparison;
  since = std::min(since, now);
  const double weight = std::min(own.between(low, high), real(kind).between(low, high) / 2);
  if (now - since < kLeastInterval || weight < memory / 16) {
    return 0;
  }
  seen = std::min(seen + weight / 2, memory);
  return std::min(weight / (weight + seen + memory / 8),
                  (now - std::exchange(since, now)) / (1.0 * kLeastSettling));
}

double Calibration::take_lag(Comparison& comparison, Instant now) {
  const double gain = take_gain(comparison, now);
  const auto mean = [&](const Delays& all) { return all.mean(comparison.low, comparison.high); };
  return gain == 0 ? 0
                   : gain * (mean(real(comparison.kind)) - mean(std::exchange(comparison.own, {})));
}

void Calibration::follow(Comparison& comparison, Stretch& stretch, Instant now) {
  if (const double gain = take_gain(comparison, now); gain > 0) {
    stretch.correct(std::exchange(comparison.own, {}), real(comparison.kind), comparison.high,
                    gain);
  }
}

void Calibration::correct(Instant now) {
  const Duration elapsed = now - std::min(std::exchange(faded_, now), now);
  for (Delays& delays : real_) {
    delays.fade(std::exp2(-1.0 * elapsed / kHalfLife), kMostReal);
  }
  // No program has a part in a release, but uploads draw only ACKs.
  const bool has_releases = 2 * real(Kind::kRelease).below(releases_.high) >=
                            real(Kind::kBareAck).below(prompt_acks_.high);
  const double by_releases = take_lag(releases_, now);
  const double by_acks = take_lag(prompt_acks_, now);
  offset_us_ = std::clamp(offset_us_ + (has_releases ? by_releases : by_acks), -kMostOffsetMicros,
                          kMostOffsetMicros);
  late_timers_ = std::clamp(late_timers_ + take_lag(delayed_acks_, now) / kTickMicros, -1.0, 1.0);
  follow(acks_, reads_, now);
  follow(answers_, gaps_after_peer_, now);
  follow(sequels_, gaps_after_own_, now);
}

std::optional<uint16_t> Calibration::load_in(const tcp::Trace& trace, bool resumed, uint16_t dice) {
  const auto flight = std::ranges::find_if(
      trace.from_decoy, [](const tcp::Sighting& seen) { return seen.length > 0; });
  if (flight == trace.from_decoy.end() || flight == trace.from_decoy.begin() ||
      flight[-1].header.ack != flight->header.ack) {
    return std::nullopt;
  }
  return handshakes_.at(resumed ? 1 : 0).rank_of(flight->at - flight[-1].at, dice);
}

tcp::Habits Calibration::applied_to(tcp::Habits habits) const {
  habits.late_timers =
      static_cast<uint8_t>(std::clamp(habits.late_timers + 256 * late_timers_, 0.0, 255.0));
  for (uint16_t& micros : habits.read_delays) {
    micros = std::min<int64_t>(reads_(1us * micros) / 1us, UINT16_MAX);
  }
  return habits;
}

cover::Visit Calibration::applied_to(cover::Visit visit, bool is_queued) const {
  const auto after_own = [&](Duration gap) {
    return gap < cover::kLongGap ? gaps_after_own_(gap) : gap;
  };
  uint32_t answered = 0;
  for (cover::Step& step : visit.steps.server) {
    step.gap =
        step.after_peer > answered && !is_queued ? gaps_after_peer_(step.gap) : after_own(step.gap);
    step.busy_gap = after_own(1us * step.busy_gap) / 1us;
    answered = std::max(answered, step.after_peer);
  }
  return visit;
}

std::shared_ptr<Calibration> Calibrations::of(const std::string& host) {
  return sites_[host].calibration;
}

size_t Calibrations::handle_report(const backplane::Message& report, const Catalogue& catalogue,
                                   const Distances& distances, Instant now) {
  constexpr size_t kHandshakes = 63;
  constexpr size_t kFewestHandshakes = 4;
  const auto head = report.as<backplane::Reactions>();
  const Catalogue::Decoy* decoy = head ? catalogue.at(head->decoy) : nullptr;
  const auto site = decoy != nullptr ? sites_.find(decoy->script->whole.host) : sites_.end();
  if (site == sites_.end()) {
    return 0;
  }
  const uint16_t tap = report.header.from.node;
  const Route route{head->decoy.address, tap, tap};
  Median& handshakes = site->second.handshakes.try_emplace(route, kHandshakes).first->second;
  Reader delays(report.body.subspan(sizeof *head));
  for (size_t left = head->counts.front(); left > 0 && !delays.empty(); --left) {
    handshakes.add(1us * delays.u32() - FirstTrips::kColdStart);
  }
  if (handshakes.size() < kFewestHandshakes) {
    return 0;
  }
  // Where it fits this is the median that our own flows use, so its error cancels out.
  const Duration round_trip = distances.round_trip(route.decoy, handshakes.sorted());
  Calibration& calibration = *site->second.calibration;
  size_t used = 0;
  for (size_t kind = 1; kind < tcp::Reaction::kKinds; ++kind) {
    for (size_t left = head->counts.at(kind); left > 0 && !delays.empty(); --left, ++used) {
      calibration.add_real({static_cast<tcp::Reaction::Kind>(kind), 1us * delays.u32()},
                           round_trip);
    }
  }
  calibration.correct(now);
  return used;
}

bool Calibrations::may_time_flow(Instant now) {
  constexpr Duration kInterval = 40ms;
  constexpr Duration kBurst = 2s;
  if (timed_.paid_until() > now) {
    return false;
  }
  timed_.spend(kInterval, kBurst, now);
  return true;
}

}  // namespace refract::relay
