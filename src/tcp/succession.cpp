// How a Socket and its Sender take up what a dead relay has left.

#include "tcp/socket.hpp"

namespace refract::tcp {

void Socket::adopt(const LastHeaders& last) {
  ip_id_ = last.ip_id + 1;
  last_stamp_ = last.timestamps.value;
  predecessor_sent_ = clock_.micros();
  receiver_.resume();
  for (const SeqRange& block : last.sacked) {
    receiver_.adopt_sacked({client_offset(block.start), client_offset(block.end)});
  }
  sender_.start_at(
      std::max<int64_t>(static_cast<uint32_t>(last.next_seq - decoy_base_), last.fin_sent),
      last.fin_sent);
  state_ = last.fin_sent ? State::kFinWait1 : State::kEstablished;
  closed_by_server_ = last.fin_sent;
}

// Repeats that ended long ago were answered, or the dead relay would have gone on with them.
void Socket::adopt(const Repeats& repeats, Instant informed_at) {
  constexpr Duration kLongestSuccession = 5s;
  if (repeats.last.size() == 0) {
    probed_at_ = clock_.ticks_at(repeats.last_at);
    probe_pause_ = clock_.to_ticks(repeats.pause);
    inherited_probes_ = static_cast<int>(repeats.count);
    return;
  }
  const Range last{own_offset(repeats.last.start), own_offset(repeats.last.end)};
  if (shows_inheritance({.ack = repeats.last.start}) && last.end <= sender_.sent() &&
      repeats.pause >= kMinTimeout &&
      informed_at < repeats.last_at + 3 * repeats.pause + kLongestSuccession) {
    sender_.inherit_back_off(last, repeats, informed_at);
  }
}

void Socket::inherit_silence(Instant since, Instant informed_at) {
  sender_.inherit_window_probes(inherited_probes_, probed_at_, probe_pause_, informed_at);
  if (keepalive_ == 0) {
    return;
  }
  last_heard_ = clock_.ticks_at(since);
  // No timer is early, and nine are not late by a whole interval.
  const Ticks unanswered = (probed_at_ - last_heard_ + keepalive_ / 8) / keepalive_;
  keepalive_probes_ = static_cast<int>(std::clamp<Ticks>(unanswered, 0, inherited_probes_));
  const Ticks set_at = probed_at_ + keepalive_ > last_heard_ ? probed_at_ : last_heard_;
  keepalive_deadline_ = std::max(clock_.timer(keepalive_, set_at), informed_at);
}

bool Socket::shows_inheritance(const Header& header) const {
  // More than any sender's buffer cannot have been in flight.
  constexpr int64_t kMostInherited = 4 << 20;
  const int64_t acked = own_offset(header.ack);
  return predecessor_sent_ != 0 &&
         acked >= std::max<int64_t>(sender_.acked() - kMostInherited, 0) && acked <= sender_.sent();
}

void Socket::foresee_window(const Header& header) {
  if (!shows_inheritance(header) || !header.has(kAck) || header.has(kSyn | kRst)) {
    return;
  }
  if (const int64_t start = client_offset(header.seq); is_in_window({start, start})) {
    sender_.end_window_at(own_offset(header.ack) + (int64_t{header.window} << terms_.client_scale));
  }
}

void Socket::inquire(int64_t lost_from) {
  if (!is_open() || knows_client()) {
    return;
  }
  if (lost_from < sender_.acked()) {
    sender_.inherit(lost_from, predecessor_sent_);
  } else if (sender_.next_timer() == kNever) {
    sender_.inherit(std::max<int64_t>(sender_.acked() - sender_.mss(), 0), predecessor_sent_);
  }
}

void Socket::adopt_fin() {
  if (has_client_fin() || ending_) {
    return;
  }
  receiver_.adopt_fin();
  if (!receiver_.has_fin()) {
    return;
  }
  if (state_ == State::kEstablished) {
    enter(State::kCloseWait);
  } else if (state_ == State::kFinWait1) {
    enter(State::kClosing);
  } else {
    end(Ending::kClosed, State::kTimeWait);
  }
}

void Sender::start_at(int64_t offset, bool fin_sent) {
  acked_ = sent_ = written_ = pushed_ = recovery_point_ = offset;
  // The window is a guess, so any segment is newer.
  window_from_ = INT64_MIN;
  if (fin_sent) {
    orphan();
    acked_ = sent_ = offset - 1;
    note_sent({{offset - 1, offset}, clock_.micros(), mss_, 1, false, true});
  }
  if (paced_) {
    inherit_pace();
  }
}

void Sender::inherit(int64_t acked, Micros sent) {
  if (timeouts_ > 0 && acked >= acked_) {
    return;
  }
  // Any timeouts so far were for the wrong bytes, by a successor that had not heard the client.
  if (std::exchange(backoff_, 0) > 0) {
    round_trip_.set_timeout(clock_.to_ticks(1us * round_trip_.smoothed() + kMinTimeout));
  }
  const int64_t size = int64_t{burst_segments(mss_)} * mss_;
  for (size_t index = 0; acked + int64_t(index) * size < acked_; ++index) {
    const int64_t start = acked + int64_t(index) * size;
    // When each was sent is a guess, so like resent bursts they give no round-trip sample.
    Burst burst{{start, std::min(start + size, acked_)}, sent};
    burst.ever_resent = true;
    burst.sent_stamp =
        clock_.stamp() - (clock_.micros() - sent) / 1000 - round_trip_.smoothed() / 1000;
    burst.cut_into_segments(mss_);
    board_.insert(index, burst);
  }
  acked_ = std::min(acked_, acked);
  congestion_.inherit(board_.in_flight());
  if (paced_) {
    inherit_pace();
  }
  grow_buffer();
  arm_retransmit();
}

// Probes into a closed window were no keep-alives. The writes that wait for it may be yet to come.
void Sender::inherit_window_probes(int count, Ticks last_at, Ticks pause, Instant informed_at) {
  if (count == 0 || window_ > 0 || !board_.empty()) {
    return;
  }
  backoff_ = count;
  // The first probe is timed from a write, which no tap sees.
  const Ticks next = count == 1
                         ? window_probe_interval()
                         : std::min(2 * KernelClock::delay_of(pause), clock_.to_ticks(kMaxTimeout));
  round_trip_.set_timeout(next);
  round_trip_.undo_backoff(count);
  arm(Timer::kWindowProbe, next);
  deadline_ = std::max(clock_.timer(next, last_at), informed_at);
}

void Sender::inherit_back_off(Range last, const Repeats& repeats, Instant informed_at) {
  // The first repeat of the last segment is a loss probe.
  const unsigned timeouts = repeats.count - (board_.has_sack() && last.end == sent_ ? 1 : 0);
  if (timeouts == 0) {
    return;
  }
  const Ticks first_at = clock_.ticks_at(repeats.first_at);
  const Ticks last_at = clock_.ticks_at(repeats.last_at);
  inherit(last.start, clock_.to_micros(first_at - round_trip_.timeout()));
  end_window_at(std::max(window_end(), sent_));
  enter_loss();
  if (board_[0].length() > last.size()) {
    board_.split(0, last.size(), mss_);
  } else if (board_[0].end + 1 == last.end) {
    // It has the FIN too.
    board_.merge_with_next(0);
  }
  board_.update(0, [&](Burst& burst) {
    burst.push = repeats.pushes;
    burst.ever_resent = true;
    burst.sent = std::min(clock_.to_micros(last_at), clock_.micros());
    burst.sent_stamp = clock_.stamp_at(repeats.last_at);
  });
  first_resend_stamp_ = clock_.stamp_at(repeats.first_at);
  note_resent(0);
  total_resent_ = repeats.count;
  timeouts_ = timeouts;
  backoff_ = static_cast<int>(timeouts);
  round_trip_.set_timeout(KernelClock::delay_of(clock_.to_ticks(repeats.pause)));
  round_trip_.back_off();
  deadline_ = std::max(clock_.timer(round_trip_.timeout(), last_at), informed_at);
}

}  // namespace refract::tcp
