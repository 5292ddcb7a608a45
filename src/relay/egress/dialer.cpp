#include "relay/egress/dialer.hpp"

namespace refract::relay {
namespace {

constexpr ptrdiff_t kMostOfAFamily = 6;
constexpr Duration kLookupTimeout = 10s;
// Long enough for one lost SYN.
constexpr Duration kHeadStart = 2s;
constexpr Duration kLastAttemptTimeout = 20s;
constexpr Duration kLongestDial = 30s;
// Less than a client waits.
constexpr Duration kLongestWithLookups = kLookupTimeout + kLongestDial;

}  // namespace

Dialer::Dialer(Egress& egress, const EgressPolicy& policy, SpareSockets::Claim& claim,
               Timers& timers, Socket::Listener& listener)
    : Timed(timers), egress_(egress), policy_(policy), claim_(claim), listener_(listener) {}

void Dialer::dial(std::string_view host, uint16_t port, Instant now) {
  port_ = port;
  host_ = host;
  began_ = now;
  if (!policy_.permits_port(port)) {
    state_ = State::kForbidden;
  } else if (host.empty() || host.find('\0') != std::string_view::npos) {
    state_ = State::kUnknownName;
  } else if (const auto literal = IpAddress::parse(host)) {
    choose({&*literal, 1}, now);
  } else {
    look_up(now);
  }
}

void Dialer::look_up(Instant now) {
  asked_at_ = now;
  if (!claim_.may_look_up()) {
    finish(State::kOwnFailure);
    return;
  }
  claim_.set_lookups(1);
  lookup_ = egress_.resolve(host_, *this);
  wake_at(now + kLookupTimeout);
}

bool Dialer::ask_again(Instant now) {
  if (!std::exchange(may_ask_again_, false)) {
    return false;
  }
  state_ = State::kDialing;
  look_up(now);
  return true;
}

// The policy is asked again, since it may have changed.
void Dialer::connect_again(Instant now) {
  if ((state_ == State::kRefused || state_ == State::kUnreachable) &&
      now < tried_at_ + kLastAttemptTimeout / 2 && std::exchange(may_connect_again_, false)) {
    state_ = State::kDialing;
    failure_.reset();
    choose(std::vector(chosen_.rbegin(), chosen_.rend()), now);
  }
}

Dialer::State Dialer::advance(Instant now) {
  if (state_ != State::kDialing) {
    return state_;
  }
  const size_t failed = std::erase_if(attempts_, [&](const Attempt& attempt) {
    const Socket::State state = attempt.socket->state();
    if (state == Socket::State::kRefused) {
      failure_ = State::kRefused;
      was_refused_in_own_way_ |= attempt.way == way_;
    }
    return state == Socket::State::kRefused || state == Socket::State::kUnreachable;
  });
  if (const auto open = std::ranges::find_if(
          attempts_,
          [](const Attempt& each) { return each.socket->state() != Socket::State::kConnecting; });
      open != attempts_.end()) {
    if (open->socket->state() == Socket::State::kOpen) {
      socket_ = std::move(open->socket);
    }
    way_ = open->way;
    tried_at_ = open->started;
    finish(socket_ ? State::kOpen : State::kForbidden);
  } else if (failed > 0) {
    try_next(now);
  }
  return state_;
}

void Dialer::handle_addresses(std::span<const IpAddress> addresses, Instant now) {
  resolved_at_ = now;
  claim_.set_lookups(0);
  choose(addresses, now);
  lookup_.reset();
  listener_.handle_socket(now);
}

void Dialer::handle_no_answer(Instant now) {
  may_ask_again_ = unanswered_at_ == Instant::min();
  if (may_ask_again_) {
    unanswered_at_ = now;
  }
  fail_lookup(may_ask_again_ ? State::kOwnFailure : State::kUnresolved, now);
}

void Dialer::handle_shortage(Instant now) { fail_lookup(State::kOwnFailure, now); }

void Dialer::fail_lookup(State state, Instant now) {
  lookup_.reset();
  finish(state);
  listener_.handle_socket(now);
}

void Dialer::handle_timer(Instant now) {
  if (lookup_) {
    handle_no_answer(now);
    return;
  }
  if (const Instant before = last_started_;
      advance(now) == State::kDialing && last_started_ == before) {
    // A busy shard may not yet have come round to an answer, so that was looked for first.
    try_next(now);
  }
  listener_.handle_socket(now);
}

void Dialer::choose(std::span<const IpAddress> addresses, Instant now) {
  if (egress_.is_behind_unnamed_nat()) {
    finish(State::kCutOff);
    return;
  }
  for (const IpAddress& address : addresses) {
    if (std::ranges::count(untried_, address.is_v4(), &IpAddress::is_v4) < kMostOfAFamily &&
        policy_.permits(address, egress_)) {
      untried_.insert(untried_.begin(), address);
    }
  }
  if (untried_.empty()) {
    finish(addresses.empty() ? State::kUnknownName : State::kForbidden);
  } else {
    chosen_ = untried_;
    way_ = std::ranges::any_of(chosen_, &IpAddress::is_v4) ? Way::kIpv4 : Way::kIpv6;
    give_up_at_ = std::min(now + kLongestDial, began_ + kLongestWithLookups);
    try_next(now);
  }
}

// Earlier attempts go on, since a later address may be of a family that leads nowhere from here.
// With no socket to spare, the oldest gives way.
void Dialer::try_next(Instant now) {
  claim_.set_sockets(attempts_.size());
  for (bool started = false; !started && !untried_.empty(); untried_.pop_back()) {
    if (auto socket = egress_.connect({untried_.back(), port_}, tunnel::exit_key(claim_.tunnel()),
                                      listener_)) {
      if (!attempts_.empty() && !claim_.may_grow()) {
        attempts_.erase(attempts_.begin());
      }
      attempts_.push_back({std::move(socket), way_to(untried_.back()), now});
      last_started_ = now;
      tried_at_ = std::min(tried_at_, now);
      started = true;
    } else if (egress_.can_probe(untried_.back()) && egress_.source_for(untried_.back())) {
      lacked_port_ = true;
    }
    failure_ = failure_.value_or(started ? State::kUnreachable : State::kOwnFailure);
  }
  claim_.set_sockets(attempts_.size());
  const Instant deadline =
      std::min(give_up_at_, last_started_ + (untried_.empty() ? kLastAttemptTimeout : kHeadStart));
  if (attempts_.empty() || deadline <= now) {
    finish(failure_.value_or(State::kOwnFailure));
  } else {
    wake_at(deadline);
  }
}

void Dialer::finish(State state) {
  state_ = state;
  untried_.clear();
  attempts_.clear();
  claim_.set_sockets(0);
  claim_.set_lookups(0);
  wake_at(kNever);
}

}  // namespace refract::relay
