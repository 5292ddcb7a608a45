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
// Nobody is charged for these bytes.
constexpr size_t kMostDropped = 32 << 20;

bool has_fin(Receiving::State state) {
  return state >= Receiving::kFinSent && state <= Receiving::kDone;
}

bool has_all_bytes(Receiving::State state) {
  return state == Receiving::kTaken || state == Receiving::kFinUnderWay ||
         state == Receiving::kDone;
}

}  // namespace

std::optional<Ending> StreamEnd::advance(Tunnel& tunnel, StreamId id, Connection& connection,
                                         bool lost, Instant now) {
  const Parts parts{tunnel, id, connection, lost, now};
  observe(parts);
  const auto ending = outcome(parts);
  if ((is_complete(parts) || (ending && has_lost_nothing(parts))) &&
      !std::exchange(closed_, true)) {
    connection.close();
  }
  if (!ending && owes_only_its_end(parts)) {
    tunnel.announce_close(id);
  }
  if (!ending && connection.broken()) {
    tunnel.announce_departure(id);
  }
  if (!ending && tunnel.role() == Role::kClient && sending_ == Sending::kFinished) {
    watch_half_close(parts);
  }
  return ending;
}

void StreamEnd::report(Sending::Event event, const Parts& parts) {
  const Sending::State before = std::exchange(sending_, Sending::kNext[sending_][event]);
  if (sending_ != before && sending_ == Sending::kFinished && !parts.tunnel.finished(parts.id)) {
    parts.tunnel.finish(parts.id);
  }
  if (sending_ != before && sending_ == Sending::kBroken && !parts.connection.has_finished() &&
      parts.connection.was_held_back()) {
    parts.tunnel.announce_cut_short(parts.id);
  }
}

void StreamEnd::report(Receiving::Event event, const Parts& parts) {
  receiving_ = Receiving::kNext[receiving_][event];
  if (has_fin(receiving_) && !std::exchange(sent_fin_, true)) {
    parts.connection.finish();
  }
  if (has_all_bytes(receiving_)) {
    parts.tunnel.give_receipt(parts.id);
  }
}

// Errors come first, since no FIN may pass one.
void StreamEnd::observe(const Parts& parts) {
  auto& [tunnel, id, connection, lost, now] = parts;
  const auto report_if = [&](bool holds, auto event) { holds ? report(event, parts) : void(); };
  const std::optional<Ending> end = tunnel.ending(id);
  const bool is_clean = end == Ending::kFinished;
  const bool owes_fin = is_clean && sending_ == Sending::kOpen && !has_fin(receiving_);
  report_if(connection.has_finished() || (owes_fin && connection.insight().finished),
            Sending::kFinSeen);
  report_if(tunnel.has_receipt(id), Sending::kReceipt);
  report_if(connection.broken() && (!connection.has_finished() || !tunnel.peek(id).empty() ||
                                    connection.undelivered() > 0),
            Sending::kBreak);
  const bool is_in_doubt = sending_ != Sending::kDelivered &&
                           (sending_ != Sending::kOpen || tunnel.unacknowledged(id) > 0);
  report_if(tunnel.failing(id), Receiving::kWarning);
  report_if(end && !is_clean, Receiving::kError);
  report_if(lost && (is_in_doubt || !tunnel.received_whole(id) || tunnel.failing(id)),
            Receiving::kError);
  count_patience(parts);
  if (sending_ != Sending::kBroken && receiving_ < Receiving::kFailing) {
    report_if(connection.ended(), Sending::kAllRead);
    report_if(is_clean, Receiving::kCleanEnd);
    report_if(sending_ == Sending::kOpen || sending_ == Sending::kDelivered, Receiving::kMayFin);
    report_if(is_clean && !awaits_reader(parts), Receiving::kAllTaken);
    report_if(receiving_ == Receiving::kFinUnderWay && !connection.is_fin_under_way(),
              Receiving::kFinTaken);
    if (has_all_bytes(receiving_) && sending_ == Sending::kOpen && tunnel.program_has_gone(id) &&
        connection.backlog() == 0) {
      tunnel.seal(id);
      report(Sending::kAllRead, parts);
    }
  }
}

std::optional<Ending> StreamEnd::outcome(const Parts& parts) {
  auto& [tunnel, id, connection, lost, now] = parts;
  bool is_over = false;
  if (sending_ == Sending::kBroken) {
    // The bytes before its error may have no room yet. Their reader's end decides how long to wait.
    is_over = receiving_ >= Receiving::kFailing || !connection.readable() || tunnel.finished(id);
    if (!is_over) {
      tunnel.announce_failure(id);
    }
  } else if (receiving_ >= Receiving::kFailing) {
    is_over = connection.broken() || is_error_due(parts) ||
              (tunnel.role() == Role::kClient && writes_in_vain(parts));
  } else if (receiving_ == Receiving::kDone && sending_ == Sending::kDelivered) {
    return Ending::kFinished;
  } else if (receiving_ == Receiving::kDone) {
    is_over = lost;
  }
  return is_over ? std::optional(Ending::kReset) : std::nullopt;
}

// Its kernel may then deliver the rest after this process has died. But a relay's death is an error
// for a program that still waits for its receipt, and no byte may follow that.
bool StreamEnd::is_complete(const Parts& parts) const {
  return sending_ == Sending::kDelivered && has_fin(receiving_) &&
         (parts.tunnel.role() == Role::kClient || has_all_bytes(receiving_) ||
          parts.tunnel.program_has_gone(parts.id));
}

// No byte will move any more. The FIN or the reset may take an outage to arrive.
bool StreamEnd::owes_only_its_end(const Parts& parts) const {
  auto& [tunnel, id, connection, lost, now] = parts;
  return receiving_ == Receiving::kCut
             ? tunnel.failing(id) && tunnel.ending(id) && connection.undelivered() == 0
             : receiving_ == Receiving::kFinUnderWay && sending_ == Sending::kDelivered;
}

bool StreamEnd::has_lost_nothing(const Parts& parts) const {
  auto& [tunnel, id, connection, lost, now] = parts;
  return sent_fin_ && connection.undelivered() == 0 && !tunnel.has_written(id) && dropped_ == 0 &&
         connection.backlog() == 0;
}

// A FIN does not show the relay whether its program could still be given an error, which no byte
// may follow. Most uploads are delivered, or their programs have closed, before that is looked at.
void StreamEnd::watch_half_close(const Parts& parts) {
  auto& [tunnel, id, connection, lost, now] = parts;
  Instant due = next_sight_.value_or(tunnel.has_written(id) ? now + kUnderWay : kNever);
  if (now >= due) {
    const Connection::Insight program = connection.insight();
    const bool waits = program.unread && !program.closed;
    if (waits) {
      tunnel.announce_wait(id);
    } else if (was_seen_waiting_) {
      tunnel.announce_departure(id);
    }
    was_seen_waiting_ = waits;
    due = waits ? now + kLatestLook : kNever;
  }
  next_sight_ = due;
  next_look_ = std::min(next_look_, due);
}

// One who is blocked in writing waits all through an outage, and must not wait anew for its error.
void StreamEnd::count_patience(const Parts& parts) {
  auto& [tunnel, id, connection, lost, now] = parts;
  const bool is_blocked =
      sending_ == Sending::kOpen && connection.readable() && tunnel.writable(id) == 0;
  const Instant start = is_blocked ? tunnel.last_contact() + kOutage : kNever;
  const bool runs = receiving_ >= Receiving::kFailing || start <= now;
  if (std::exchange(patience_runs_, runs) != runs) {
    progressed_ = kNever;
  }
  next_look_ = start > now ? start : kNever;
  if (start <= now) {
    awaits_reader(parts);
  }
}

bool StreamEnd::is_error_due(const Parts& parts) {
  auto& [tunnel, id, connection, lost, now] = parts;
  if (!awaits_reader(parts)) {
    return receiving_ == Receiving::kCut && connection.would_hear_reset();
  }
  const Duration stood = now - progressed_;
  if (sending_ != Sending::kOpen) {
    return stood >= kLongPatience && (!tunnel.received_whole(id) || tunnel.failing(id));
  }
  // One who is still sending may be blocked in that, and would never read.
  if (is_client_gone_) {
    if (connection.readable() && dropped_ < kMostDropped) {
      dropped_ += drop_input(parts);
      next_look_ = now + 1ms;
    }
    return stood >= kLongPatience;
  }
  if (stood >= kPatience && std::exchange(drained_for_, progressed_) != progressed_) {
    dropped_ += drop_input(parts);
  }
  return stood >= kLongPatience || (stood >= kPatience && connection.backlog() > 0);
}

// What it has sent so far can go nowhere. Left unread, even a little can keep its window shut.
// No later byte may follow the gap.
size_t StreamEnd::drop_input(const Parts& parts) {
  parts.tunnel.seal(parts.id);
  Bytes room(kSurelyUnblocked);
  return parts.connection.readable() ? parts.connection.read(room) : 0;
}

// Only a reset fails a write, and that drops the bytes which wait for the program. So it must be
// known that they would not make the stream whole: a reader may only be saying how far it has come.
// And while the tunnel lives, they are dropped only if it is their reader that holds them up.
bool StreamEnd::writes_in_vain(const Parts& parts) {
  auto& [tunnel, id, connection, lost, now] = parts;
  const bool is_behind = !tunnel.peek(id).empty();
  if (!(lost && !tunnel.received_all(id)) && !(tunnel.is_cut_short(id) && is_behind)) {
    in_vain_since_ = kNever;
    return false;
  }
  const size_t sent = tunnel.unacknowledged(id) + connection.backlog();
  in_vain_since_ = std::min(in_vain_since_, now);
  if (now < in_vain_since_ + kUnderWay) {
    sent_before_ = sent;
  }
  return sent > sent_before_;
}

bool StreamEnd::awaits_reader(const Parts& parts) {
  auto& [tunnel, id, connection, lost, now] = parts;
  const size_t undelivered = connection.undelivered();
  if (undelivered == 0 && tunnel.peek(id).empty()) {
    progressed_ = kNever;
    return false;
  }
  const std::tuple progress{tunnel.consumed(id), undelivered,
                            patience_runs_ ? connection.insight().unread : std::nullopt};
  if (std::exchange(progress_, progress) != progress || progressed_ == kNever) {
    progressed_ = now;
  }
  next_look_ = now + std::clamp((now - progressed_) / 2, kSoonestLook, kLatestLook);
  return true;
}

}  // namespace refract::tunnel
