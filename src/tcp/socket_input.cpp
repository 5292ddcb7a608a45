// How a Socket judges a segment: RFC 9293 section 3.10.7.4, with RFC 5961 and RFC 7323.

#include "tcp/socket.hpp"

namespace refract::tcp {
namespace {

// A client that asks for ECN sets more flags.
bool opens(const Header& header) { return header.has(kSyn) && !header.has(kAck | kRst); }

}  // namespace

bool Socket::handle_segment(const Sighting& segment) {
  const Header& header = segment.header;
  const int64_t start = client_offset(header.seq);
  const Range range{start, start + (segment.end() - header.seq)};
  if (state_ == State::kClosed) {
    // A new connection is the real decoy's to answer, when its SYN is sent again.
    if (!opens(header)) {
      send_reset_for(segment);
    }
    return false;
  }
  if (!is_open()) {
    handle_at_stub(segment, range);
    return false;
  }
  if (receiver_.is_merging() && !merging_.can_take(segment)) {
    receiver_.stop_merging();
  }
  if (!header.has(kAck | kRst | kSyn) || !validate(segment, range)) {
    return false;
  }
  // Linux has a short path for in-order data that says nothing else, and sends nothing from it.
  const bool says_nothing_else =
      segment.length > 0 && range.start == receiver_.received() && header.sack.count == 0 &&
      !header.has(kEce | kCwr) && own_offset(header.ack) == sender_.acked() &&
      receiver_.out_of_order().empty() &&
      sender_.acked() + (int64_t{header.window} << terms_.client_scale) == sender_.window_end();
  if (!handle_ack(segment, range) || !follow_fin_ack(segment, range)) {
    return false;
  }
  if (const int64_t urgent = start + std::max(header.urgent - 1, 0);
      header.has(kUrg) && urgent >= receiver_.received()) {
    urgent_offset_ = std::max(urgent_offset_, urgent);
  }
  const bool kept = range.size() > 0 && handle_data(segment, range);
  if (is_open() && !says_nothing_else) {
    sender_.push();
  }
  if (is_open()) {
    receiver_.consider_ack();
  }
  return kept;
}

bool Socket::has_stale_stamp(const Header& header) const {
  return terms_.timestamps && header.timestamps && client_stamp_ != 0 &&
         static_cast<int32_t>(client_stamp_ - header.timestamps->value) > 1;
}

// A duplicate ACK that was merely overtaken may carry an old timestamp.
bool Socket::is_harmless_duplicate_ack(const Sighting& segment, Range range) const {
  const Header& header = segment.header;
  const Micros age = static_cast<int32_t>(client_stamp_ - header.timestamps->value) * Micros{1000};
  return header.has(kAck) && range.size() == 0 && range.start == receiver_.received() &&
         own_offset(header.ack) == sender_.acked() &&
         sender_.acked() + (int64_t{header.window} << terms_.client_scale) <=
             sender_.window_end() &&
         age <= clock_.to_micros(sender_.round_trip().timeout()) * 6 / 5;
}

bool Socket::is_in_window(Range range) const {
  const int64_t end = receiver_.received() + receiver_.window().remaining(receiver_.received());
  return range.end >= receiver_.window().advertised_at() && range.start <= end &&
         (range.end <= end + 1 || !receiver_.has_unread());
}

bool Socket::is_exact_reset(int64_t offset) const {
  const OutOfOrder& held = receiver_.out_of_order();
  return offset == receiver_.received() ||
         (receiver_.has_fin() && offset == receiver_.received() - 1) ||
         (terms_.sack && !held.empty() && offset == held.end());
}

// Answers to segments without data are rationed, so that two confused ends cannot loop.
bool Socket::may_answer(const Sighting& segment) {
  return (segment.end() != segment.header.seq && !segment.header.has(kSyn)) || may_rebuke();
}

bool Socket::may_rebuke() {
  if (last_rebuke_ != 0 && clock_.ticks() - last_rebuke_ < clock_.to_ticks(500ms)) {
    return false;
  }
  last_rebuke_ = clock_.ticks();
  return true;
}

void Socket::challenge() {
  if (may_rebuke()) {
    send_ack();
  }
}

// A duplicate under a new flow label means that the client timed out, so our ACKs may be lost.
void Socket::note_duplicate_label(const Header& header) {
  if (header.flow_label != client_label_ && !sender_.in_timeout_recovery()) {
    change_path();
  }
  client_label_ = header.flow_label;
}

void Socket::answer_unacceptable(const Sighting& segment, Range range) {
  if (!may_answer(segment)) {
    return;
  }
  if (range.size() > 0 && range.start < receiver_.received() && !segment.header.has(kSyn)) {
    if (terms_.sack) {
      note_duplicate_label(segment.header);
    }
    receiver_.note_duplicate(range);
  }
  send_ack();
}

bool Socket::validate(const Sighting& segment, Range range) {
  const Header& header = segment.header;
  if (header.has(kRst)) {
    if (is_exact_reset(range.start)) {
      end(Ending::kReset, State::kClosed);
    } else if (is_in_window(range)) {
      challenge();
    }
    return false;
  }
  if (header.has(kSyn)) {
    challenge();
    return false;
  }
  if (has_stale_stamp(header) && !is_harmless_duplicate_ack(segment, range)) {
    if (range.size() > 0 || range.start >= receiver_.received()) {
      answer_unacceptable(segment, range);
    }
    return false;
  }
  if (!is_in_window(range)) {
    answer_unacceptable(segment, range);
    return false;
  }
  return true;
}

bool Socket::handle_ack(const Sighting& segment, Range range) {
  const Header& header = segment.header;
  const int64_t acked = own_offset(header.ack);
  if (shows_inheritance(header)) {
    sender_.inherit(acked, std::exchange(predecessor_sent_, 0));
  }
  if (acked > sender_.sent() || acked < sender_.oldest_ack()) {
    if (acked < sender_.oldest_ack() || kernel_ == Kernel::kLinux6_18) {
      challenge();
    }
    return false;
  }
  const bool stamped = terms_.timestamps && header.timestamps;
  if (stamped && acked >= sender_.acked() && range.start <= receiver_.window().advertised_at() &&
      static_cast<int32_t>(header.timestamps->value - client_stamp_) >= 0) {
    client_stamp_ = header.timestamps->value;
  }
  std::array<Range, 4> sacks;
  std::ranges::transform(header.sack.view(), sacks.begin(), [&](const SeqRange& block) {
    return Range{own_offset(block.start), own_offset(block.end)};
  });
  last_heard_ = clock_.ticks();
  keepalive_probes_ = 0;
  const bool heeds_reduction = terms_.ecn || kernel_ != Kernel::kLinux6_18;
  if (heeds_reduction && header.has(kCwr) && acked >= sender_.acked()) {
    receiver_.note_reduction(range.size() > 0);
  }
  sender_.handle_ack({.offset = acked,
                      .window = int64_t{header.window} << terms_.client_scale,
                      .segment_offset = range.start,
                      .carries_data = range.size() > 0,
                      .congested = terms_.ecn && header.has(kEce),
                      .echo = stamped ? std::optional(header.timestamps->echo) : std::nullopt,
                      .sacks = std::span(sacks).first(terms_.sack ? header.sack.count : 0)});
  if (stamped && state_ == State::kEstablished) {
    receiver_.note_echo(header.timestamps->echo, segment.length);
  }
  return is_open();
}

// Moves on if our FIN has been acknowledged. False if nothing more is to be done with the segment.
bool Socket::follow_fin_ack(const Sighting& segment, Range range) {
  if (closed_by_server_ && !receiver_.has_fin() && segment.length > 0 &&
      range.start + segment.length > receiver_.received()) {
    send_reset_for(segment);
    end(Ending::kAborted, State::kClosed);
    return false;
  }
  if (!sender_.is_idle()) {
    return true;
  }
  if (state_ == State::kFinWait1) {
    const bool freed = closed_by_server_ && !segment.header.has(kFin);
    enter(freed ? State::kStubFinWait2 : State::kFinWait2);
  } else if (state_ == State::kClosing) {
    end(Ending::kClosed, State::kTimeWait);
  } else if (state_ == State::kLastAck) {
    end(Ending::kClosed, State::kClosed);
  }
  return is_open();
}

bool Socket::handle_data(const Sighting& segment, Range range) {
  const Header& header = segment.header;
  if (receiver_.has_fin()) {
    if (range.start < receiver_.received() && range.end <= receiver_.received()) {
      receiver_.handle_data(range, {.fin = header.has(kFin)});
    } else if (range.start < receiver_.received()) {
      send_reset_for(segment);
      end(Ending::kAborted, State::kClosed);
    }
    return false;
  }
  if (range.end <= receiver_.received()) {
    note_duplicate_label(header);
  }
  const auto ecn_bits = static_cast<uint8_t>(terms_.ecn ? header.traffic_class & kEcnBits : 0);
  const bool kept = receiver_.handle_data(range, {header.has(kFin), header.has(kPsh), ecn_bits});
  if (receiver_.is_merging()) {
    merging_ = segment;
  }
  client_label_ = kept ? header.flow_label : client_label_;
  if (receiver_.has_fin()) {
    handle_fin();
  }
  return kept;
}

void Socket::handle_fin() {
  if (state_ == State::kEstablished) {
    enter(State::kCloseWait);
    receiver_.expect_reply();
    return;
  }
  send_ack();
  if (state_ == State::kFinWait1) {
    enter(State::kClosing);
  } else {
    end(Ending::kClosed, State::kTimeWait);
  }
}

void Socket::handle_at_stub(const Sighting& segment, Range range) {
  const Header& header = segment.header;
  const int64_t next = receiver_.received() + stub_has_fin_;
  const bool stale = has_stale_stamp(header) && !header.has(kRst);
  const auto keep_stamp = [&] {
    client_stamp_ = header.timestamps ? header.timestamps->value : client_stamp_;
  };
  const auto rebuke = [&] {
    if (!header.has(kRst) && may_answer(segment)) {
      send_stub_ack();
    }
  };
  if (state_ == State::kTimeWait) {
    const bool reopens = opens(header) && !stale && (range.start > next || header.timestamps);
    if (reopens || (header.has(kRst) && range.start == next)) {
      enter(State::kClosed);
    } else if (!stale && range.start == next && range.size() == 0) {
      keep_stamp();
      enter(State::kTimeWait);
    } else {
      // RFC 9293 starts the wait again only at a repeated FIN, and Linux at any ACK.
      if ((stale || header.has(kAck)) && !header.has(kRst)) {
        enter(State::kTimeWait);
      }
      rebuke();
    }
    return;
  }
  const int64_t window_end = next + receiver_.window().remaining(next);
  if (stale || (range.start != next && (range.end <= next || range.start >= window_end))) {
    rebuke();
  } else if (header.has(kRst)) {
    end(Ending::kReset, State::kClosed);
  } else if (!header.has(kSyn) && (!header.has(kAck) || range.size() == 0)) {
    return;
  } else if (!header.has(kSyn) && header.has(kFin) && range.end == next + 1) {
    stub_has_fin_ = true;
    keep_stamp();
    end(Ending::kClosed, State::kTimeWait);
    send_stub_ack();
  } else {
    send_reset_for(segment);
    end(Ending::kAborted, State::kClosed);
  }
}

}  // namespace refract::tcp
