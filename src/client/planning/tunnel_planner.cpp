#include "client/planning/tunnel_planner.hpp"

#include "wire/absence.hpp"
#include "wire/invariant.hpp"

namespace refract::client {
namespace {

// Where flows are being broken each brings little, and the scheduler would start dozens a second.
constexpr Duration kBrokenStagger = 160ms;
constexpr Duration kIdleTick = 250ms;
// A doubted relay is tried this often, until taps would have said by now that it is gone.
constexpr Duration kProbeInterval = 400ms;
// Then less often, but at least this often while streams wait for it.
constexpr Duration kLongestProbeInterval = 1s;
// One that rations is in no hurry, unless a message waits.
constexpr Duration kCrowdedProbeInterval = 3s;
constexpr Duration kOutageProbeInterval = 2s;
// A relay that has been in doubt for this long is tried by every route.
constexpr Duration kLongDoubt = 3s;
// A tunnel that replaces another spends more at first, and so does one whose flows are broken.
constexpr float kRecoveryThrift = 0.14F;
// The next listening flow starts when the last has this long to go.
constexpr Duration kOverlap = 800ms;
// If the budget takes longer to pay for the steadiest decoy's visit, the lightest listens.
constexpr Duration kDearestListener = 38s;
// Credit, the ends of streams and the answer to a probe wait this long for room in flows that are
// started anyway.
constexpr Duration kLongestDebt = 3s;
constexpr Duration kFarewellPause = 500ms;
constexpr unsigned kMostFarewells = 2;
constexpr float kFarewellBytes = 20;
// What a record needs beside a line's own bytes.
constexpr float kFrameBytes = 20;
constexpr Duration kFirstReminder = 16s;
// No destination should wait a minute once its relay is back.
constexpr Duration kLongestReminderPause = 45s;
// By this factor an untried decoy must be lighter than all that work, for a small seat to try it.
constexpr float kFarLighter = 1.5F;
constexpr float kLargeUpload = 30e3;
constexpr uint64_t kCalmBacklog = 300'000;
// What is known of a decoy's room may be out of date, and only a visit can show it. So a tunnel
// that has been unable to send for this long tries them all in turn.
constexpr Duration kStuck = 3500ms;
// And after this long those that rest too, since their fault may be over.
constexpr Duration kLongStuck = 8s;
constexpr Duration kTurnInterval = 1s;
// A line of small talk waits so long for room, beyond a visit's first round trips.
constexpr Duration kLineWait = 750ms;

float mean_bytes(const std::shared_ptr<Decoy>& decoy) { return decoy->deck().mean_wire_bytes(); }

bool is_known(const std::shared_ptr<Decoy>& decoy) {
  return decoy->has_worked() && !decoy->is_down();
}

bool is_light(const std::shared_ptr<Decoy>& decoy) {
  return is_known(decoy) && mean_bytes(decoy) <= kLightVisit;
}

// Its next visit has room upward for a frame or two.
bool speaks_at_once(const Decoy& decoy) {
  const Deck& deck = decoy.deck();
  return total(deck.strata()[deck.most_owed()].card.forecast.up, 1s + 4 * decoy.round_trip()) >=
         kFarewellBytes;
}

// Its visits are heavy or brief, so that a pause between two is worth a later push.
bool is_dear_to_listen_by(const Decoy& decoy) {
  constexpr float kBytesASecond = 4500;
  const float seconds = decoy.deck().mean(
      [](const Card& card) { return ratio(card.timeline.steady_until(0, kLongestSilence), 1s); });
  return decoy.deck().mean_wire_bytes() > kBytesASecond * seconds;
}

// A short answer has room for a byte of a few dozen held streams, so many need more visits.
Duration longest_saving(const tunnel::Tunnel& tunnel) {
  constexpr int64_t kFew = 64;
  return kLongestDeafness * kFew / std::max<int64_t>(kFew, tunnel.streams_aside());
}

bool are_all_held(const Session& session) {
  return !session.streams.empty() && session.tunnel->streams_aside() == session.streams.size();
}

}  // namespace

Instant TunnelPlanner::serve(Instant now) {
  Session& session = *session_;
  invariant(!session.state.is_lost(), "a tunnel that was given up gets only farewells");
  session.tunnel->expire(now);
  const bool owes = session.tunnel->owes_frames() || session.tunnel->owes_answer();
  owing_ = owes ? std::min(owing_, now) : kNever;
  session.note_use(now);
  attention_.observe(*session.tunnel, session.demand.last_spoke(), now);
  const Wants wanted = wants(now);
  saves_data_ &= wanted.contact;
  session.calls.observe(*session.tunnel, now);
  const bool is_busy = (wanted.room || session.calls.needs_room(now)) && !session.seat.is_small();
  const Instant next = now + (is_busy                           ? kBusyTick
                              : wanted.contact || wanted.answer ? kIdleTick
                                                                : 10s);
  if ((!wanted.room && !wanted.contact && !wanted.answer) || now - last_started_ < pause(now)) {
    return next;
  }
  if (const Instant earliest = dispatcher_.next_start(now); now < earliest) {
    return std::min(next, earliest);
  }
  const auto most_busy = dispatcher_.settings().most_busy;
  if (most_busy && !session.state.is_doubted() && now - last_started_ < kLongestSilence &&
      parts_.flows.load(now).most() > *most_busy) {
    return next;
  }
  const auto pick = take_turn(wanted, now);
  const auto bytes = pick ? start(*pick, now) : std::nullopt;
  if (!bytes) {
    return next;
  }
  last_bytes_ = session.seat.is_small() ? bytes : std::nullopt;
  last_may_break_ = pick->decoy->horizon() != UINT64_MAX;
  return std::min(next, dispatcher_.next_start(now));
}

// A tunnel is kept up until its relay knows that every stream has ended, and while it is in doubt
// with no other to take its place.
TunnelPlanner::Wants TunnelPlanner::wants(Instant now) const {
  const Session& session = *session_;
  const tunnel::Tunnel& tunnel = *session.tunnel;
  const bool awaited = is_current() && parts_.streams.any_waiting();
  if (parts_.shortage.is_hopeless()) {
    const bool serves = awaited || !tunnel.settled();
    return {.room = requests_in_shortage(now) > 0 ||
                    (serves && tunnel.unsent() + parts_.shortage.worth_awaiting(tunnel, now) > 0),
            .contact = serves};
  }
  // Where room is scarce, profiles that nobody waits for could cost hundreds of megabytes.
  const bool in_use = now - session.times().last_in_use < kLongestStall;
  return {.room = awaited || (in_use && !session.demand.quiet(tunnel, now)),
          .contact = awaited || !tunnel.settled() ||
                     (session.state.is_doubted() && !parts_.sessions.current()),
          .answer = is_current() && in_use && !session.requests.answered};
}

// The least time from one of the tunnel's flows to the next.
Duration TunnelPlanner::pause(Instant now) const {
  const Session& session = *session_;
  const Duration back_off = parts_.decoys.assessment().pause(now);
  if (!session.state.is_doubted()) {
    return std::max({last_may_break_ ? kBrokenStagger : 0s,
                     last_bytes_ ? session.seat.pause_after(*last_bytes_) : 0s, back_off});
  }
  const bool is_patient =
      session.may_be_only_crowded(now) && parts_.streams.errand(session) != Seat::Errand::kMessage;
  const Duration interval =
      (is_patient ? kCrowdedProbeInterval : kProbeInterval) +
      std::max(now - session.state.doubted_since() - kRelayGone - 1s, 0ns) / 8;
  if (session.streams.empty()) {
    return std::max(std::min(interval, kLongestReminderPause), back_off);
  }
  if (session.is_in_outage(now)) {
    return std::max(kOutageProbeInterval, back_off);
  }
  // Only a probe learns that the relay is gone, so the first that could does not back off.
  const Instant gone = session.last_heard() + kRelayGone;
  const bool may_be_told = now > gone && last_started_ <= gone;
  return std::max(std::min(interval, kLongestProbeInterval), may_be_told ? 0s : back_off);
}

std::optional<Pick> TunnelPlanner::take_turn(Wants wants, Instant now) {
  // A crowded relay gets no flows to make up for those that it may refuse.
  const float plain_share =
      session_->seat.is_rationed() ? 0 : parts_.decoys.assessment().plain_share;
  Turn turn{now, wants, parts_.flows.supply_of(*session_, plain_share, longest_silence(now), now)};
  const bool is_desperate = turn.supply.steady <= 0ms && now - last_started_ > 1s;
  turn.decoys = parts_.flows.playable(parts_.decoys.decoys(), is_desperate, now);
  if (session_->state.is_doubted()) {
    return probe(turn);
  }
  turn.only_pages_wait =
      session_->seat.is_small() && parts_.streams.errand(*session_) != Seat::Errand::kMessage;
  if (keeps_to_known(now) && std::ranges::any_of(turn.decoys, is_known)) {
    std::erase_if(turn.decoys,
                  [&](const auto& each) { return !is_known(each) && !would_spare_relay(each); });
  }
  turn.can_wait =
      session_->demand.can_wait(*session_->tunnel, now) && !parts_.streams.any_unanswered();
  if (auto pick = relieve_seat(turn)) {
    return pick;
  }
  const Decoys affordable = turn.can_wait ? dispatcher_.affordable(turn.decoys, now) : turn.decoys;
  const bool datagrams_wait = affordable.empty() && !parts_.shortage.is_hopeless() &&
                              session_->calls.can_wait(now) && session_->calls.needs_room(now);
  saves_data_ = affordable.size() < turn.decoys.size() &&
                std::ranges::none_of(affordable, is_light) &&
                (session_->tunnel->unsent() > 0 || datagrams_wait);
  waits_for_port_ = false;
  for (const auto purpose :
       {&TunnelPlanner::carry_datagrams, &TunnelPlanner::carry_streams, &TunnelPlanner::listen}) {
    if (auto pick = (this->*purpose)(turn)) {
      return pick;
    }
  }
  return std::nullopt;
}

std::optional<float> TunnelPlanner::start(const Pick& pick, Instant now) {
  const auto bytes = dispatcher_.start(pick, session_, now, {});
  if (bytes) {
    last_started_ = now;
    last_went_to_known_ = is_known(pick.decoy);
    tried_unknown_ = last_went_to_known_ ? tried_unknown_ : now;
  }
  return bytes;
}

// Each decoy is reached by its own route, and any one of them may lead to the relay by now, even
// one that rests. But at first the probe must not crowd the tunnel that takes over.
std::optional<Pick> TunnelPlanner::probe(const Turn& turn) {
  const Instant now = turn.now;
  // The others mostly lead to no station, and get every other turn.
  const Decoys due = due_for_probe(now);
  Decoys known;
  if (!last_went_to_known_ || keeps_to_known(now)) {
    std::ranges::copy_if(due, std::back_inserter(known), is_known);
  }
  const bool keeps_to_light =
      session_->may_be_only_crowded(now) && std::ranges::any_of(parts_.decoys.decoys(), is_light);
  if ((now - session_->state.doubted_since() > kLongDoubt && !keeps_to_light) ||
      session_->is_in_outage(now)) {
    Decoys decoys = playable_if_rested(known, now);
    // Another tunnel may have all the flows that those allow. This one is next, if it waits.
    const bool waits =
        !known.empty() && parts_.flows.relay_speaks(now) && now - last_started_ < kLongestDeafness;
    if (decoys.empty() && !waits) {
      decoys = playable_if_rested(due, now);
    }
    return dispatcher_.choose({goal::Try{}, std::move(decoys)}, now);
  }
  const auto pick = dispatcher_.choose(
      {goal::Listen{}, known.empty() ? turn.decoys : parts_.flows.playable(known, true, now)}, now);
  return pick && mean_bytes(pick->decoy) <= kLightVisit ? pick : std::nullopt;
}

std::optional<Pick> TunnelPlanner::relieve_seat(const Turn& turn) {
  Seat& seat = session_->seat;
  if (!seat.owes_relief(turn.now) ||
      (turn.only_pages_wait && session_->tunnel->buffered() < tunnel::Seat::kBulk) ||
      parts_.shortage.is_hopeless()) {
    return std::nullopt;
  }
  Decoys all = playable_if_rested(parts_.decoys.decoys(), turn.now);
  auto pick = dispatcher_.choose(
      seat.relief(*session_->tunnel, turn.supply.room, std::move(all), turn.now), turn.now);
  seat.note_relief(pick, turn.now);
  return pick;
}

std::optional<Pick> TunnelPlanner::carry_datagrams(const Turn& turn) {
  if (parts_.shortage.is_hopeless()) {
    return std::nullopt;
  }
  CallPlanner& calls = session_->calls;
  const Payment payment = calls.can_wait(turn.now) ? turn.payment() : Payment::kFree;
  std::optional<Pick> pick;
  if (const auto call = calls.call_goal(turn.supply.room, turn.now)) {
    pick = dispatcher_.choose({*call, turn.decoys, payment}, turn.now);
  }
  if (!pick && calls.lacks_room(turn.supply.room, turn.now)) {
    pick = dispatcher_.choose({goal::Open{}, turn.decoys, payment}, turn.now);
  }
  if (pick) {
    calls.note_choice(turn.now);
  }
  return pick;
}

// An untried decoy of the same kind now and then takes the chosen one's place. Its round trip is
// measured well only while the link is not yet busy.
std::optional<Pick> TunnelPlanner::carry_streams(const Turn& turn) {
  auto pick = choose_carrier(turn);
  if (pick && session_->tunnel->awaited() < kCalmBacklog) {
    if (const auto decoy = parts_.decoys.stand_in(pick->decoy); decoy != pick->decoy) {
      return Pick{decoy, decoy->deck().most_owed(), pick->payment};
    }
  }
  return pick;
}

std::optional<Pick> TunnelPlanner::choose_carrier(const Turn& turn) {
  const Instant now = turn.now;
  const Session& session = *session_;
  const auto choose = [&](const Goal& goal, Decoys decoys) {
    return dispatcher_.choose({goal, std::move(decoys), turn.payment()}, now);
  };
  if (now - kLongestDebt > owing_ && !is_away(now)) {
    owing_ = now;
    const Payment payment = turn.can_wait ? Payment::kIdleOnCredit : Payment::kFree;
    return dispatcher_.choose({goal::Open{}, fit_for_seat(turn.decoys, now), payment}, now);
  }
  if (!turn.only_pages_wait && now - kStuck > session.times().stuck_since &&
      now - tried_while_stuck_ > kTurnInterval) {
    tried_while_stuck_ = now;
    return choose(goal::Try{}, now - kLongStuck > session.times().stuck_since
                                   ? playable_if_rested(parts_.decoys.decoys(), now)
                                   : turn.decoys);
  }
  if (session.seat.is_small()) {
    const goal::Room lack = session.seat.short_messages(
        *session.tunnel, turn.supply.room, parts_.streams.errand(session), last_started_, now);
    // Its flows are too few to spend on decoys that have only ever failed.
    Decoys likely = turn.decoys;
    std::erase_if(
        likely, [&](const auto& each) { return each->only_failed() && !would_spare_relay(each); });
    const auto pick = choose(lack, std::move(likely));
    return pick ? pick : choose(lack, turn.decoys);
  }
  if (!turn.wants.room) {
    const bool asks =
        turn.wants.answer && !turn.supply.speaking && now - last_started_ > kTurnInterval;
    return asks ? choose(goal::Try{}, turn.decoys) : std::nullopt;
  }
  if (session.tunnel->awaited() > kCalmBacklog) {
    if (auto comparison = parts_.rates.take_comparison(turn.decoys)) {
      return choose(goal::Try{}, {std::move(comparison)});
    }
  }
  goal::Carry carry{demand(turn.supply, now), turn.supply.room};
  if (parts_.flows.fill_link_down(now)) {
    carry.demand.drop(&Forecast::down);
  }
  if (turn.can_wait && is_talking() && !parts_.shortage.is_hopeless()) {
    const goal::Room lack = lack_of_small_talk(turn.supply.room);
    if (auto pick = choose(lack, turn.decoys); pick || (lack.up <= 0 && lack.down <= 0)) {
      return pick;
    }
  }
  // Only a download keeps to the budget of ports. An upload beside it is served as if it were
  // alone.
  if (carry.demand.is_download && !turn.can_wait) {
    waits_for_port_ = !dispatcher_.ports().allows(now);
    const auto upload = carry.demand.upload_beside();
    if (upload) {
      carry.demand.drop(&Forecast::up);
    }
    if (auto pick = dispatcher_.choose({carry, turn.decoys, Payment::kPorts}, now);
        pick || !upload) {
      return pick;
    }
    carry.demand = priced(*upload, now);
  }
  // One upload waits for another, unless every visit waits for the link anyway.
  if (auto pick = choose(carry, turn.decoys);
      !pick || dispatcher_.settings().most_busy || !parts_.flows.would_queue(*pick->decoy, now)) {
    return pick;
  }
  carry.demand.drop(&Forecast::up);
  return choose(carry, turn.decoys);
}

// Room is bought once a line is there. To keep some ready cost three times as much.
goal::Room TunnelPlanner::lack_of_small_talk(const Forecast& supply) const {
  const Duration within = kLineWait + 3 * parts_.decoys.round_trip();
  const auto lack = [&](uint64_t bytes, const Series& room) {
    const float missing = static_cast<float>(bytes) - total(room, within);
    return missing > 0 ? missing + kFrameBytes : 0;
  };
  return {lack(session_->tunnel->unsent(), supply.up),
          lack(session_->tunnel->awaited(), supply.down), within};
}

// On a small seat an answer waits for the next record of a visit that is under way.
Duration TunnelPlanner::longest_silence(Instant now) const {
  return std::max(attention_.longest_silence(now),
                  session_->seat.is_small() ? kLongestSilence : 0s);
}

bool TunnelPlanner::is_away(Instant now) const {
  return session_->seat.may_stay_away(now) && parts_.streams.are_all_pages(*session_);
}

bool TunnelPlanner::is_talking() const {
  return parts_.streams.any_talking(session_.get()) ||
         (is_current() && parts_.streams.any_talking(nullptr));
}

std::optional<Pick> TunnelPlanner::listen(const Turn& turn) {
  const auto& [now, wants, supply, decoys, can_wait, only_pages_wait] = turn;
  const Session& session = *session_;
  // Where all visits are short, none is ever steady for long enough.
  const bool just_began = supply.steady > 0ms && now - last_started_ < kOverlap / 2;
  if (!wants.contact || supply.steady >= kOverlap || just_began ||
      (only_pages_wait && is_away(now))) {
    return std::nullopt;
  }
  const Duration silence = now - session.last_heard();
  // A download's next flow is then due in time, and listening would take the ports that it spares.
  if (waits_for_port_ && silence < kLongestSilence) {
    return std::nullopt;
  }
  const bool is_idle = can_wait || !wants.room || session.seat.is_small();
  // A rate-limited client keeps listening, to learn when the limit lifts.
  const bool dozes = !wants.room && are_all_held(session) && !session.seat.is_small();
  const bool is_early = now < next_listener_ || (dozes && silence < kLongestDeafness);
  if (is_idle && is_early && (silence < longest_saving(*session.tunnel) || supply.steady > 0ms)) {
    saves_data_ |= silence > 2 * kLongestSilence;
    return std::nullopt;
  }
  // After a costly or brief visit, the next starts only in time to be heard.
  const Duration allowed = longest_silence(now);
  const Duration lead = 3 * parts_.decoys.round_trip() + kIdleTick;
  const bool has_time = listens_dearly_ && (supply.steady > 0ms || silence < allowed - lead);
  const bool will_hear =
      supply.steady <= 0ms && total(supply.room.down, std::max(allowed - silence, lead)) > 0;
  if ((!wants.room || can_wait) && (has_time || will_hear)) {
    return std::nullopt;
  }
  const IdleBudget& budget = dispatcher_.idle_budget();
  auto pick = dispatcher_.choose(
      {goal::Listen{budget.bytes_in(kDearestListener), std::max(allowed, kLongestSilence)},
       fit_for_seat(decoys, now), is_idle ? Payment::kIdleOnCredit : Payment::kFree},
      now);
  if (pick) {
    next_listener_ =
        is_idle ? budget.next_listener(pick->bytes(), mean_bytes(pick->decoy), now) : now;
    listens_dearly_ = is_dear_to_listen_by(*pick->decoy);
  }
  return pick;
}

void TunnelPlanner::try_decoy(const std::shared_ptr<Decoy>& decoy, Instant now) {
  if (!is_known(decoy) && keeps_to_known(now)) {
    return;
  }
  const bool can_wait = are_all_held(*session_) && !parts_.streams.any_unanswered();
  if (const auto pick = dispatcher_.choose(
          {goal::Try{}, {decoy}, can_wait ? Payment::kIdleOrWait : Payment::kFree}, now)) {
    start(*pick, now);
  }
}

// Flows under way may have room for the farewell, so they get a moment first.
void TunnelPlanner::take_leave(Instant now) {
  const Instant due = std::max(session_->times().last_in_use + kFarewellPause,
                               last_started_ + kLongestDebt * farewells_);
  if (session_->tunnel->owes_farewell() && farewells_ < kMostFarewells && now >= due &&
      say_farewell({goal::Open{}, fit_for_farewell(now)}, now)) {
    ++farewells_;
  }
}

void TunnelPlanner::await_ends(Instant now) {
  constexpr Duration kLongestPause = 5min;
  const Instant lost_at = session_->state.lost_at();
  const Duration pause = std::clamp((last_started_ - lost_at) / 2, kFarewellPause, kLongestPause);
  if (now >= std::max(lost_at, last_started_) + pause) {
    const goal::Room room{.up = kFarewellBytes, .down = kLineBytes, .within = kLongestDebt};
    say_farewell({room, fit_for_farewell(now)}, now);
  }
}

// After a real crash these visits are in vain, so they are few, and begin when the other relays
// have taken its load. While no relay at all is heard, none would get through.
Instant TunnelPlanner::remind(Instant station_heard, Instant now) {
  if (station_heard < now - 3 * kLongestReminderPause) {
    return kNever;
  }
  const Instant lost_at = session_->state.lost_at();
  const auto put_off = [&] {
    const Duration most = std::min(now - lost_at + kFirstReminder, kLongestReminderPause);
    next_reminder_ = now + most - Duration(parts_.random.below(most.count() / 2));
  };
  if (next_reminder_ <= lost_at) {
    put_off();
  }
  if (now >= next_reminder_) {
    if (const Instant earliest = dispatcher_.next_start(now); now < earliest) {
      return std::min(earliest, now + kTurnInterval);
    }
    Decoys decoys = fit_for_farewell(now);
    std::erase_if(decoys, [](const auto& each) { return !each->has_worked(); });
    const goal::Room room{.up = kFarewellBytes, .within = kLongestDebt};
    if (say_farewell({room, std::move(decoys), Payment::kIdle}, now)) {
      put_off();
    }
  }
  return std::max(next_reminder_, now + kTurnInterval);
}

bool TunnelPlanner::say_farewell(Need need, Instant now) {
  const auto pick = dispatcher_.choose(std::move(need), now);
  if (pick) {
    session_->tunnel->expire(now);
  }
  return pick && start(*pick, now);
}

// Where a tunnel's flows are few, decoys that only promise more room get one now and then.
bool TunnelPlanner::keeps_to_known(Instant now) const {
  constexpr Duration kTrialPause = 10s;
  return (session_->seat.is_small() || parts_.decoys.assessment().backs_off(now)) &&
         tried_unknown_ > now - kTrialPause;
}

// A crowded relay refuses first flows, so a user gets in by any decoy, and may never have got
// through by the lightest. Its chat would then cost many times what it must.
bool TunnelPlanner::would_spare_relay(const std::shared_ptr<Decoy>& decoy) const {
  const auto is_as_light = [&](const auto& other) {
    return is_known(other) && mean_bytes(other) < kFarLighter * mean_bytes(decoy);
  };
  return session_->seat.is_small() && mean_bytes(decoy) <= kLightVisit &&
         std::ranges::none_of(parts_.decoys.decoys(), is_as_light);
}

// A visit that carries nothing is dear to a crowded relay, and its refusals are no fault of a
// decoy's. So a small seat waits for a light one's short rest, and takes no heavy one meanwhile.
Decoys TunnelPlanner::fit_for_seat(Decoys decoys, Instant now) const {
  const auto serves = [&](const auto& each) {
    return is_light(each) && each->rests_until() < now + kLongestSilence;
  };
  if (session_->seat.is_small() && std::ranges::any_of(parts_.decoys.decoys(), serves)) {
    std::erase_if(decoys, [](const auto& each) { return mean_bytes(each) > kLightVisit; });
  }
  return decoys;
}

// Any other visit would only tell the relay that its client is still there.
Decoys TunnelPlanner::fit_for_farewell(Instant now) const {
  Decoys decoys = parts_.decoys.decoys();
  std::erase_if(decoys, [](const auto& each) { return !speaks_at_once(*each); });
  return decoys.empty() ? decoys : parts_.flows.playable(decoys, true, now);
}

// Where room is hopeless no profile is worth its price. But a newer bundle or the catalogue can
// bring a better decoy.
uint64_t TunnelPlanner::requests_in_shortage(Instant now) const {
  const tunnel::Tunnel& tunnel = *session_->tunnel;
  if (!session_->requests.answered && parts_.shortage.is_bundle_in_demand(now)) {
    return tunnel.awaited(tunnel::kControlStream);
  }
  if (!parts_.shortage.is_in_demand(now)) {
    return 0;
  }
  return parts_.decoys.seeks_carrier() ? tunnel.awaited() - tunnel.awaited_by_streams() : 0;
}

Decoys TunnelPlanner::playable_if_rested(Decoys decoys, Instant now) const {
  std::erase_if(decoys,
                [&](const auto& each) { return parts_.flows.playable({each}, true, now).empty(); });
  return decoys;
}

// A probe that stays plain is a whole visit, so in an outage those keep to the idle budget. The
// lightest decoy that has served gets half, and soon finds the outage's end. All have equal parts
// of the rest, since any one may be the only way. The same holds sooner if another relay answers,
// since the ways are then sound. Only the lightest keeps its pace.
Decoys TunnelPlanner::due_for_probe(Instant now) const {
  Decoys decoys = parts_.decoys.decoys();
  const bool is_outage = session_->is_in_outage(now);
  const bool is_replaced = !is_outage && parts_.sessions.current() &&
                           now - session_->state.doubted_since() > 2 * kLongDoubt;
  if (!is_outage && !is_replaced) {
    return decoys;
  }
  const auto lightest = std::ranges::min(decoys, {}, [](const auto& each) {
    return std::pair(!each->has_worked(), mean_bytes(each));
  });
  const float equal_part = 0.5F / static_cast<float>(decoys.size());
  std::erase_if(decoys, [&](const auto& each) {
    const float part = equal_part + (each == lightest ? 0.5F : 0);
    return (is_replaced ? each != lightest : each->last_plain > each->standing().last_takeover) &&
           each->last_plain > now - dispatcher_.idle_budget().time_for(mean_bytes(each) / part);
  });
  return decoys;
}

Demand TunnelPlanner::demand(const Supply& supply, Instant now) {
  Session& session = *session_;
  const PageForecaster* forecaster = dispatcher_.settings().page_forecaster;
  const DemandModel::Setting setting{
      .talking = is_talking(),
      .supply = supply.room,
      .link = parts_.flows.link,
      .round_trip = parts_.decoys.round_trip(),
      .newcomers = parts_.streams.newcomers(session),
      .upward_price = upward_price(),
      .forecast_page = forecaster != nullptr ? *forecaster : forecast_page_as_learned,
      .port_scarcity = dispatcher_.ports().scarcity(now)};
  Demand demand = session.demand.predict(*session.tunnel, setting, now);
  if (parts_.shortage.is_hopeless()) {
    const auto worth = static_cast<float>(parts_.shortage.worth_awaiting(*session.tunnel, now));
    demand.down = std::min(demand.down, worth) + static_cast<float>(requests_in_shortage(now));
  }
  return priced(demand, now);
}

float TunnelPlanner::upward_price() const {
  return price_upward(parts_.decoys.decoys(), dispatcher_.prices());
}

Demand TunnelPlanner::priced(Demand demand, Instant now) const {
  const Session& session = *session_;
  // Where room is dear it is no cheaper later, so holding a large upload back would save nothing.
  if (demand.up > kLargeUpload && demand.up > demand.down) {
    demand.wire_per_useful = std::max(demand.wire_per_useful, upward_price());
  }
  session.seat.price(demand);
  // Flows that are being broken bring less than they promise, and cost less too.
  if (now < session.times().hurries_until || last_may_break_) {
    demand.most_thrift = kRecoveryThrift;
  }
  return demand;
}

}  // namespace refract::client
