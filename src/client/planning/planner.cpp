#include "client/planning/planner.hpp"

namespace refract::client {
namespace {

// When no station answers, every so many tries use the bundle's own visits. It is odd, so that
// decoys which get every other turn have their share.
constexpr unsigned kStarterEvery = 5;
constexpr unsigned kFirstStarter = 3;
constexpr unsigned kSpareTries = 3;
// Tries for a tunnel grow half as frequent so many times.
constexpr unsigned kSlowestPace = 3;
// The first tunnel is sought unasked, so that the user learns at once whether there is a station.
constexpr Duration kFirstSeek = 10s;
}  // namespace

Planner::Planner(PlanningParts parts, const Scheduler& settings, Instant now)
    : parts_(parts),
      dispatcher_(parts.flows, settings),
      next_plan_(now),
      next_seek_(now),
      first_seek_until_(now + kFirstSeek) {}

void Planner::plan(Instant now) {
  next_plan_ = kNever;
  try_for_room(now);
  if (parts_.sessions.current()) {
    first_seek_until_ = now;
    served_had_turn_ = false;
  } else if (now < first_seek_until_ || parts_.sessions.wants_another(now)) {
    seek(now);
    replan_by(now + kBusyTick);
  }
  // With a long spacing, tunnels take turns.
  std::vector<TunnelPlanner*> tunnels;
  for (const auto& session : parts_.sessions.all()) {
    tunnels.push_back(&planner_of(session));
  }
  std::ranges::stable_sort(tunnels, {}, &TunnelPlanner::last_started);
  for (TunnelPlanner* tunnel : tunnels) {
    replan_by(tunnel->serve(now));
  }
  std::erase_if(tunnels_, [](const auto& entry) { return entry.second.is_over(); });
}

TunnelPlanner& Planner::planner_of(const std::shared_ptr<Session>& session) {
  return tunnels_.try_emplace(session.get(), parts_, dispatcher_, session).first->second;
}

bool Planner::saves_data(const Session& session) const {
  const auto found = tunnels_.find(&session);
  return found != tunnels_.end() && found->second.saves_data();
}

void Planner::handle_doubt(const Session& session) {
  if (const auto found = tunnels_.find(&session); found != tunnels_.end()) {
    found->second.handle_doubt();
  }
}

// If it is too soon, plans again when it is not.
bool Planner::may_start(Instant now) {
  const Instant next = dispatcher_.next_start(now);
  if (now < next) {
    replan_by(next);
  }
  return now >= next;
}

// Parallel tries would each make a tunnel of their own, so a second starts only if the first is
// slow, and they thin out for as long as none is taken over.
void Planner::seek(Instant now) {
  // A first try's pause went by a guess at its round trip.
  const bool awaits = parts_.sessions.all().empty() && !parts_.decoys.is_searching() &&
                      parts_.flows.expects_greeting(now);
  if (now < next_seek_ || awaits || !may_start(now)) {
    return;
  }
  // A trial that fails gives way to a fresh one, which is never at rest and may be the better
  // opener. Decoys that have served get every other turn all the same.
  const Decoys served = parts_.decoys.served();
  Decoys decoys = served.empty() || served_had_turn_
                      ? Decoys()
                      : parts_.flows.playable(served, !parts_.decoys.is_searching(), now);
  if (decoys.empty()) {
    decoys = parts_.flows.playable(parts_.decoys.decoys(), true, now);
  }
  const unsigned setbacks = parts_.decoys.assessment().failures_in_a_row;
  const unsigned pace = std::min(setbacks / parts_.decoys.tries_at_each_pace(), kSlowestPace);
  // Once tries are few, good openers must not keep the other decoys from their turns.
  const bool takes_turns = served.empty() && pace == kSlowestPace;
  const bool hurries = std::ranges::any_of(parts_.sessions.all(), &Session::seems_dead);
  Need need{hurries ? Goal(goal::Reopen{}) : goal::Open{}, std::move(decoys)};
  if (takes_turns) {
    need.goal = goal::Try{};
    need.payment = Payment::kSearch;
  }
  const auto pick = dispatcher_.choose(std::move(need), now);
  const Dispatcher::Opening opening{.plays_starter = setbacks % kStarterEvery == kFirstStarter,
                                    .wanted = parts_.sessions.sitting().next_tunnel(now)};
  if (!pick || !dispatcher_.start(*pick, nullptr, now, opening)) {
    return;
  }
  const std::shared_ptr<Decoy>& decoy = pick->decoy;
  served_had_turn_before_ = std::exchange(served_had_turn_, std::ranges::count(served, decoy) > 0);
  last_try_ = decoy->last_flow;
  // The less likely an unknown decoy is to work, the less reason there is to wait for it.
  const float hope = parts_.decoys.hope();
  const Duration pause =
      !decoy->has_worked() && parts_.decoys.is_searching()
          ? std::chrono::round<Duration>(decoy->round_trip() * 6 * hope * hope) + kBusyTick
          : decoy->round_trip() * (4 << pace);
  // Every other turn is left to the tunnels that are in doubt.
  const Duration turn = parts_.sessions.all().empty() ? 0ns : 2 * dispatcher_.spacing(now);
  next_seek_ = now + std::max({pause, parts_.decoys.assessment().pause(now), turn}) +
               Duration(parts_.random.below(pause.count() / 4));
}

void Planner::hasten(Instant now) {
  spare_tries_ = kSpareTries;
  seek_by(now);
}

void Planner::seek_afresh(Instant now) {
  served_had_turn_ = served_had_turn_before_ = false;
  hasten(now);
}

void Planner::handle_network_change(Instant now) {
  dispatcher_.handle_network_change();
  seek_by(now);
  replan_by(now);
}

void Planner::handle_unreachable(const Decoy& decoy, bool is_down, Instant now) {
  if (is_down && spare_tries_ == 0) {
    return;
  }
  spare_tries_ -= is_down ? 1 : 0;
  if (decoy.last_flow == last_try_) {
    served_had_turn_ = served_had_turn_before_;
  }
  seek_by(now);
}

// Rests last for minutes, and so would a shortage after its cause has gone.
void Planner::try_for_room(Instant now) {
  if (now >= parts_.shortage.next_trial(now) && may_start(now)) {
    const auto pick = dispatcher_.choose(
        {goal::Try{}, parts_.shortage.begin_trial(parts_.decoys.decoys(), now)}, now);
    if (pick && !parts_.flows.playable({pick->decoy}, true, now).empty()) {
      if (const auto session = parts_.sessions.current()) {
        planner_of(session).try_decoy(pick->decoy, now);
      } else {
        dispatcher_.start(*pick, nullptr, now,
                          {.wanted = parts_.sessions.sitting().next_tunnel(now)});
      }
    }
  }
  if (const Instant next = parts_.shortage.next_trial(now); next > now) {
    replan_by(next);
  }
}

}  // namespace refract::client
