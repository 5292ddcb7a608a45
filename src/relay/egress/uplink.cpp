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
constexpr Duration kClosedFor = 25s;
constexpr Duration kOpenFor = 5s;
// Long enough for a quiet stream to lose a keep-alive.
constexpr Duration kBytesLife = 30s;
// After so much quiet, open streams ask their destinations, and then the shard asks the decoys.
constexpr Duration kQuietForStreams = 5s;
constexpr Duration kQuietForDecoys = 20s;
constexpr Duration kWakeInterval = 2s;
constexpr size_t kMostWokenAtOnce = 128;
// An idle client may hear of the error 15 s later, and no user should wait for a minute.
constexpr Duration kLongestSilence = 40s;
// After the verdict, a destination has two keep-alives to show that its stream still works.
constexpr Duration kLastChance = 20s;
// After an outage, the resolver may not be asked again for this long.
constexpr Duration kResolversLag = 2 * kRound;
// A failed lookup shows a need for the resolver until the verdict on that can be in.
constexpr Duration kNeedLife = 2 * (kLeastGap + kRound) + kResolversLag;
constexpr Duration kMoveAgain = 2min;
constexpr size_t kSilentDestinations = 3;
constexpr Duration kLookAtFailure = 20ms;
constexpr Duration kLookAtSlowDial = 500ms;

}  // namespace

Uplink::Uplink(const std::shared_ptr<const Settings>& settings, Egress& egress, Timers& timers)
    : settings_(settings),
      egress_(egress),
      connections_(Check::Of::kConnections, settings, egress, timers),
      names_(Check::Of::kNames, settings, egress, timers) {}

State Uplink::advance(Dialer& dialer, Instant tunnel_began, Instant now) {
  const State state = dialer.advance(now);
  names_.note_answer(dialer.resolved_at());
  if (state == State::kOpen || state == State::kRefused) {
    connections_.note_answer(now);
    return state;
  }
  if (state == State::kForbidden || state == State::kUnknownName || state == State::kCutOff ||
      (state == State::kDialing && now < dialer.began() + kSlowDial)) {
    return state;
  }
  if (!dialer.lacks_addresses()) {
    connections_.note_silence_of(dialer.destination());
  }
  const Instant since = std::max({dialer.began(), dialer.unanswered_at(), now - kAnswerLife});
  const Verdict verdict =
      std::max(connections_.judge(since, now),
               dialer.lacks_addresses() ? names_.judge(since, now) : Verdict::kWorks);
  if (verdict == Verdict::kWorks) {
    // The lookup may have been lost in an outage that is over by now.
    return dialer.ask_again(now) ? State::kDialing : state;
  }
  if (verdict == Verdict::kUnknown) {
    return State::kDialing;
  }
  return connections_.is_dead() || should_move(tunnel_began, now) ? State::kCutOff
                                                                  : State::kOwnFailure;
}

bool Uplink::should_move(Instant tunnel_began, Instant now) const {
  return tunnel_began < std::max(names_.dead_since(), now - kMoveAgain);
}

Instant Uplink::next_look(const Dialer& dialer, Instant now) {
  return dialer.state() == State::kDialing
             ? std::max(dialer.began() + kSlowDial, now + kLookAtSlowDial)
             : now + kLookAtFailure;
}

void Uplink::review(Instant now) {
  // A store that another shard's overtakes is made again at the next call.
  bytes_at_ = std::max<Instant>(bytes_at_, settings_->last_bytes());
  settings_->last_bytes() = bytes_at_;
  const Instant since = settings_->last_outage();
  connections_.judge(since, now);
  names_.judge(since, now);
  connections_.try_once(settings_->last_trial(), now);
  names_.try_once(settings_->last_trial(), now);
  settings_->last_success() = std::max<Instant>(
      settings_->last_success(), std::min(connections_.answered_at(), names_.answered_at()));
  review_dependants(now);
}

void Uplink::review_dependants(Instant now) {
  if (dependants_.empty() || (heard_at() > now - kQuietForStreams && !connections_.is_dead())) {
    return;
  }
  if (heard_at() < now - kQuietForDecoys) {
    connections_.judge(now - kQuietForDecoys, now);
  }
  for (size_t woken = 0;
       woken < kMostWokenAtOnce && dependants_.front()->woken_at_ <= now - kWakeInterval; ++woken) {
    Dependant& next = *dependants_.front();
    dependants_.splice(dependants_.end(), dependants_, next.place_);
    next.woken_at_ = now;
    next.is_doubted_ = true;
    next.wake_(now);
  }
}

Uplink::Verdict Uplink::judge_way_out(Instant now) {
  if (outage() >= Outage::kUplink) {
    return Verdict::kDead;
  }
  const Instant since = now - kAnswerLife;
  const bool has_bytes = bytes_at_ >= since || connections_.may_be_banned(bytes_at_);
  return has_bytes ? Verdict::kWorks : connections_.judge(since, now);
}

Uplink::Dependant::Dependant(Uplink& uplink, std::function<void(Instant)> wake, Instant now)
    : uplink_(uplink),
      wake_(std::move(wake)),
      place_(uplink.dependants_.insert(uplink.dependants_.end(), this)),
      heard_at_(now),
      woken_at_(now) {}

void Uplink::Dependant::note_life(Instant at) {
  heard_at_ = std::max(heard_at_, at);
  uplink_.bytes_at_ = std::max(uplink_.bytes_at_, at);
}

void Uplink::Dependant::note_failed_lookup(Instant now) {
  lookup_failed_at_ = now;
  wake_(now);
}

Uplink::Verdict Uplink::Dependant::judge_resolver(Instant now) {
  Check& names = uplink_.names_;
  Check& connections = uplink_.connections_;
  const Instant since = std::min(std::exchange(only_names_fail_since_, kNever), now);
  const bool needs_it = lookup_failed_at_ > now - kNeedLife && heard_at_ <= now - kAnswerLife;
  const Verdict verdict = needs_it ? names.judge(lookup_failed_at_, now) : Verdict::kWorks;
  if (verdict != Verdict::kDead) {
    return verdict;
  }
  // A dead way out silences the resolver too, and is for is_lost() to judge.
  if (const Verdict way_out = connections.judge(names.dead_since(), now);
      way_out != Verdict::kWorks && !connections.may_be_banned(uplink_.bytes_at_)) {
    return way_out == Verdict::kDead ? Verdict::kWorks : Verdict::kUnknown;
  }
  only_names_fail_since_ = std::max(since, names.dead_since());
  return only_names_fail_since_ <= now - kResolversLag ? Verdict::kDead : Verdict::kUnknown;
}

bool Uplink::Dependant::is_lost(Instant now) const {
  const Check& connections = uplink_.connections_;
  return connections.dead_since() <= now - kLastChance &&
         !connections.may_be_banned(uplink_.bytes_at_) &&
         std::max(heard_at_, connections.answered_at()) <= now - kLongestSilence;
}

Outage Uplink::outage() const {
  if (egress_.is_behind_unnamed_nat()) {
    return Outage::kUnnamedNat;
  }
  if (connections_.is_dead() && !connections_.may_be_banned(bytes_at_)) {
    return Outage::kUplink;
  }
  return names_.is_dead() ? Outage::kResolver : Outage::kNone;
}

bool Uplink::takes_new_users(Instant now) const {
  return !egress_.is_behind_unnamed_nat() &&
         (connections_.takes_new_users(now) || connections_.may_be_banned(bytes_at_));
}

// A firewall or a ban may keep the decoys, and nothing else, from this relay. Then only a user's
// dial can show that the way out works, so users are let in now and then.
bool Uplink::Check::takes_new_users(Instant now) const {
  return !is_dead() || (now - dead_since_) % (kClosedFor + kOpenFor) >= kClosedFor;
}

bool Uplink::Check::may_be_banned(Instant bytes_at) const {
  // Bytes of the round's first half may have been on their way when the uplink failed.
  return is_dead() && silent_destinations_.size() < kSilentDestinations &&
         bytes_at > std::max(dead_since_ - kRound / 2, round_began_ - kBytesLife);
}

void Uplink::Check::note_silence_of(size_t destination) {
  if (silent_destinations_.size() < kSilentDestinations &&
      std::ranges::count(silent_destinations_, destination) == 0) {
    silent_destinations_.push_back(destination);
  }
}

Uplink::Check::Check(Of subject, const std::shared_ptr<const Settings>& settings, Egress& egress,
                     Timers& timers)
    : Timed(timers), subject_(subject), settings_(settings), egress_(egress) {}

void Uplink::Check::note_answer(Instant now) {
  if (now > answered_at_ && now >= round_began_) {
    answered_at_ = now;
    dead_since_ = kNever;
    silent_destinations_.clear();
    end_round();
  }
}

Uplink::Verdict Uplink::Check::judge(Instant since, Instant now) {
  if (is_dead()) {
    return Verdict::kDead;
  }
  is_trial_ = is_trial_ && answered_at_ >= since;
  if (answered_at_ < since && !is_in_round_ && round_began_ <= now - kLeastGap) {
    start_round(now);
  }
  return answered_at_ >= since ? Verdict::kWorks : Verdict::kUnknown;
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

void Uplink::Check::start_round(Instant now) {
  is_trial_ = false;
  round_began_ = now;
  is_in_round_ = true;
  wake_at(now + kRound);
  sockets_.clear();
  lookups_.clear();
  const std::vector<config::Decoy>& decoys = settings_->fleet().decoys;
  size_t probes = 0;
  for (size_t left = decoys.size(); left > 0 && probes < kProbesPerRound; --left) {
    const size_t lap = turn_ / decoys.size();
    const config::Decoy& decoy = decoys[turn_++ % decoys.size()];
    // One address of each family, since either may lead nowhere from here.
    std::vector<IpAddress> targets;
    for (size_t i = 0; i < decoy.addresses.size(); ++i) {
      const IpAddress& address = decoy.addresses[(lap + i) % decoy.addresses.size()];
      if (egress_.can_probe(address) &&
          std::ranges::count(targets, address.is_v4(), &IpAddress::is_v4) == 0) {
        targets.push_back(address);
      }
    }
    probes += targets.empty() ? 0 : 1;
    if (subject_ == Of::kConnections) {
      for (const IpAddress& address : targets) {
        sockets_.push_back(egress_.connect({address, decoy.port}, *this));
      }
    } else if (!targets.empty()) {
      // With the dot, no line of /etc/hosts answers in the resolver's place.
      lookups_.push_back(egress_.resolve(decoy.name + ".", *this));
    }
  }
  // With nobody to ask, there is no evidence against the way out.
  if (probes == 0) {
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
    settings_->last_outage() = dead_since_ = now;
  }
  start_round(now);
}

void Uplink::Check::handle_socket(Instant now) {
  if (std::ranges::any_of(sockets_, [](const auto& socket) {
        return socket && (socket->state() == Socket::State::kOpen ||
                          socket->state() == Socket::State::kRefused);
      })) {
    note_answer(now);
  }
}

void Uplink::Check::handle_addresses(std::span<const IpAddress> /*addresses*/, Instant now) {
  note_answer(now);
}

}  // namespace refract::relay
