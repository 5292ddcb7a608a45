#include "client/planning/planner.hpp"

#include "wire/absence.hpp"

namespace refract::client {
namespace {

// Where flows are being broken each brings little, and the scheduler would start dozens a second.
constexpr Duration kBrokenStagger = 160ms;
constexpr Duration kBusyTick = 20ms;
constexpr Duration kIdleTick = 250ms;
// A doubted relay is tried this often, until taps would have said by now that it is gone.
constexpr Duration kProbeInterval = 400ms;
// Then less often, but at least this often while streams wait for it.
constexpr Duration kLongestProbeInterval = 1s;
constexpr Duration kOutageProbeInterval = 2s;
// When no station answers, every so many tries use the bundle's own visits. It is odd, so that
// decoys which get every other turn have their share.
constexpr unsigned kStarterEvery = 5;
constexpr unsigned kFirstStarter = 3;
constexpr unsigned kSpareTries = 3;
// Tries for a tunnel grow half as frequent so many times.
constexpr unsigned kSlowestPace = 3;
// The first tunnel is sought unasked, so that the user learns at once whether there is a station.
constexpr Duration kFirstSeek = 10s;
// A relay that has been in doubt for this long is tried by every route.
constexpr Duration kLongDoubt = 3s;
// A tunnel that replaces another spends more at first.
constexpr float kRecoveryThrift = 0.14F;
// The next listening flow starts when the last has this long to go.
constexpr Duration kOverlap = 800ms;
// After a costly one the next waits for this much silence instead, which still leaves a push on
// time.
constexpr Duration kCostlyPause = 1200ms;
// If the budget takes longer to pay for the steadiest decoy's visit, the lightest listens.
constexpr Duration kDearestListener = 38s;
// Credit, the ends of streams and the answer to a probe wait this long for room in flows that are
// started anyway.
constexpr Duration kLongestDebt = 3s;
constexpr Duration kFarewellPause = 500ms;
constexpr unsigned kMostFarewells = 2;
constexpr float kFarewellBytes = 20;
constexpr Duration kFirstReminder = 16s;
// No destination should wait a minute once its relay is back.
constexpr Duration kLongestReminderPause = 45s;
constexpr float kLargeUpload = 30e3;
constexpr uint64_t kCalmBacklog = 300'000;
// What is known of a decoy's room may be out of date, and only a visit can show it. So a tunnel
// that has been unable to send for this long tries them all in turn.
constexpr Duration kStuck = 3500ms;
// And after this long those that rest too, since their fault may be over.
constexpr Duration kLongStuck = 8s;
constexpr Duration kTurnInterval = 1s;
// Light visits for a chat start at least this far apart.
constexpr Duration kChatStagger = 700ms;

Duration stagger(const Session& session, Duration back_off, Instant now) {
  if (session.doubted == kNever) {
    return std::max(session.stagger, back_off);
  }
  const Duration pause =
      kProbeInterval + std::max(now - session.doubted - kRelayGone - 1s, 0ns) / 8;
  if (session.streams.empty() || session.out_of_reach != kNever) {
    return std::max(pause, back_off);
  }
  if (session.is_in_outage(now)) {
    return std::max(kOutageProbeInterval, back_off);
  }
  // Only a probe learns that the relay is gone, so the first that could does not back off.
  const Instant gone = session.last_heard() + kRelayGone;
  const bool may_be_told = now > gone && session.last_started <= gone;
  return std::max(std::min(pause, kLongestProbeInterval), may_be_told ? 0s : back_off);
}

std::optional<Pick> next_in_turn(const Decoys& decoys) {
  if (decoys.empty()) {
    return std::nullopt;
  }
  const auto decoy = std::ranges::min(
      decoys, {}, [](const auto& each) { return std::pair(each->last_flow, each->id()); });
  return Pick{decoy, decoy->deck().most_owed()};
}

float bytes_of(const Pick& pick) {
  return pick.decoy->deck().strata()[pick.stratum].card.timeline.wire_bytes();
}

float mean_bytes(const std::shared_ptr<Decoy>& decoy) { return decoy->deck().mean_wire_bytes(); }

bool is_known(const std::shared_ptr<Decoy>& decoy) {
  return decoy->has_worked() && !decoy->is_down();
}

void note_choice(Session& session, const std::shared_ptr<Decoy>& decoy, Instant now) {
  session.last_went_to_known_decoy = is_known(decoy);
  session.tried_unknown_decoy = is_known(decoy) ? session.tried_unknown_decoy : now;
}

// One whose handshakes fail plays no visit.
float bytes_of_try(const Pick& pick) { return pick.decoy->is_down() ? 0 : bytes_of(pick); }

// Its next visit has room upward for a frame or two.
bool speaks_at_once(const Decoy& decoy) {
  const Deck& deck = decoy.deck();
  return total(deck.strata()[deck.most_owed()].card.forecast.up, 1s + 4 * decoy.round_trip()) >=
         kFarewellBytes;
}

// Its visits are heavy, or fall silent so soon that they would follow each other without a pause.
bool is_dear_to_listen_by(const Decoy& decoy) {
  const float brief = decoy.deck().mean([](const Card& card) {
    return card.timeline.steady_until(0, kLongestSilence) < kLongestSilence ? 1.0F : 0.0F;
  });
  return decoy.deck().mean_wire_bytes() > kLightVisit || brief > 0.5F;
}

bool are_all_held(const Session& session) {
  return !session.streams.empty() && session.tunnel->streams_aside() == session.streams.size();
}

}  // namespace

Planner::Planner(Parts parts, Scheduler scheduler, Instant now)
    : parts_(parts),
      scheduler_(scheduler),
      budget_(scheduler.idle_budget, 90s),
      search_budget_(scheduler.idle_budget / 2, 1h),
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
  std::vector sessions(parts_.sessions.all().begin(), parts_.sessions.all().end());
  std::ranges::stable_sort(sessions, {}, &Session::last_started);
  for (const auto& session : sessions) {
    serve(session, now);
  }
}

bool Planner::avoid_bursts(Instant now) {
  constexpr Duration kMemory = 6h;
  return std::exchange(avoids_bursts_until_, now + kMemory) <= now;
}

Duration Planner::spacing(Instant now) const {
  return std::max(scheduler_.spacing, now < avoids_bursts_until_ ? BanWatch::kSafeSpacing : 0s);
}

// If it is too soon, plans again when it is not.
bool Planner::may_start(Instant now) {
  const Instant next = parts_.flows.last_started() + spacing(now);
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
  const auto pick = takes_turns ? next_in_turn(decoys)
                    : hurries   ? choose_quick_opener(decoys)
                                : choose_opener(decoys);
  if (!pick || parts_.flows.is_busy(*pick->decoy) ||
      (takes_turns && !search_budget_.allows(bytes_of_try(*pick), now))) {
    return;
  }
  const auto& [decoy, index] = *pick;
  served_had_turn_before_ = std::exchange(served_had_turn_, std::ranges::count(served, decoy) > 0);
  const bool starter = setbacks % kStarterEvery == kFirstStarter;
  parts_.flows.start(decoy, starter ? decoy->starter_card() : decoy->play(index), nullptr, now);
  last_try_ = decoy->last_flow;
  // The less likely an unknown decoy is to work, the less reason there is to wait for it.
  const float hope = parts_.decoys.hope();
  const Duration pause =
      !decoy->has_worked() && parts_.decoys.is_searching()
          ? std::chrono::round<Duration>(decoy->round_trip() * 6 * hope * hope) + kBusyTick
          : decoy->round_trip() * (4 << pace);
  // Every other turn is left to the tunnels that are in doubt.
  const Duration turn = parts_.sessions.all().empty() ? 0ns : 2 * spacing(now);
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
  search_budget_.forgive();
  avoids_bursts_until_ = {};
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

// Flows under way may have room for the farewell, so they get a moment first.
void Planner::take_leave(const std::shared_ptr<Session>& session, Instant now) {
  const Instant due = std::max(session->last_unsettled + kFarewellPause,
                               session->last_started + kLongestDebt * session->farewells);
  if (!session->tunnel->owes_farewell() || session->farewells == kMostFarewells || now < due) {
    return;
  }
  if (const auto pick = choose_opener(fit_for_farewell(now))) {
    ++session->farewells;
    start_farewell(session, *pick, now);
  }
}

// After a real crash these visits are in vain, so they are few, and begin when the other relays
// have taken its load. While no relay at all is heard, none would get through.
void Planner::remind(const std::shared_ptr<Session>& session, Instant station_heard, Instant now) {
  if (station_heard < now - 3 * kLongestReminderPause) {
    return;
  }
  const auto put_off = [&] {
    const Duration most = std::min(now - session->lost_at + kFirstReminder, kLongestReminderPause);
    session->next_reminder = now + most - Duration(parts_.random.below(most.count() / 2));
  };
  if (session->next_reminder <= session->lost_at) {
    put_off();
  }
  if (now >= session->next_reminder && may_start(now)) {
    Decoys decoys = affordable(fit_for_farewell(now), now);
    std::erase_if(decoys, [](const auto& each) { return !each->has_worked(); });
    if (const auto pick = choose_cheapest(decoys, kFarewellBytes, 0, kLongestDebt)) {
      budget_.spend(bytes_of_try(*pick), now);
      start_farewell(session, *pick, now);
      put_off();
    }
  }
  replan_by(std::max(session->next_reminder, now + kTurnInterval));
}

// Any other visit would only tell the relay that its client is still there.
Decoys Planner::fit_for_farewell(Instant now) const {
  Decoys decoys = parts_.decoys.decoys();
  std::erase_if(decoys, [](const auto& each) { return !speaks_at_once(*each); });
  return decoys.empty() ? decoys : parts_.flows.playable(decoys, true, now);
}

void Planner::start_farewell(const std::shared_ptr<Session>& session, const Pick& pick,
                             Instant now) {
  session->tunnel->expire(now);
  parts_.flows.start(pick.decoy, pick.decoy->play(pick.stratum), session, now);
}

// Where a tunnel's flows are few, decoys that only promise more room get one now and then.
bool Planner::keeps_to_known(const Session& session, Instant now) const {
  constexpr Duration kTrialPause = 10s;
  return (session.seat.is_small() || parts_.decoys.assessment().backs_off(now)) &&
         session.tried_unknown_decoy > now - kTrialPause;
}

// Rests last for minutes, and so would a shortage after its cause has gone.
void Planner::try_for_room(Instant now) {
  if (now >= parts_.shortage.next_trial(now) && may_start(now)) {
    const auto pick = next_in_turn(parts_.shortage.begin_trial(parts_.decoys.decoys(), now));
    const auto session = parts_.sessions.current();
    const bool can_wait = session && are_all_held(*session) && !parts_.streams.any_unanswered();
    if (pick && !parts_.flows.playable({pick->decoy}, true, now).empty() &&
        !parts_.flows.is_busy(*pick->decoy) &&
        (!session || is_known(pick->decoy) || !keeps_to_known(*session, now)) &&
        (!can_wait || budget_.allows(bytes_of_try(*pick), now))) {
      budget_.spend(can_wait ? bytes_of_try(*pick) : 0, now);
      if (session) {
        note_choice(*session, pick->decoy, now);
      }
      parts_.flows.start(pick->decoy, pick->decoy->play(pick->stratum), session, now);
    }
  }
  if (const Instant next = parts_.shortage.next_trial(now); next > now) {
    replan_by(next);
  }
}

// A tunnel is kept up until its relay knows that every stream has ended, and while it is in doubt
// with no other to take its place.
Planner::Needs Planner::needs_of(const Session& session, Instant now) const {
  const auto preferred = parts_.sessions.current();
  const bool awaited = preferred.get() == &session && parts_.streams.any_waiting();
  if (parts_.shortage.is_hopeless()) {
    const tunnel::Tunnel& tunnel = *session.tunnel;
    const bool serves = awaited || !tunnel.settled();
    return {.room = errands_in_shortage(session, now) > 0 ||
                    (serves && tunnel.unsent() + parts_.shortage.worth_awaiting(tunnel, now) > 0),
            .contact = serves};
  }
  // Where room is scarce, profiles that nobody waits for could cost hundreds of megabytes.
  const bool in_use = now - session.last_unsettled < kLongestStall;
  return {
      .room = awaited || (in_use && !session.demand.quiet(*session.tunnel, now)),
      .contact = awaited || !session.tunnel->settled() || (session.doubted != kNever && !preferred),
      .answer = preferred.get() == &session && in_use && !session.errands_answered};
}

// Where room is hopeless no profile is worth its price. But a newer bundle or the catalogue can
// bring a better decoy.
uint64_t Planner::errands_in_shortage(const Session& session, Instant now) const {
  const tunnel::Tunnel& tunnel = *session.tunnel;
  if (!session.errands_answered && parts_.shortage.is_bundle_in_demand(now)) {
    return tunnel.awaited(tunnel::kControlStream);
  }
  if (!parts_.shortage.is_in_demand(now)) {
    return 0;
  }
  return parts_.decoys.seeks_carrier() ? tunnel.awaited() - tunnel.awaited_by_streams() : 0;
}

void Planner::serve(const std::shared_ptr<Session>& session, Instant now) {
  session->tunnel->expire(now);
  const bool owes = session->tunnel->owes_frames() || session->tunnel->owes_answer();
  session->owing = owes ? std::min(session->owing, now) : kNever;
  if (!session->tunnel->settled()) {
    session->last_unsettled = now;
  }
  const Needs needs = needs_of(*session, now);
  session->saves_data &= needs.contact;
  session->calls.observe(*session->tunnel, now);
  const bool is_busy = (needs.room || session->calls.needs_room(now)) && !session->seat.is_small();
  replan_by(now + (is_busy ? kBusyTick : needs.contact || needs.answer ? kIdleTick : 10s));
  if ((!needs.room && !needs.contact && !needs.answer) ||
      now - session->last_started < stagger(*session, parts_.decoys.assessment().pause(now), now) ||
      !may_start(now)) {
    return;
  }
  if (scheduler_.most_busy && session->doubted == kNever &&
      now - session->last_started < kLongestSilence &&
      parts_.flows.load(now).most() > *scheduler_.most_busy) {
    return;
  }
  if (const auto pick = choose(*session, needs, now); pick && !parts_.flows.is_busy(*pick->decoy)) {
    Card card = pick->decoy->play(pick->stratum);
    session->stagger = std::max(pick->decoy->horizon() == UINT64_MAX ? 0s : kBrokenStagger,
                                session->seat.pause_after(card));
    note_choice(*session, pick->decoy, now);
    parts_.flows.start(pick->decoy, std::move(card), session, now);
    replan_by(now + spacing(now));
  }
}

std::optional<Pick> Planner::choose(Session& session, Needs needs, Instant now) {
  const Supply supply = parts_.flows.supply_of(session, now);
  Decoys decoys = parts_.flows.playable(
      parts_.decoys.decoys(), supply.steady <= 0ms && now - session.last_started > 1s, now);
  if (session.doubted != kNever) {
    return choose_probe(session, decoys, now);
  }
  if (keeps_to_known(session, now) && std::ranges::any_of(decoys, is_known)) {
    std::erase_if(decoys, std::not_fn(is_known));
  }
  const bool can_wait =
      session.demand.can_wait(*session.tunnel, now) && !parts_.streams.any_unanswered();
  if (session.seat.owes_relief(now) && !parts_.shortage.is_hopeless()) {
    const Decoys all = playable_if_rested(parts_.decoys.decoys(), now);
    if (auto relief = session.seat.relieve(*session.tunnel, supply.room, all, now)) {
      return relief;
    }
  }
  const Decoys offered = can_wait ? affordable(decoys, now) : decoys;
  session.saves_data = offered.size() < decoys.size() && session.tunnel->unsent() > 0;
  if (!parts_.shortage.is_hopeless()) {
    const bool is_small_talk = can_wait && session.calls.can_wait(now);
    session.saves_data |=
        is_small_talk && offered.empty() && !decoys.empty() && session.calls.needs_room(now);
    if (auto for_datagrams =
            session.calls.choose(supply.room, is_small_talk ? offered : decoys, now)) {
      if (is_small_talk && !parts_.flows.is_busy(*for_datagrams->decoy)) {
        budget_.spend(bytes_of_try(*for_datagrams), now);
      }
      return for_datagrams;
    }
  }
  std::optional<Pick> pick;
  if (now - kLongestDebt > session.owing) {
    session.owing = now;
    pick = choose_opener(decoys);
  } else {
    pick = choose_carrier(session, needs, supply, offered, can_wait, now);
  }
  // A round trip is measured well only while the link is not yet busy.
  if (pick && session.tunnel->awaited() < kCalmBacklog) {
    if (const auto decoy = parts_.decoys.stand_in(pick->decoy); decoy != pick->decoy) {
      pick = {decoy, decoy->deck().most_owed()};
    }
  }
  if (!pick && session.demand.chatting(now) && now - session.last_started > kChatStagger) {
    pick = choose_talker(offered, parts_.flows.room_times(session, kLineBytes, now));
  }
  if (!pick) {
    return listen(session, needs, supply, decoys, can_wait, now);
  }
  if (can_wait && !parts_.flows.is_busy(*pick->decoy)) {
    budget_.spend(bytes_of_try(*pick), now);
  }
  return pick;
}

std::optional<Pick> Planner::choose_carrier(Session& session, Needs needs, const Supply& supply,
                                            const Decoys& decoys, bool can_wait, Instant now) {
  if (now - kStuck > session.mute_since && now - session.last_turn > kTurnInterval) {
    session.last_turn = now;
    const Decoys all = now - kLongStuck > session.mute_since
                           ? playable_if_rested(parts_.decoys.decoys(), now)
                           : decoys;
    return next_in_turn(can_wait ? affordable(all, now) : all);
  }
  if (session.seat.is_small()) {
    return session.seat.choose(*session.tunnel, supply.room, decoys, now);
  }
  if (needs.room) {
    if (session.tunnel->awaited() > kCalmBacklog) {
      if (auto comparison = parts_.rates.take_comparison(decoys)) {
        return comparison;
      }
    }
    Demand demand = demand_of(session, supply, now);
    if (auto pick = scheduler_.choose(demand, supply.room, decoys);
        !pick || scheduler_.most_busy || !parts_.flows.would_queue(*pick->decoy, now)) {
      return pick;
    }
    demand.up = 0;
    demand.expected.up = {};
    return scheduler_.choose(demand, supply.room, decoys);
  }
  const bool asks = needs.answer && !supply.speaking && now - session.last_started > kTurnInterval;
  return asks ? next_in_turn(decoys) : std::nullopt;
}

std::optional<Pick> Planner::listen(Session& session, Needs needs, const Supply& supply,
                                    const Decoys& decoys, bool can_wait, Instant now) {
  // Where all visits are short, none is ever steady for long enough.
  const bool just_began = supply.steady > 0ms && now - session.last_started < kOverlap / 2;
  if (!needs.contact || supply.steady >= kOverlap || just_began) {
    return std::nullopt;
  }
  const Duration silence = now - session.last_heard();
  const bool is_idle = can_wait || !needs.room || session.seat.is_small();
  // A small seat has to hear of its turn.
  const bool dozes = !needs.room && are_all_held(session) && !session.seat.is_small();
  const bool is_early = now < session.next_listener || (dozes && silence < kLongestDeafness);
  if (is_idle && is_early && (silence < session.longest_saving() || supply.steady > 0ms)) {
    session.saves_data |= silence > 2 * kLongestSilence;
    return std::nullopt;
  }
  if (!needs.room && session.listens_dearly && (supply.steady > 0ms || silence < kCostlyPause)) {
    return std::nullopt;
  }
  auto pick = choose_listener(decoys);
  if (pick && budget_.time_for(mean_bytes(pick->decoy)) > kDearestListener) {
    const auto lightest = std::ranges::min(
        decoys, {}, [](const auto& each) { return std::pair(!each->works(), mean_bytes(each)); });
    pick = {lightest, lightest->deck().most_owed()};
  }
  if (pick) {
    session.next_listener =
        is_idle ? budget_.listen(bytes_of_try(*pick), mean_bytes(pick->decoy), now) : now;
    session.listens_dearly = is_dear_to_listen_by(*pick->decoy);
  }
  return pick;
}

Decoys Planner::affordable(Decoys decoys, Instant now) const {
  std::erase_if(decoys, [&](const auto& each) { return !budget_.allows(mean_bytes(each), now); });
  return decoys;
}

Decoys Planner::playable_if_rested(Decoys decoys, Instant now) const {
  std::erase_if(decoys,
                [&](const auto& each) { return parts_.flows.playable({each}, true, now).empty(); });
  return decoys;
}

// A probe that stays plain is a whole visit, so in an outage those keep to the idle budget. The
// lightest decoy that has served gets half, and soon finds the outage's end. All have equal parts
// of the rest, since any one may be the only way.
Decoys Planner::due_for_probe(const Session& session, Instant now) const {
  Decoys decoys = parts_.decoys.decoys();
  if (!session.is_in_outage(now)) {
    return decoys;
  }
  const auto lightest = std::ranges::min(decoys, {}, [](const auto& each) {
    return std::pair(!each->has_worked(), mean_bytes(each));
  });
  const float equal_part = 0.5F / static_cast<float>(decoys.size());
  std::erase_if(decoys, [&](const auto& each) {
    const float part = equal_part + (each == lightest ? 0.5F : 0);
    return each->last_plain > each->standing().last_takeover &&
           each->last_plain > now - budget_.time_for(mean_bytes(each) / part);
  });
  return decoys;
}

// Each decoy is reached by its own route, and any one of them may lead to the relay by now, even
// one that rests. But at first the probe must not crowd the tunnel that takes over.
std::optional<Pick> Planner::choose_probe(const Session& session, const Decoys& playable,
                                          Instant now) const {
  // The others mostly lead to no station, and get every other turn.
  const Decoys due = due_for_probe(session, now);
  Decoys known;
  if (!session.last_went_to_known_decoy || keeps_to_known(session, now)) {
    std::ranges::copy_if(due, std::back_inserter(known), is_known);
  }
  if (now - session.doubted > kLongDoubt || session.is_in_outage(now)) {
    const auto pick = next_in_turn(playable_if_rested(known, now));
    // Another tunnel may have all the flows that those allow. This one is next, if it waits.
    const bool waits = !known.empty() && parts_.flows.relay_speaks(now) &&
                       now - session.last_started < kLongestDeafness;
    return pick || waits ? pick : next_in_turn(playable_if_rested(due, now));
  }
  const auto pick =
      choose_listener(known.empty() ? playable : parts_.flows.playable(known, true, now));
  return pick && pick->decoy->deck().mean_wire_bytes() <= kLightVisit ? pick : std::nullopt;
}

Demand Planner::demand_of(Session& session, const Supply& supply, Instant now) {
  const bool preferred = parts_.sessions.current().get() == &session;
  const bool talking =
      parts_.streams.any_talking(&session) || (preferred && parts_.streams.any_talking(nullptr));
  Demand demand = session.demand.predict(
      *session.tunnel, {talking, supply.room, parts_.flows.link, parts_.decoys.round_trip()}, now);
  if (parts_.shortage.is_hopeless()) {
    const auto worth = static_cast<float>(parts_.shortage.worth_awaiting(*session.tunnel, now));
    demand.down =
        std::min(demand.down, worth) + static_cast<float>(errands_in_shortage(session, now));
  }
  // Where room is dear it is no cheaper later, so holding a large upload back would save nothing.
  if (demand.up > kLargeUpload && demand.up > demand.down) {
    demand.wire_per_useful = std::max(demand.wire_per_useful, price_upward(parts_.decoys.decoys()));
  }
  session.seat.price(demand);
  if (now < session.hurries_until) {
    demand.most_thrift = kRecoveryThrift;
  }
  return demand;
}

}  // namespace refract::client
