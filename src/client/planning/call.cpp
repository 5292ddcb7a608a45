#include "client/planning/call.hpp"

#include <cmath>

namespace refract::client {
namespace {

// A run is steady once it has had so many datagrams within kMemory. Those that come together count
// only up to kMostOfABurst, so that a batch of queries is no call. kMemory spans two records of an
// idle tunnel, since those are all that shows of a run from the relay.
constexpr uint64_t kLeastRun = 20;
constexpr uint64_t kMostOfABurst = 10;
constexpr Duration kBurst = 200ms;
constexpr Duration kMemory = kLongestSilence + 450ms;
// It has stopped after a pause of this length.
constexpr Duration kPause = 1s;

// A visit is started for a call if each of its megabytes saves this much waiting, counted as
// seconds of delay times the seconds for which that lasts. See journal/decisions/datagrams.md.
constexpr float kCallThrift = 0.015F;
// Records are not evenly long, so room is planned for this many times a call's bytes.
constexpr float kHeadroom = 1.5F;
// In bytes a second. A faster run is bought this one's room. One visit shortens its waiting so
// little that it would otherwise be bought less.
constexpr float kFastestCall = 125'000;
// A visit is judged by this much of its start. Later gaps are left to later visits.
constexpr Duration kOutlook = 500ms;
constexpr Duration kCallStagger = 40ms;

// For a datagram outside a call.
constexpr Duration kAnswerWait = 1500ms;
constexpr Duration kLoneOutlook = 1s;
constexpr Duration kLoneStagger = 700ms;
// Long enough to set a call up.
constexpr Duration kOpening = 15s;

// The most that a usual one has.
constexpr float kDatagramBytes = 1500;

// The waiting of a steady `rate` of bytes, in the unit of kCallThrift.
float waiting(const Series& room, float rate, float backlog, float until) {
  float sum = 0;
  for (size_t bin = 0; rate > 0 && bin < kBins && start_of(bin) < until; ++bin) {
    backlog = std::max(backlog + rate * width_of(bin) - room[bin], 0.0F);
    sum += backlog / rate * std::min(width_of(bin), until - start_of(bin));
  }
  return sum;
}

// How much room a decoy's visits spread over time, both ways, for their bytes. Room in bulk counts
// little: its records are filled all at once, and then crowd the user's link.
float evenness(const Decoy& decoy) {
  const auto spread = [](const Series& room) {
    float sum = 0;
    for (const float bytes : room) {
      sum += std::min(bytes, kDatagramBytes);
    }
    return sum;
  };
  // The room of any other would not show in the supply, and so would be bought again and again.
  if (!decoy.is_counted_on()) {
    return 0;
  }
  const float room = decoy.deck().mean([&](const Card& card) {
    return std::sqrt(spread(card.forecast.up) * spread(card.forecast.down));
  });
  return room / (decoy.deck().mean_wire_bytes() + kFlowBytes);
}

}  // namespace

bool CallPlanner::Meter::observe(const tunnel::DatagramTraffic& traffic, Instant now) {
  const tunnel::DatagramTraffic before = std::exchange(seen_, traffic);
  while (!bursts_.empty() && bursts_.front().began < now - kMemory) {
    bursts_.pop_front();
  }
  if (traffic.bytes == before.bytes) {
    return false;
  }
  if (bursts_.empty() || bursts_.back().began <= now - kBurst) {
    bursts_.push_back({now});
  }
  bursts_.back().count += traffic.count - before.count;
  bursts_.back().bytes += traffic.bytes - before.bytes;
  return true;
}

bool CallPlanner::Meter::is_steady(Instant now) const {
  uint64_t count = 0;
  for (const Burst& burst : bursts_) {
    count += std::min(burst.count, kMostOfABurst);
  }
  return count >= kLeastRun && now < bursts_.back().began + kPause;
}

// The highest of any span up to now, so that a call which has just begun counts in full.
float CallPlanner::Meter::bytes_per_second(Instant now) const {
  float bytes = 0;
  float highest = 0;
  for (auto burst = bursts_.rbegin(); burst != bursts_.rend(); ++burst) {
    bytes += static_cast<float>(burst->bytes);
    highest = std::max(highest, bytes / ratio(std::max(now - burst->began, 2 * kBurst), 1s));
  }
  return is_steady(now) ? std::min(highest, kFastestCall) : 0;
}

void CallPlanner::observe(const tunnel::Tunnel& tunnel, Instant now) {
  if (down_.observe(tunnel.datagrams_received(), now)) {
    awaits_answer_until_ = down_.pending() > 0 ? now + kAnswerWait : now;
  }
  if (up_.observe(tunnel.datagrams_sent(), now) || up_.pending() > 0) {
    awaits_answer_until_ = now + kAnswerWait;
  }
  waiting_ = static_cast<float>(up_.pending());
  if (needs_room(now)) {
    waiting_ += std::min(static_cast<float>(tunnel.unsent()), kLineBytes);
  }
}

void CallPlanner::expect_answer(Instant now) {
  opened_ = now;
  awaits_answer_until_ = now + kAnswerWait;
}

bool CallPlanner::can_wait(Instant now) const { return !in_call(now) && opened_ < now - kOpening; }

bool CallPlanner::needs_room(Instant now) const {
  return now < awaits_answer_until_ || in_call(now);
}

std::optional<Pick> CallPlanner::choose(const Forecast& supply, const Decoys& decoys, Instant now) {
  std::optional<Pick> pick;
  if (in_call(now) && now >= last_chosen_ + kCallStagger) {
    pick = choose_for_call(supply, decoys, now);
  }
  if (!pick && needs_room(now) && now >= last_chosen_ + kLoneStagger &&
      (total(supply.up, kLoneOutlook) < waiting_ ||
       total(supply.down, kLoneOutlook) < kDatagramBytes)) {
    pick = choose_opener(decoys);
  }
  last_chosen_ = pick ? now : last_chosen_;
  return pick;
}

std::optional<Pick> CallPlanner::choose_for_call(const Forecast& supply, const Decoys& decoys,
                                                 Instant now) const {
  const auto decoy =
      std::ranges::max_element(decoys, {}, [](const auto& each) { return evenness(*each); });
  if (decoy == decoys.end() || evenness(**decoy) == 0) {
    return std::nullopt;
  }
  const float up = kHeadroom * up_.bytes_per_second(now);
  const float down = kHeadroom * down_.bytes_per_second(now);
  const float until = ratio(2 * (*decoy)->round_trip() + kOutlook, 1s);
  const auto both_ways = [&](const Forecast& room) {
    return waiting(room.up, up, waiting_, until) + waiting(room.down, down, 0, until);
  };
  const Deck& deck = (*decoy)->deck();
  const float saving = both_ways(supply) - deck.mean([&](const Card& card) {
    Forecast with = supply;
    with.add(card.forecast);
    return both_ways(with);
  });
  if (saving <= kCallThrift * (deck.mean_wire_bytes() + kFlowBytes) / 1e6F) {
    return std::nullopt;
  }
  return Pick{*decoy, deck.most_owed()};
}

}  // namespace refract::client
