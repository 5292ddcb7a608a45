// Which visit a tunnel gets next, if any.

#include "client/client.hpp"

namespace refract::client {
namespace {

// Flows that a censor has frozen stay open for as long as their persona would wait, but count only
// toward the second limit.
constexpr ptrdiff_t kMostUsefulFlows = 96;
constexpr size_t kMostFlows = 240;
// Long visits to one decoy must leave room for the others'.
constexpr ptrdiff_t kMostFlowsToDecoy = 64;
// As in browsers. It bounds what a server that has stalled is asked for.
constexpr ptrdiff_t kMostHandshakes = 6;
// A flow that is undecided for longer does not hold up the next to its decoy.
constexpr Duration kTrial = 3s;
// A tunnel that replaces another spends more at first.
constexpr float kRecoveryThrift = 0.14F;
// The next listening flow starts when the last has this long to go.
constexpr Duration kOverlap = 800ms;
// After a costly one the next waits for this much silence instead, which still leaves a push on
// time.
constexpr Duration kCostlyPause = 1200ms;
// Where only large, short visits work, listening without a break would take megabits a second. It
// gets 640 kbit/s, and pushes are late.
constexpr Duration kIdleByte = 12500ns;
constexpr Duration kLongestDeafness = 15s;
// Credit and the ends of streams wait this long for room in flows that are started anyway.
constexpr Duration kLongestDebt = 3s;
// No decoy gets less than its even share of the flows divided by this, and again by its visits'
// size in light ones. So no card waits for ever, and the client learns whether the decoy works.
constexpr size_t kRota = 6;
constexpr float kLightVisit = 50e3;

// The flows to one decoy.
struct Load {
  ptrdiff_t open = 0;
  ptrdiff_t useful = 0;
  ptrdiff_t trials = 0;
  ptrdiff_t handshakes = 0;
};

// Flows that crowd the user's link fall behind, and then look as useless as frozen ones. Starting
// more in their place would choke them all.
bool crowds(const Decoy& decoy, ptrdiff_t open, const LinkMeters& link) {
  constexpr ptrdiff_t kFewFlows = 8;
  constexpr float kMostSeconds = 5;
  if (open < kFewFlows) {
    return false;
  }
  float seconds = 0;
  for (const Card& card : decoy.typical()) {
    seconds += std::max(total(card.forecast.up) / link.up.rate(),
                        total(card.forecast.down) / link.down.rate());
  }
  return open * seconds / decoy.typical().size() > kMostSeconds;
}

std::optional<Pick> choose_probe(Duration doubt, const Decoys& decoys) {
  if (doubt > kTrial && !decoys.empty()) {
    // Each decoy is reached by its own route, and any one of them may still lead to the relay.
    return Pick{std::ranges::min(decoys, {}, &Decoy::last_flow)};
  }
  // The probe must not crowd the tunnel that takes over.
  return choose_listener(decoys);
}

}  // namespace

// A decoy that is not known to work gets few flows at a time. If `desperate`, then the decoy whose
// rest ends first may be tried when all are resting.
Decoys Client::playable(bool desperate, Instant now) const {
  const Instant first_rested = std::ranges::min(decoys_, {}, &Decoy::rests_until)->rests_until();
  const Instant rested = desperate ? std::max(now, first_rested) : now;
  absl::btree_map<const Decoy*, Load> loads;
  ptrdiff_t useful = 0;
  for (const auto& [socket, flow] : flows_) {
    Load& load = loads[&flow->decoy()];
    const int in_use = flow->useful(now) ? 1 : 0;
    useful += in_use;
    load.useful += in_use;
    ++load.open;
    load.handshakes += flow->in_handshake() ? 1 : 0;
    load.trials += flow->undecided() && now - flow->started() < kTrial ? 1 : 0;
  }
  Decoys decoys = flows_.size() < kMostFlows && useful < kMostUsefulFlows ? decoys_ : Decoys();
  std::erase_if(decoys, [&](const auto& decoy) {
    const Load& load = loads[decoy.get()];
    return decoy->rests_until() > rested || load.useful >= kMostFlowsToDecoy ||
           load.handshakes >= kMostHandshakes || crowds(*decoy, load.open, link_) ||
           (!decoy->works() && load.trials > (decoy->has_worked() && !decoy->is_down() ? 2 : 0));
  });
  return decoys;
}

std::optional<Pick> Client::choose(Session& session, Needs needs, const Supply& supply,
                                   Instant now) {
  const Decoys decoys = playable(supply.steady <= 0ms && now - session.last_started > 1s, now);
  std::optional<Pick> pick;
  if (session.doubted != kNever) {
    pick = choose_probe(now - session.doubted, decoys);
  } else if (now - kLongestDebt > session.owing) {
    session.owing = now;
    pick = choose_opener(decoys);
  } else if (needs.room) {
    pick = options_.scheduler.choose(demand_of(session, now), supply.room, decoys);
  }
  if (pick) {
    return neglected(decoys).value_or(*pick);
  }
  const Duration silence = now - session.last_heard();
  const bool pauses = session.listens_dearly && (supply.steady > 0ms || silence < kCostlyPause);
  const bool saves =
      !needs.room && (pauses || (now < session.next_listener && silence < kLongestDeafness));
  if (!needs.contact || supply.steady >= kOverlap || saves) {
    return std::nullopt;
  }
  pick = choose_listener(decoys);
  if (pick) {
    const float bytes = pick->decoy->hand()[pick->card].timeline.wire_bytes();
    session.next_listener = now + static_cast<int64_t>(bytes) * kIdleByte;
    session.listens_dearly = pick->decoy->mean_wire_bytes() > kLightVisit;
  }
  return pick;
}

Demand Client::demand_of(Session& session, Instant now) {
  const bool preferred = current().get() == &session;
  const bool talking = std::ranges::any_of(streams_, [&](const auto& entry) {
    const Stream& stream = entry.second;
    return stream.talking() && (stream.session ? stream.session.get() == &session : preferred);
  });
  Demand demand = session.demand.predict(*session.tunnel, talking, link_, now);
  if (now < session.hurries_until) {
    demand.most_thrift = kRecoveryThrift;
  }
  return demand;
}

std::optional<Pick> Client::neglected(const Decoys& decoys) const {
  const auto found = std::ranges::find_if(decoys, [&](const auto& decoy) {
    const float weight = std::max(decoy->mean_wire_bytes() / kLightVisit, 1.0F);
    return next_socket_ - decoy->last_flow > weight * kRota * decoys_.size();
  });
  return found == decoys.end() ? std::nullopt : std::optional(Pick{*found});
}

}  // namespace refract::client
