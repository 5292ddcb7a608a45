#include "cover/player.hpp"

#include "cover/window_updates.hpp"

namespace refract::cover {
namespace {

// How many of these steps lie within the client's next `bytes`, `age` into the visit. Some of the
// bytes are window updates, and nobody knows how many. But a client's flight ends with a record, so
// the count that leaves a whole number of them over is right. If several do, the last that is due.
// If none does, the bytes end inside a record, and steps count only if they must have come.
size_t steps_among_updates(std::span<const Step> steps, uint64_t bytes, Duration age) {
  // A nominal time may be too late by this much.
  constexpr Duration kDoubt = 1s;
  // The connection's, and those of a few streams.
  constexpr uint64_t kMostAtOnce = 4;
  const uint64_t most = kMostAtOnce * kWindowUpdateSize * (age / WindowUpdates::kInterval);
  std::optional<size_t> fitting;
  size_t certain = 0;
  for (size_t count = 0;; bytes -= steps[count++].size) {
    certain = bytes >= most ? count : certain;
    if (bytes % kWindowUpdateSize == 0 && (!fitting || steps[count - 1].nominal <= age + kDoubt)) {
      fitting = count;
    }
    if (count == steps.size() || steps[count].size == 0 || steps[count].size > bytes) {
      return fitting.value_or(certain);
    }
  }
}

}  // namespace

size_t Write::size() const {
  size_t total = 0;
  for (const Step& step : steps) {
    total += step.size;
  }
  return total;
}

Player::Player(Visit visit, Side side, Instant start) : visit_(std::move(visit)), side_(side) {
  for (const Side each : kSides) {
    times_[each].reserve(visit_.steps[each].size() + 1);
    times_[each].push_back(start);
  }
}

Player Player::resume(Visit visit, PerSide<uint64_t> offsets, Instant now, Instant began) {
  if (visit.has_window_updates) {
    const Duration age = now - std::min(began, now);
    offsets.client =
        visit.offset(Side::kClient, steps_among_updates(visit.steps.client, offsets.client, age));
  }
  PerSide<size_t> counts;
  Unfinished unfinished;
  Duration latest{};
  for (const Side side : kSides) {
    uint64_t left = offsets[side];
    for (const Step& step : visit.steps[side]) {
      if (left == 0 || step.size == 0 || (left < step.size && side == Side::kClient)) {
        break;
      }
      if (left < step.size) {
        unfinished = {step.size, static_cast<uint16_t>(left)};
      }
      left -= std::min<uint64_t>(left, step.size);
      latest = std::max(latest, step.nominal);
      ++counts[side];
    }
  }
  // The true times died with the relay. The nominal ones stand in, as far as they are past.
  const Instant start = std::min(began, now - latest);
  Player player(std::move(visit), Side::kServer, start);
  player.unfinished_ = unfinished;
  for (const Side side : kSides) {
    for (size_t i = 0; i < counts[side]; ++i) {
      player.advance(side, i + 1, start + player.visit_.steps[side][i].nominal);
    }
  }
  return player;
}

uint64_t Player::take_over(size_t records, Instant now) {
  const size_t passed = std::min<size_t>(records, visit_.preamble);
  if (side_ == Side::kClient) {
    times_.server.resize(passed + 1, now);
    peer_bytes_ = visit_.offset(Side::kServer, passed);
  }
  while (position(Side::kServer) < passed) {
    advance(Side::kServer, position(Side::kServer) + 1, std::min(next_timer(), now));
  }
  return visit_.offset(Side::kServer, passed);
}

void Player::handle_record(Instant at) {
  const Side peer = other(side_);
  const std::vector<Step>& steps = visit_.steps[peer];
  if (position(peer) < steps.size() && steps[position(peer)].size > 0) {
    advance(peer, position(peer) + 1, at);
  }
}

void Player::handle_clients_record(size_t size, Instant at) {
  const std::vector<Step>& steps = visit_.steps.client;
  const size_t next = position(Side::kClient);
  if (!visit_.has_window_updates || size != kWindowUpdateSize ||
      (next < steps.size() && steps[next].size == size)) {
    handle_record(at);
  }
}

void Player::handle_bytes(uint64_t total, Instant at) {
  const Side peer = other(side_);
  if (visit_.has_window_updates && peer == Side::kClient) {
    const std::span rest = std::span(visit_.steps.client).subspan(position(peer));
    const uint64_t bytes = total - std::min(total, peer_bytes_);
    advance(peer, position(peer) + steps_among_updates(rest, bytes, at - times_.client.front()),
            at);
    return;
  }
  for (const Step& step : std::span(visit_.steps[peer]).subspan(position(peer))) {
    if (step.size == 0 || peer_bytes_ + step.size > total) {
      break;
    }
    advance(peer, position(peer) + 1, at);
  }
}

void Player::handle_close(Instant at) {
  const Side peer = other(side_);
  advance(peer, visit_.steps[peer].size(), at);
  // If the script has this side close first, the pause before that is moot.
  const Step& closing = visit_.steps[side_][visit_.ending[side_]];
  if (position(side_) <= visit_.ending[side_] && closing.after_peer <= visit_.ending[peer]) {
    leave(at);
  }
  advance(side_, visit_.ending[side_], at);
  // Steps that were polled ahead of their time, and are now called off, hold up no later one.
  if (position(side_) == visit_.ending[side_]) {
    times_[side_].back() = std::min(times_[side_].back(), at);
  }
}

void Player::leave(Instant now) {
  advance(side_, visit_.ending[side_], now);
  times_[side_].back() = now;
  leaving_ = true;
}

Instant Player::expects_peer_at() const {
  if (done() || next_timer() != kNever) {
    return kNever;
  }
  const Side peer = other(side_);
  Duration reached{};
  for (const Side side : kSides) {
    reached = position(side) == 0
                  ? reached
                  : std::max(reached, visit_.steps[side][position(side) - 1].nominal);
  }
  const Step& awaited = visit_.steps[peer][visit_.steps[side_][position(side_)].after_peer - 1];
  return std::max(times_.client.back(), times_.server.back()) +
         std::max(awaited.nominal - reached, 0ns);
}

void Player::stop_waiting(Instant now) {
  const size_t awaited = visit_.steps[side_][position(side_)].after_peer;
  if (awaited > visit_.ending[other(side_)]) {
    leave(now);
  } else {
    advance(other(side_), awaited, now);
  }
}

bool Player::awaits_body() const {
  const auto next =
      std::ranges::equal_range(visit_.parts, position(Side::kClient), {}, &Part::step);
  return !next.empty() && next.front().kind == Part::Kind::kBody;
}

Instant Player::due(const Step& step) const {
  const Instant previous = times_[side_].back();
  if (leaving_ || step.joined) {
    return previous;
  }
  if (step.after_peer > position(other(side_))) {
    return kNever;
  }
  return std::max(step.due(times_[other(side_)][step.after_peer], times_[side_][step.after_own]),
                  previous);
}

Instant Player::next_timer() const {
  return done() ? kNever : due(visit_.steps[side_][position(side_)]);
}

std::optional<Write> Player::poll(Instant now) {
  const Instant at = next_timer();
  if (at == kNever || at > now) {
    return std::nullopt;
  }
  const std::span rest = std::span(visit_.steps[side_]).subspan(position(side_));
  size_t count = 1;
  while (count < rest.size() && rest[count].joined) {
    ++count;
  }
  advance(side_, position(side_) + count, at);
  const auto& arrivals = times_[other(side_)];
  const Instant cause = arrivals[std::min<size_t>(rest[0].after_peer, arrivals.size() - 1)];
  return Write{rest.first(count), at, rest[0].unread ? arrivals.front() - 1ns : cause};
}

void Player::advance(Side side, size_t count, Instant at) {
  while (position(side) < count) {
    peer_bytes_ += side == side_ ? 0 : visit_.steps[side][position(side)].size;
    times_[side].push_back(at);
  }
}

}  // namespace refract::cover
