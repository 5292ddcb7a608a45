#include "relay/dialer.hpp"

namespace refract::relay {
namespace {

constexpr size_t kMaxAddresses = 6;
constexpr Duration kLookupTimeout = 10s;
// Long enough for one lost SYN.
constexpr Duration kAttemptTimeout = 2s;
constexpr Duration kLastAttemptTimeout = 20s;

}  // namespace

Dialer::Dialer(Egress& egress, const EgressPolicy& policy, Timers& timers,
               Socket::Listener& listener)
    : Timed(timers), egress_(egress), policy_(policy), listener_(listener) {}

void Dialer::dial(std::string_view host, uint16_t port, Instant now) {
  port_ = port;
  if (!policy_.permits_port(port)) {
    state_ = State::kForbidden;
  } else if (host.empty() || host.find('\0') != std::string_view::npos) {
    state_ = State::kUnknownName;
  } else if (const auto literal = IpAddress::parse(host)) {
    choose({&*literal, 1}, now);
  } else {
    lookup_ = egress_.resolve(host, *this);
    wake_at(now + kLookupTimeout);
  }
}

Dialer::State Dialer::advance(Instant now) {
  if (state_ != State::kDialing || !socket_) {
    return state_;
  }
  switch (socket_->state()) {
    case Socket::State::kConnecting:
      break;
    case Socket::State::kRefused:
      try_next(State::kRefused, now);
      break;
    case Socket::State::kUnreachable:
      try_next(State::kUnreachable, now);
      break;
    case Socket::State::kOpen:
      state_ = State::kOpen;
      wake_at(kNever);
      break;
  }
  return state_;
}

void Dialer::handle_addresses(std::span<const IpAddress> addresses, Instant now) {
  choose(addresses, now);
  lookup_.reset();
  listener_.handle_socket(now);
}

void Dialer::handle_timer(Instant now) {
  if (socket_ && socket_->state() != Socket::State::kConnecting) {
    // It has its answer, and a busy shard has not yet come round to it.
    advance(now);
  } else {
    const State failure = lookup_ ? State::kUnknownName : State::kUnreachable;
    lookup_.reset();
    try_next(failure, now);
  }
  listener_.handle_socket(now);
}

void Dialer::choose(std::span<const IpAddress> addresses, Instant now) {
  for (const IpAddress& address : addresses) {
    if (untried_.size() < kMaxAddresses && policy_.permits({address, port_}) &&
        (policy_.permits_own(address) || !egress_.is_own(address))) {
      untried_.insert(untried_.begin(), address);
    }
  }
  const State failure = addresses.empty()  ? State::kUnknownName
                        : untried_.empty() ? State::kForbidden
                                           : State::kUnreachable;
  try_next(failure, now);
}

void Dialer::try_next(State failure, Instant now) {
  socket_.reset();
  while (!socket_ && !untried_.empty()) {
    socket_ = egress_.connect({untried_.back(), port_}, listener_);
    untried_.pop_back();
  }
  if (socket_) {
    wake_at(now + (untried_.empty() ? kLastAttemptTimeout : kAttemptTimeout));
  } else {
    state_ = failure;
    wake_at(kNever);
  }
}

}  // namespace refract::relay
