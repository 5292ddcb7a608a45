#include "relay/egress/dialer.hpp"

#include <absl/strings/ascii.h>

namespace refract::relay {
namespace {

constexpr Duration kLookupTimeout = 10s;
constexpr Duration kAttemptDelay = 250ms;
// Long enough for one lost SYN, and a round trip of half a second.
constexpr Duration kFairChance = 1500ms;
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
  spelling_ = host;
  host_ = absl::AsciiStrToLower(spelling_);
  began_ = now;
  order_ = {egress_.failures().contains(site(), now) ? Way::kIpv6 : Way::kIpv4, port};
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
    choose(std::vector(chosen_), now);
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
      was_refused_in_own_way_ |= way_to(attempt.address) == way_;
    }
    const bool has_failed =
        state == Socket::State::kRefused || state == Socket::State::kUnreachable;
    if (has_failed) {
      egress_.failures().note(Endpoint{attempt.address, port_}, now);
    }
    return has_failed;
  });
  if (const auto open = std::ranges::find_if(
          attempts_,
          [](const Attempt& each) { return each.socket->state() != Socket::State::kConnecting; });
      open != attempts_.end()) {
    if (open->socket->state() == Socket::State::kOpen) {
      socket_ = std::move(open->socket);
      note_winner(*open, now);
    }
    way_ = way_to(open->address);
    tried_at_ = open->started;
    finish(socket_ ? State::kOpen : State::kForbidden);
  } else if (failed > 0) {
    try_next(now);
  }
  return state_;
}

void Dialer::note_winner(const Attempt& winner, Instant now) {
  server_ = egress_.servers().connect(claim_.tunnel(), spelling_, winner.address, now);
  RecentFailures& failures = egress_.failures();
  for (const Attempt* earlier = attempts_.data(); earlier != &winner; ++earlier) {
    failures.note(Endpoint{earlier->address, port_}, now);
  }
  failures.forget(Endpoint{winner.address, port_});
  if (winner.address.is_v4()) {
    failures.forget(site());
  } else if (has_tried_ipv4_ && order_.first_way() == Way::kIpv4) {
    failures.note(site(), now);
  }
}

void Dialer::handle_addresses(std::span<const IpAddress> addresses, Instant now) {
  resolved_at_ = now;
  late_ipv6_.is_possible =
      lookup_->is_partial() && !needs_ipv6() && std::ranges::all_of(addresses, &IpAddress::is_v4);
  claim_.set_lookups(0);
  egress_.servers().expire(now);
  choose(egress_.servers().candidates(claim_.tunnel(), spelling_, addresses), now);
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
  chosen_.clear();
  std::ranges::copy_if(addresses, std::back_inserter(chosen_),
                       [&](const IpAddress& each) { return policy_.permits(each, egress_); });
  if (chosen_.empty()) {
    finish(addresses.empty() ? State::kUnknownName : State::kForbidden);
  } else {
    std::ranges::stable_sort(chosen_, std::greater(), std::bind_front(&Dialer::seniority, this));
    order_ = {order_.first_way(), port_};
    order_.add(chosen_, egress_.failures(), now);
    way_ = std::ranges::any_of(chosen_, &IpAddress::is_v4) ? Way::kIpv4 : Way::kIpv6;
    other_family_at_ = now + kFairChance;
    give_up_at_ = std::min(now + kLongestDial, began_ + kLongestWithLookups);
    try_next(now);
  }
}

void Dialer::add_ipv6(std::span<const IpAddress> addresses, Instant now) {
  const size_t known = chosen_.size();
  std::ranges::copy_if(addresses, std::back_inserter(chosen_), [&](const IpAddress& each) {
    return !each.is_v4() && policy_.permits(each, egress_);
  });
  order_.add(std::span(chosen_).subspan(known), egress_.failures(), now);
  late_ipv6_.lookup.reset();
  claim_.set_lookups(0);
  handle_timer(now);
}

// Earlier attempts go on, since a later address may lead nowhere from here. With no socket to
// spare, the oldest gives way once the latest has had its chance.
void Dialer::try_next(Instant now) {
  claim_.set_sockets(attempts_.size());
  bool may_start = attempts_.empty() || claim_.may_grow() || now >= last_started_ + kFairChance;
  while (may_start) {
    if (attempts_.empty() && !order_.has_first()) {
      other_family_at_ = std::min(other_family_at_, now);
    }
    const auto address = order_.take(now >= other_family_at_);
    may_start = address && !start(*address, now);
  }
  claim_.set_sockets(attempts_.size());
  if (now >= other_family_at_ && std::exchange(late_ipv6_.is_possible, false) &&
      claim_.may_look_up()) {
    claim_.set_lookups(1);
    late_ipv6_.lookup = egress_.resolve(host_, late_ipv6_);
  }
  const Instant deadline = std::min(give_up_at_, next_start());
  if ((attempts_.empty() && !late_ipv6_.lookup) || deadline <= now) {
    for (const Attempt& silent : attempts_) {
      egress_.failures().note(Endpoint{silent.address, port_}, now);
    }
    finish(failure_.value_or(State::kOwnFailure));
  } else {
    wake_at(deadline);
  }
}

bool Dialer::start(const IpAddress& address, Instant now) {
  auto socket = egress_.connect({address, port_}, tunnel::exit_key(claim_.tunnel()), listener_);
  failure_ = failure_.value_or(socket ? State::kUnreachable : State::kOwnFailure);
  if (!socket) {
    lacked_port_ |= egress_.can_probe(address) && egress_.source_for(address);
    return false;
  }
  if (!attempts_.empty() && !claim_.may_grow()) {
    egress_.failures().note(Endpoint{attempts_.front().address, port_}, now);
    attempts_.erase(attempts_.begin());
  }
  attempts_.push_back({std::move(socket), address, now});
  has_tried_ipv4_ |= address.is_v4();
  last_started_ = now;
  tried_at_ = std::min(tried_at_, now);
  return true;
}

// With nothing left to try, when to give up.
Instant Dialer::next_start() const {
  const bool hurries =
      claim_.may_grow() && (attempts_.empty() || seniority(attempts_.back().address) == 0);
  const Instant soonest = last_started_ + (hurries ? kAttemptDelay : kFairChance);
  return order_.has_first()       ? soonest
         : order_.has_other()     ? std::max(soonest, other_family_at_)
         : late_ipv6_.is_possible ? other_family_at_
         : late_ipv6_.lookup      ? kNever
                                  : last_started_ + kLastAttemptTimeout;
}

void Dialer::finish(State state) {
  state_ = state;
  late_ipv6_.lookup.reset();
  attempts_.clear();
  claim_.set_sockets(0);
  claim_.set_lookups(0);
  wake_at(kNever);
}

}  // namespace refract::relay
