#include "tunnel/stream_end.hpp"

#include <utility>

namespace refract::tunnel {
namespace {

// A reader's progress has to be asked for. The longer it has made none, the more seldom.
constexpr Duration kSoonestLook = 5ms;
constexpr Duration kLatestLook = 1s;
// Longer than a client pauses.
constexpr Duration kOutage = 15s;
// Bytes that a program had written before may go on arriving for so long.
constexpr Duration kUnderWay = 2s;
// Less than any TCP's first window, so one who has sent no more than this is not blocked.
constexpr size_t kSurelyUnblocked = 32 << 10;

}  // namespace

std::optional<Ending> StreamEnd::advance(Tunnel& tunnel, StreamId id, Connection& connection,
                                         bool lost, Instant now) {
  const bool answered = tunnel.has_receipt(id);
  const Parts parts{tunnel, id, connection, answered};
  next_look_ = kNever;
  const bool fin_is_due = !passed_fin_ && (dismissed_ || tunnel.ending(id) == Ending::kFinished);
  finished_ =
      finished_ || connection.has_finished() || (fin_is_due && connection.insight().finished);
  const bool in_doubt = !answered && (finished_ || tunnel.unacknowledged(id) > 0);
  cut_ |= lost && (in_doubt || !tunnel.received_whole(id) || tunnel.failing(id));
  // Only when it is news, since the way may come back.
  if (tunnel.role() == Role::kClient && tunnel.is_stranded(id) &&
      !std::exchange(knows_of_stranding_, true) && can_be_told(connection)) {
    cut_ = true;
    tunnel.withdraw(id);
  }
  count_patience(parts, now);
  if (dismissed_) {
    pass_fin(parts);
  }

  bool over = false;
  if (connection.broken() &&
      (!connection.has_finished() || !tunnel.peek(id).empty() || connection.undelivered() > 0)) {
    over = cut_ || lost || pass_own_error(parts);
  } else if (cut_ || tunnel.failing(id)) {
    over = connection.broken() || pass_peers_error(parts, now) ||
           (lost && tunnel.role() == Role::kClient && writes_in_vain(parts, now));
  } else if (pass_clean_end(parts, now)) {
    if (complete_) {
      return Ending::kFinished;
    }
    over = lost;
  } else if (dismissed_ && tunnel.has_receipt(id) && connection.undelivered() == 0) {
    over = pass_departure(parts, now);
  } else {
    // It has gone, and lost nothing. Said any sooner, that would hurry the reader of its bytes.
    over = connection.broken() && tunnel.has_receipt(id);
  }
  if (!over && connection.broken() && tunnel.role() == Role::kClient) {
    tunnel.announce_departure(id);
  }
  return over ? std::optional(Ending::kReset) : std::nullopt;
}

// Where its socket cannot be seen, any FIN may be a close, and one may wait behind any unread byte.
bool StreamEnd::can_be_told(const Connection& connection) const {
  const Connection::Insight insight = connection.insight();
  const bool finished = finished_ || connection.has_finished() || insight.finished;
  if (connection.broken() || (passed_fin_ && finished)) {
    return false;
  }
  return insight.unread ? !insight.closed : !finished && !connection.readable();
}

// One who is blocked in writing waits all through an outage, and must not wait anew for its error.
void StreamEnd::count_patience(const Parts& parts, Instant now) {
  auto& [tunnel, id, connection, answered] = parts;
  const bool is_blocked = !finished_ && connection.readable() && tunnel.writable(id) == 0;
  const Instant start = is_blocked ? tunnel.last_contact() + kOutage : kNever;
  const bool runs = cut_ || tunnel.failing(id) || start <= now;
  if (std::exchange(patience_runs_, runs) != runs) {
    progressed_ = kNever;
  }
  if (start <= now) {
    awaits_reader(parts, now);
  } else {
    next_look_ = start;
  }
}

void StreamEnd::pass_fin(const Parts& parts) {
  if ((parts.answered || !finished_) && !std::exchange(passed_fin_, true)) {
    parts.connection.finish();
  }
}

// The bytes that came before it may have no room yet. Their reader's end decides how long to wait.
bool StreamEnd::pass_own_error(const Parts& parts) {
  if (!parts.connection.readable() || parts.tunnel.failing(parts.id)) {
    return true;
  }
  parts.tunnel.announce_failure(parts.id);
  return false;
}

bool StreamEnd::pass_peers_error(const Parts& parts, Instant now) {
  if (awaits_reader(parts, now)) {
    // One who is still sending may be blocked in that, and would never read.
    const bool can_wait =
        finished_ && parts.tunnel.received_whole(parts.id) && !parts.tunnel.failing(parts.id);
    const Duration stood = now - progressed_;
    if (can_wait || stood < kPatience) {
      return false;
    }
    if (stood >= kLongPatience) {
      return true;
    }
    return was_hurried_ = !finished_ && goes_on_writing(parts);
  }
  return cut_ || parts.tunnel.ending(parts.id).value_or(Ending::kFinished) != Ending::kFinished;
}

// What it has sent so far can go nowhere. Left unread, even a little can keep its window shut.
// No later byte may follow the gap.
bool StreamEnd::goes_on_writing(const Parts& parts) {
  auto& [tunnel, id, connection, answered] = parts;
  if (std::exchange(drained_for_, progressed_) != progressed_) {
    tunnel.seal(id);
    if (Bytes room(kSurelyUnblocked); connection.readable()) {
      connection.read(room);
    }
  }
  return connection.backlog() > 0;
}

// The reader of a whole stream loses nothing by it, and may only be saying how far it has come.
bool StreamEnd::writes_in_vain(const Parts& parts, Instant now) {
  const size_t sent = parts.tunnel.unacknowledged(parts.id) + parts.connection.backlog();
  lost_at_ = std::min(lost_at_, now);
  if (now < lost_at_ + kUnderWay) {
    sent_when_lost_ = sent;
  }
  return sent > sent_when_lost_ && !parts.tunnel.received_all(parts.id);
}

bool StreamEnd::pass_clean_end(const Parts& parts, Instant now) {
  auto& [tunnel, id, connection, answered] = parts;
  if (connection.ended() && !tunnel.finished(id)) {
    tunnel.finish(id);
  }
  if (tunnel.ending(id) != Ending::kFinished) {
    return false;
  }
  pass_fin(parts);
  if (answered && !std::exchange(complete_, true)) {
    connection.close();
  }
  if (awaits_reader(parts, now)) {
    return false;
  }
  tunnel.give_receipt(id);
  return passed_fin_;
}

// As a closed socket does, this answers more bytes with a reset, and leaves a quiet peer some time.
bool StreamEnd::pass_departure(const Parts& parts, Instant now) {
  const uint64_t consumed = parts.tunnel.consumed(parts.id);
  if (departed_ == kNever) {
    departed_ = now;
    consumed_at_departure_ = consumed;
    parts.connection.close();
  }
  next_look_ = departed_ + kPatience;
  return consumed > consumed_at_departure_ || now >= next_look_;
}

bool StreamEnd::awaits_reader(const Parts& parts, Instant now) {
  const size_t undelivered = parts.connection.undelivered();
  const auto unread = patience_runs_ ? parts.connection.insight().unread : std::nullopt;
  const std::tuple progress{parts.tunnel.consumed(parts.id), undelivered, unread};
  if (undelivered == 0 && parts.tunnel.peek(parts.id).empty()) {
    progressed_ = kNever;
    return false;
  }
  if (std::exchange(progress_, progress) != progress || progressed_ == kNever) {
    progressed_ = now;
  }
  next_look_ = now + std::clamp((now - progressed_) / 2, kSoonestLook, kLatestLook);
  return true;
}

}  // namespace refract::tunnel
