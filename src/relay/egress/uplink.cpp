#include "relay/egress/uplink.hpp"

namespace refract::relay {
namespace {

using State = Dialer::State;

// A dial that takes this long raises the question, so that its user need not wait for it to fail.
constexpr Duration kSlowDial = 2s;
// An older answer says nothing of a dial that is still waiting.
constexpr Duration kAnswerLife = 10s;
// Long enough for two lost SYNs.
constexpr Duration kRound = 4s;
// From one round's start to the next, however many dials fail.
constexpr Duration kLeastGap = 1s;
constexpr size_t kProbesPerRound = 3;
// Long enough for a quiet stream to lose a keep-alive.
constexpr Duration kBytesLife = 30s;
// After so much quiet, open streams ask their destinations, and then the shard asks the decoys.
constexpr Duration kQuietForStreams = 5s;
constexpr Duration kQuietForDecoys = 20s;
constexpr Duration kWakeInterval = 2s;
constexpr size_t kMostWokenAtOnce = 128;
// How long a tunnel stays that has come in spite of an outage, of a part or of the whole way out.
constexpr Duration kMoveAgain = 2min;
constexpr Duration kMoveAgainIfCutOff = 5s;
constexpr size_t kSilentDestinations = 3;
constexpr uint64_t kEnoughToBePassedOver = 3;
constexpr Duration kLookAtFailure = 20ms;
constexpr Duration kLookAtSlowDial = 500ms;

}  // namespace

// A crowded relay counts as 4, and a difference of 1 as none.
uint32_t handicap_of(Outage outage) {
  switch (outage) {
    case Outage::kNone:
      return 0;
    case Outage::kIpv6:
      return 2;
    case Outage::kResolver:
      return 7;
    case Outage::kIpv4:
      return 11;
    default:
      return 15;
  }
}

Uplink::Uplink(const std::shared_ptr<const Settings>& settings, Egress& egress, Timers& timers)
    : settings_(settings),
      egress_(egress),
      connections_(Check::Of::kConnections, Way::kAny, settings, egress, timers),
      names_(Check::Of::kNames, Way::kAny, settings, egress, timers),
      ipv4_{.check{Check::Of::kConnections, Way::kIpv4, settings, egress, timers}},
      ipv6_{.check{Check::Of::kConnections, Way::kIpv6, settings, egress, timers}} {
  for (Check* check : {&connections_, &ipv4_.check, &ipv6_.check}) {
    check->on_connection = std::bind_front(&Uplink::note_connection, this);
  }
}

void Uplink::note_connection(Way way, Instant asked_at, Instant now) {
  connections_.note_answer(asked_at, now);
  family(way).check.note_answer(asked_at, now);
}

State Uplink::advance(Dialer& dialer, Instant tunnel_began, Instant now) {
  const State state = dialer.advance(now);
  if (state == State::kOpen) {
    note_connection(dialer.way(), dialer.tried_at(), now);
    family(dialer.way()).check.note_bytes(now);
    return state;
  }
  if (state == State::kForbidden || state == State::kUnknownName || state == State::kCutOff ||
      (state == State::kDialing && now < dialer.began() + kSlowDial)) {
    return state;
  }
  const Verdict verdict =
      std::max(judge_dial(connections_, dialer, now),
               dialer.lacks_addresses() ? judge_dial(names_, dialer, now) : Verdict::kWorks);
  if (verdict == Verdict::kUnknown) {
    return State::kDialing;
  }
  if (connections_.is_dead()) {
    return connections_.sends_away(tunnel_began, kMoveAgainIfCutOff, now) ? move_on(state, now)
           : state == State::kRefused                                     ? state
                                                                          : State::kDialing;
  }
  if (verdict == Verdict::kDead) {
    return should_move(tunnel_began, now) ? State::kCutOff : State::kOwnFailure;
  }
  if (dialer.lacks_addresses()) {
    // The lookup may have been lost in an outage that is over by now.
    return dialer.ask_again(now) ? State::kDialing : state;
  }
  return judge_family(dialer, tunnel_began, now);
}

Uplink::Verdict Uplink::judge_dial(Check& check, const Dialer& dialer, Instant now) {
  if (!dialer.lacks_addresses()) {
    check.note_silence_of(dialer.destination());
  }
  // An uplink that refuses every connection would not leave the decoys silent.
  if (dialer.was_refused_in(check.way()) && check.is_dead() &&
      check.rejected_at() < now - kAnswerLife) {
    check.note_answer(now);
  }
  const Instant since = std::max({dialer.began(), dialer.unanswered_at(), now - kAnswerLife});
  return dialer.state() == State::kDialing || dialer.lacks_addresses()
             ? check.judge(since, now)
             : check.judge_strictly(std::max(since, dialer.tried_at()), now);
}

State Uplink::judge_family(Dialer& dialer, Instant tunnel_began, Instant now) {
  Check& check = family(dialer.way()).check;
  const Verdict verdict = judge_dial(check, dialer, now);
  const bool goes_on = dialer.state() == State::kDialing;
  if (verdict == Verdict::kWorks) {
    // The dial may have failed in an outage that is over by now.
    dialer.connect_again(now);
    return dialer.state();
  }
  if (verdict == Verdict::kUnknown || (goes_on && dialer.has_both_families())) {
    return State::kDialing;
  }
  const bool was_refused = dialer.was_refused_in(check.way());
  if ((was_refused || is_cut_off(dialer.way())) &&
      check.sends_away(tunnel_began, kMoveAgain, now)) {
    return move_on(dialer.state(), now);
  }
  return goes_on || was_refused ? dialer.state() : State::kOwnFailure;
}

// Only another relay can tell whether the refusal was the site's, so taps should choose another.
State Uplink::move_on(State failure, Instant now) {
  settings_->moved_dials().add(failure == State::kRefused ? kEnoughToBePassedOver : 0, now);
  return State::kCutOff;
}

bool Uplink::should_move(Instant tunnel_began, Instant now) {
  return names_.judge(now - kAnswerLife, now) == Verdict::kDead &&
         names_.sends_away(tunnel_began, kMoveAgain, now);
}

bool Uplink::has_connected(Way way, Instant since, Instant now) {
  Check& check = family(way).check;
  return check.judge_strictly(since, now) == Verdict::kWorks && !check.has_nobody_to_ask();
}

Instant Uplink::next_look(const Dialer& dialer, Instant now) {
  return dialer.state() == State::kDialing
             ? std::max(dialer.began() + kSlowDial, now + kLookAtSlowDial)
             : now + kLookAtFailure;
}

void Uplink::review(Instant now) {
  for (Check* check : {&connections_, &names_, &ipv4_.check, &ipv6_.check}) {
    check->review(now);
  }
  connections_.try_once(settings_->last_trial(), now);
  names_.try_once(settings_->last_trial(), now);
  settings_->last_success() = std::max<Instant>(
      settings_->last_success(), std::min(connections_.answered_at(), names_.answered_at()));
  review_dependants(ipv4_, now);
  review_dependants(ipv6_, now);
}

void Uplink::review_dependants(Family& family, Instant now) {
  auto& [check, dependants] = family;
  const bool is_heard =
      std::min(check.heard_at(), connections_.heard_at()) > now - kQuietForStreams;
  if (dependants.empty() || (is_heard && !check.is_dead() && !connections_.is_dead())) {
    return;
  }
  if (const Instant since = now - kQuietForDecoys; connections_.heard_at() < since) {
    connections_.judge(since, now);
  } else if (check.heard_at() < since) {
    check.judge(since, now);
  }
  for (size_t woken = 0;
       woken < kMostWokenAtOnce && dependants.front()->woken_at_ <= now - kWakeInterval; ++woken) {
    Dependant& next = *dependants.front();
    dependants.splice(dependants.end(), dependants, next.place_);
    next.woken_at_ = now;
    next.is_doubted_ = true;
    next.wake_(now);
  }
}

// Its peers are not known yet, and most have only IPv4.
Uplink::Verdict Uplink::judge_way_out(Instant tunnel_began, Instant now) {
  if (egress_.is_behind_unnamed_nat() ||
      (ipv4_.check.is_out() && ipv4_.check.sends_away(tunnel_began, kMoveAgain, now))) {
    return Verdict::kDead;
  }
  if (connections_.is_out()) {
    return connections_.sends_away(tunnel_began, kMoveAgainIfCutOff, now) ? Verdict::kDead
                                                                          : Verdict::kWorks;
  }
  const Instant since = now - kAnswerLife;
  const bool has_bytes = connections_.bytes_at() >= since || connections_.may_be_banned();
  return has_bytes ? Verdict::kWorks : connections_.judge(since, now);
}

Uplink::Dependant::Dependant(Uplink& uplink, Way family, std::function<void(Instant)> wake,
                             Instant now)
    : uplink_(uplink), family_(family), wake_(std::move(wake)), woken_at_(now) {
  std::list<Dependant*>& list = uplink.family(family).dependants;
  place_ = list.insert(list.end(), this);
}

void Uplink::Dependant::set_family(Way family) {
  if (family != family_) {
    std::list<Dependant*>& list = uplink_.family(family).dependants;
    list.splice(list.end(), uplink_.family(std::exchange(family_, family)).dependants, place_);
  }
}

void Uplink::Dependant::note_life(Way way, Instant at) {
  uplink_.connections_.note_bytes(at);
  uplink_.family(way).check.note_bytes(at);
}

Outage Uplink::outage() const {
  return egress_.is_behind_unnamed_nat() ? Outage::kUnnamedNat
         : connections_.is_out()         ? Outage::kUplink
         : is_cut_off(Way::kIpv4)        ? Outage::kIpv4
         : names_.is_dead()              ? Outage::kResolver
         : is_cut_off(Way::kIpv6)        ? Outage::kIpv6
                                         : Outage::kNone;
}

// Many sound relays have a route for IPv6 that has never led anywhere.
bool Uplink::is_cut_off(Way way) const {
  return connections_.is_out() ||
         (way == Way::kIpv4 ? ipv4_.check.is_out()
                            : ipv6_.check.is_out() && ipv6_.check.has_carried());
}

void Uplink::Check::review(Instant now) {
  WayNews& news = settings_->news_of(way_);
  if (subject_ == Of::kConnections) {
    // A store that another shard's overtakes is made again at the next call.
    note_bytes(news.last_bytes);
    news.last_bytes = bytes_at_;
  }
  judge(news.last_outage, now);
}

bool Uplink::Check::may_be_banned() const {
  // Bytes of the round's first half may have been on their way when the uplink failed.
  return is_dead() && silent_destinations_.size() < kSilentDestinations &&
         bytes_at_ > std::max(dead_since_ - kRound / 2, round_began_ - kBytesLife);
}

void Uplink::Check::note_silence_of(size_t destination) {
  if (silent_destinations_.size() < kSilentDestinations &&
      std::ranges::count(silent_destinations_, destination) == 0) {
    silent_destinations_.push_back(destination);
  }
}

Uplink::Check::Check(Of subject, Way way, const std::shared_ptr<const Settings>& settings,
                     Egress& egress, Timers& timers)
    : Timed(timers), subject_(subject), way_(way), settings_(settings), egress_(egress) {}

void Uplink::Check::note_answer(Instant asked_at, Instant now) {
  asked_at_ = std::max(asked_at_, asked_at);
  if (now > answered_at_ && now >= round_began_) {
    answered_at_ = now;
    dead_since_ = kNever;
    silent_destinations_.clear();
    end_round();
  }
}

Uplink::Verdict Uplink::Check::judge(bool has_worked, Instant now) {
  if (is_dead()) {
    return Verdict::kDead;
  }
  is_trial_ = is_trial_ && has_worked;
  if (!has_worked && !is_in_round_ && round_began_ <= now - kLeastGap) {
    start_round(now);
  }
  return has_worked || has_nobody_to_ask_ ? Verdict::kWorks : Verdict::kUnknown;
}

void Uplink::Check::try_once(Instant since, Instant now) {
  if (!is_in_round_ && std::max(answered_at_, round_began_) < since) {
    start_round(now);
    is_trial_ = true;
  }
}

void Uplink::Check::end_round() {
  is_in_round_ = false;
  sockets_.clear();
  lookups_.clear();
  wake_at(kNever);
}

// A family that has no route, and has never carried a byte, is not the relay's to lose.
bool Uplink::Check::is_tested_by(const IpAddress& address) const {
  return (way_ == Way::kAny ||
          (way_ == way_to(address) && (has_carried() || egress_.source_for(address)))) &&
         egress_.can_probe(address);
}

void Uplink::Check::start_round(Instant now) {
  is_trial_ = false;
  round_began_ = now;
  is_in_round_ = true;
  wake_at(now + kRound);
  sockets_.clear();
  lookups_.clear();
  const std::vector<config::Decoy>& decoys = settings_->fleet().decoys;
  size_t probes = 0;
  // The kernel is asked once for each family, however long the list.
  std::array<std::optional<bool>, 2> is_usable;
  for (size_t left = decoys.size(); left > 0 && probes < kProbesPerRound; --left) {
    const size_t lap = turn_ / decoys.size();
    const config::Decoy& decoy = decoys[turn_++ % decoys.size()];
    // One address of each family, since either may lead nowhere from here.
    std::vector<IpAddress> targets;
    for (size_t i = 0; i < decoy.addresses.size(); ++i) {
      const IpAddress& address = decoy.addresses[(lap + i) % decoy.addresses.size()];
      std::optional<bool>& usable = is_usable[static_cast<size_t>(way_to(address))];
      usable = usable ? *usable : is_tested_by(address);
      if (*usable && std::ranges::count(targets, address.is_v4(), &IpAddress::is_v4) == 0) {
        targets.push_back(address);
      }
    }
    probes += targets.empty() ? 0 : 1;
    if (subject_ == Of::kConnections) {
      for (const IpAddress& address : targets) {
        sockets_.emplace_back(way_to(address), egress_.connect({address, decoy.port},
                                                               tunnel::exit_key(2 * turn_), *this));
      }
    } else if (!targets.empty()) {
      // With the dot, no line of /etc/hosts answers in the resolver's place.
      lookups_.push_back(egress_.resolve(decoy.name + ".", *this));
    }
  }
  // With nobody to ask, there is no evidence against the way out.
  has_nobody_to_ask_ = probes == 0;
  if (has_nobody_to_ask_) {
    note_answer(now);
  }
}

void Uplink::Check::handle_timer(Instant now) {
  if (is_trial_) {
    end_round();
    return;
  }
  // A busy or paused shard may not yet have come round to an answer, so a late round is void.
  if (!is_dead() && now < round_began_ + kRound + kLeastGap) {
    settings_->news_of(way_).last_outage = dead_since_ = now;
  }
  start_round(now);
}

void Uplink::Check::handle_socket(Instant now) {
  for (auto& [way, socket] : sockets_) {
    if (!socket || socket->state() == Socket::State::kConnecting) {
      continue;
    }
    if (socket->state() == Socket::State::kOpen) {
      on_connection(way, round_began_, now);
      return;
    }
    socket.reset();
    rejected_at_ = now;
  }
}

void Uplink::Check::handle_addresses(std::span<const IpAddress> /*addresses*/, Instant now) {
  note_answer(now);
}

}  // namespace refract::relay
