#include "client/flows/flows.hpp"

#include "client/planning/need.hpp"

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
// The kernel repeats an older SYN too seldom to notice that the network is back, so it gives way.
// So does a handshake that the network has cut.
constexpr Duration kStaleSyn = 4s;
// Flows that fall silent within this time of each other have most likely met one fault.
constexpr Duration kTogether = 2s;
// A flow that is undecided for longer does not hold up the next to its decoy.
constexpr Duration kTrial = 3s;
// A try that fails is still a whole visit, so tries start no faster than the link carries them.
constexpr Duration kTrialQueue = 50ms;
// A relay that has been silent for this long may have died.
constexpr Duration kUnheard = 400ms;
// A flow whose next record is further off than this is idle, and no burden on the link.
constexpr Duration kBurdenSpan = 3200ms;

// The flows to one decoy.
struct Load {
  ptrdiff_t active = 0;
  ptrdiff_t useful = 0;
  ptrdiff_t trials = 0;
  ptrdiff_t handshakes = 0;
  // Not all of those are late.
  bool shaking = false;
};

// The direction of the link that a mean visit fills for longer, and for how long.
struct Burden {
  cover::Side sender;
  Duration time;
};

Burden burden_of(const Decoy& decoy, const LinkMeters& link) {
  const auto strata = decoy.deck().strata();
  float up = 0;
  float down = 0;
  for (const Deck::Stratum& stratum : strata) {
    up += total(stratum.card.forecast.up, kBurdenSpan) / link.up.rate();
    down += total(stratum.card.forecast.down, kBurdenSpan) / link.down.rate();
  }
  return {up > down ? cover::Side::kClient : cover::Side::kServer,
          std::chrono::round<Duration>(1s * std::max(up, down) / strata.size())};
}

// Flows that crowd the user's link fall behind, and then look as useless as frozen ones. Starting
// more in their place would choke them all.
bool crowds(const Decoy& decoy, ptrdiff_t active, const LinkMeters& link) {
  constexpr ptrdiff_t kFewFlows = 8;
  return active >= kFewFlows && active * burden_of(decoy, link).time > 5s;
}

// Visits that end in long idling hold their places all that time, and to close one early would be
// unlike the site's visitors. So the last `places` are spread over the life of a visit.
bool spares_places(const Decoy& decoy, ptrdiff_t places, Instant now) {
  constexpr Duration kLongestGap = 5s;
  const auto life = std::chrono::round<Duration>(1s * decoy.deck().mean_life());
  const ptrdiff_t spared = std::min<ptrdiff_t>(life / kLongestGap, kMostFlowsToDecoy / 2);
  return places <= 0 || (places < spared && now - life / spared < decoy.last_started);
}

}  // namespace

void Flows::start(const std::shared_ptr<Decoy>& decoy, Card card, std::shared_ptr<Session> session,
                  Instant now, const tunnel::Greeting& wanted) {
  const tunnel::Greeting& to = session ? session->greeting : wanted;
  const crypto::Tag tag = tag_for(decoy->endpoint().address, session.get(),
                                  {to.relay, static_cast<uint8_t>(to.shard)}, now);
  last_started_ = decoy->last_started = now;
  decoy->bans.note_start(now);
  if (session) {
    session->note_flow(now);
  }
  const SocketId socket = decoy->last_flow = next_socket_++;
  if (!decoy->is_counted_on()) {
    const auto [sender, time] = burden_of(*decoy, link);
    const Instant from = std::max(trials_until(sender), now);
    std::erase_if(trials_[sender], [&](const Trial& each) { return each.until < now; });
    trials_[sender].push_back({socket, from + time});
  }
  connects_as_browser_ = station_->persona_at(*decoy).is_browser();
  flows_[socket] = std::make_unique<Flow>(socket, context_, station_, decoy, std::move(card),
                                          std::move(session), to.tunnel, tag, now);
  settle(socket);
}

// A trial that has ended takes no more of the link, however slow that had seemed.
Instant Flows::trials_until(cover::Side sender) const {
  Instant until = Instant::min();
  for (const Trial& trial : trials_[sender]) {
    until = flows_.contains(trial.socket) ? std::max(until, trial.until) : until;
  }
  return until;
}

// A token cannot start a new tunnel. So the first flow after a silence does without, in case the
// relay has died meanwhile, unless only tokens have been getting through.
crypto::Tag Flows::tag_for(const IpAddress& address, Session* session, crypto::Home home,
                           Instant now) {
  const bool scouts = session != nullptr && !session->flooded &&
                      now - std::max(session->last_heard(), session->times().last_flow) > kUnheard;
  if (session != nullptr && !session->tokens.empty() && !session->state.is_doubted() && !scouts) {
    const crypto::Tag tag = make_tag(session->tokens.back(), address);
    session->tokens.pop_back();
    return tag;
  }
  return make_tag(station_->tag_public, address, home, context_.host.wall_time(), context_.random);
}

Flow* Flows::find(SocketId socket) const {
  const auto found = flows_.find(socket);
  return found == flows_.end() ? nullptr : found->second.get();
}

void Flows::settle(SocketId socket) {
  if (const Flow& flow = *flows_.at(socket); flow.ended()) {
    flows_.erase(socket);
  } else {
    next_timer_ = std::min(next_timer_, flow.next_timer());
  }
}

std::vector<SocketId> Flows::take_due(Instant now) {
  std::vector<SocketId> due;
  next_timer_ = kNever;
  for (const auto& [socket, flow] : flows_) {
    if (const Instant next = flow->next_timer(); next <= now) {
      due.push_back(socket);
    } else {
      next_timer_ = std::min(next_timer_, next);
    }
  }
  return due;
}

void Flows::report_breaks(Duration patience, Instant now) {
  for (const auto& [socket, flow] : flows_) {
    if (!flow->useful(now)) {
      flow->report_break(now);
    }
    flow->race(patience, now);
    if (flow->in_handshake() && now - flow->answer_due() > std::max(kStaleSyn, patience) &&
        is_busy(flow->decoy()) && (!flow->connected() || died_with_others(*flow, now))) {
      flow->leave(now);
    }
  }
  absl::erase_if(flows_, [](const auto& entry) { return entry.second->ended(); });
}

// A server that has stalled stops no flow that a relay has taken over.
bool Flows::died_with_others(const Flow& flow, Instant now) const {
  return std::ranges::any_of(flows_, [&](const auto& entry) {
    const Flow& other = *entry.second;
    return other.proved() && other.answer_due() < now - kTogether &&
           std::chrono::abs(other.answer_due() - flow.answer_due()) < kTogether;
  });
}

std::vector<SocketId> Flows::sockets() const {
  std::vector<SocketId> all;
  for (const auto& [socket, flow] : flows_) {
    all.push_back(socket);
  }
  return all;
}

bool Flows::relay_speaks(Instant now) const {
  return std::ranges::any_of(flows_, [&](const auto& entry) {
    return entry.second->proved() && entry.second->useful(now);
  });
}

bool Flows::gets_on_slowly() const {
  return std::ranges::any_of(flows_, [](const auto& entry) {
    return entry.second->undecided() && entry.second->longest_wait() > Assessment::kLeastPatience;
  });
}

bool Flows::expects_greeting(Instant now) const {
  return std::ranges::any_of(
      flows_, [&](const auto& entry) { return entry.second->expects_greeting(now); });
}

Supply Flows::supply_of(const Session& session, float plain_share, Duration silence,
                        Instant now) const {
  Supply supply;
  for (const auto& [socket, flow] : flows_) {
    if (flow->session().get() == &session && flow->useful(now) && flow->decoy().is_counted_on()) {
      Forecast room;
      flow->project(now, room);
      room.slow_to(flow->decoy().rate());
      supply.room.add(room, flow->undecided() ? 1 - plain_share : 1);
      supply.steady = std::max(supply.steady, flow->steady_for(silence, now));
      supply.speaking |= flow->proved();
    }
  }
  return supply;
}

Flows::Shares Flows::load(Instant now) const {
  constexpr Duration kSpan = 560ms;
  Forecast coming;
  uint64_t queued = 0;
  for (const auto& [socket, flow] : flows_) {
    if (flow->useful(now)) {
      flow->project(now, coming);
    }
    queued += flow->unanswered();
  }
  const float seconds = ratio(kSpan, 1s);
  return {.up = (static_cast<float>(queued) + total(coming.up, kSpan)) / link.up.rate() / seconds,
          .down = total(coming.down, kSpan) / link.down.rate() / seconds};
}

bool Flows::would_queue(const Decoy& decoy, Instant now) const {
  // In bytes and not in time: a link that is spared seems slower, and more visits would then wait.
  constexpr float kLeastUpload = 150e3;
  constexpr float kMostBusy = 0.3F;
  const float up = decoy.deck().mean([](const Card& card) { return total(card.forecast.up); });
  const auto last = flows_.find(decoy.last_flow);
  return up >= kLeastUpload && last != flows_.end() &&
         now - last->second->started() < kLongestSilence && load(now).up > kMostBusy;
}

bool Flows::fill_link_down(Instant now) const {
  constexpr ptrdiff_t kEnough = 3;
  return std::ranges::count_if(flows_, [&](const auto& entry) {
           return entry.second->is_crowded_out(now);
         }) >= kEnough;
}

bool Flows::is_busy(const Decoy& decoy) const {
  return std::ranges::count_if(flows_, [&](const auto& entry) {
           return &entry.second->decoy() == &decoy && entry.second->in_handshake();
         }) >= kMostHandshakes;
}

// A decoy that is not known to work gets few flows at a time.
Decoys Flows::playable(const Decoys& all, bool desperate, Instant now) const {
  const Instant first_rested = std::ranges::min(all, {}, &Decoy::rests_until)->rests_until();
  const Instant rested = desperate ? std::max(now, first_rested) : now;
  absl::btree_map<const Decoy*, Load> loads;
  ptrdiff_t useful = 0;
  uint64_t unspent = 0;
  for (const auto& [socket, flow] : flows_) {
    Load& load = loads[&flow->decoy()];
    const int in_use = flow->useful(now) ? 1 : 0;
    useful += in_use;
    unspent += flow->unspent();
    load.useful += in_use;
    load.active += flow->answer_due() < now + kBurdenSpan ? 1 : 0;
    load.handshakes += flow->in_handshake() ? 1 : 0;
    load.shaking |= flow->in_handshake() && now - flow->started() < 3 * flow->decoy().round_trip();
    load.trials += flow->undecided() && !flow->is_raced() && now - flow->started() < kTrial ? 1 : 0;
  }
  const bool is_served = relay_speaks(now);
  const bool has_room = flows_.size() < kMostFlows && unspent < budget_;
  Decoys decoys = has_room ? all : Decoys();
  std::erase_if(decoys, [&](const auto& decoy) {
    const Load& load = loads[decoy.get()];
    const bool queues =
        !decoy->is_counted_on() && trials_until(burden_of(*decoy, link).sender) > now + kTrialQueue;
    // Or a run's first page would go to poorer decoys while each one's first flow is undecided.
    const bool is_hopeful =
        !decoy->is_down() && (decoy->has_worked() || (decoy->is_counted_on() && is_served));
    const ptrdiff_t most_trials = !is_hopeful ? 1 : decoy->has_worked() ? 3 : kMostHandshakes;
    const ptrdiff_t places = std::min(kMostFlowsToDecoy - load.useful, kMostUsefulFlows - useful);
    return queues || decoy->rests_until() > rested || spares_places(*decoy, places, now) ||
           (load.handshakes >= kMostHandshakes && !load.shaking) ||
           crowds(*decoy, load.active, link) || (!decoy->works() && load.trials >= most_trials);
  });
  return decoys;
}

}  // namespace refract::client
