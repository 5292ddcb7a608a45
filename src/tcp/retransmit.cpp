// The Sender's one timer in its four uses, and how it sends bytes again.

#include "tcp/sender.hpp"

namespace refract::tcp {
namespace {

// How long Linux goes on retransmitting, for an open descriptor and for a closed one.
constexpr Duration kPatience = 924'600ms;
constexpr Duration kOrphanPatience = 102'200ms;
constexpr int kMaxWindowProbes = 15;

}  // namespace

void Sender::arm(Timer timer, Ticks delay) {
  timer_ = timer;
  deadline_ = timer == Timer::kNone ? kNever : clock_.timer(delay);
  armed_at_ = clock_.now();
  held_ = {};
}

void Sender::arm_after_pace(Timer timer, Ticks delay) {
  arm(timer, paced_ ? delay + pacing_wait() / clock_.to_micros(1) : delay);
}

void Sender::hold_timer(Instant from, Instant to) {
  const Duration tick = 1us * clock_.to_micros(1);
  const Duration span = (to - std::max(from, armed_at_)) / tick * tick;
  if (deadline_ != kNever && span > held_) {
    deadline_ += span - std::exchange(held_, span);
    held_until_ = clock_.micros() + (to - clock_.now()) / 1us;
  }
}

Micros Sender::until_timeout() const {
  const Micros left = std::max(board_[0].sent, held_until_);
  return left + clock_.to_micros(round_trip_.timeout()) - clock_.micros();
}

void Sender::arm_retransmit() {
  if (board_.empty()) {
    arm(Timer::kNone, 0);
  } else if (timer_ == Timer::kReordering || timer_ == Timer::kLossProbe) {
    arm_after_pace(Timer::kRetransmit, clock_.to_ticks(std::max<Micros>(until_timeout(), 1)));
  } else {
    arm_after_pace(Timer::kRetransmit, round_trip_.timeout());
  }
}

// RFC 8985 section 7.2. A lone segment may be waiting on the client's delayed ACK.
bool Sender::arm_loss_probe(bool after_progress) {
  if (board_.empty() || !board_.has_sack() ||
      (phase_ != Phase::kOpen && phase_ != Phase::kMarked)) {
    return false;
  }
  const Micros margin = board_.outstanding() == 1 ? kMinTimeout / 1us : 2000;
  const Micros wait = (round_trip_.smoothed8() >> 2) + margin;
  const Micros limit = after_progress ? clock_.to_micros(round_trip_.timeout()) : until_timeout();
  arm_after_pace(Timer::kLossProbe, clock_.to_ticks(limit > 0 ? std::min(wait, limit) : wait));
  return true;
}

Ticks Sender::window_probe_interval() const {
  return std::min(round_trip_.timeout() << std::min(backoff_, 10), clock_.to_ticks(kMaxTimeout));
}

void Sender::review_window_probe() {
  if (unsent_.empty()) {
    return;
  }
  if (unsent_.front().end <= window_end()) {
    backoff_ = 0;
    arm(Timer::kNone, 0);
  } else {
    arm(Timer::kWindowProbe, window_probe_interval());
  }
}

void Sender::resend_lost() {
  const int most_segments = burst_segments(segment_size());
  bool restart = false;
  for (size_t i = 0; i < board_.size(); ++i) {
    const int room = congestion_.window() - board_.in_flight();
    if ((paced_ && waits_for_pace()) || room <= 0 || board_.resent() >= board_.lost()) {
      break;
    }
    if (!board_[i].lost || board_[i].resent) {
      continue;
    }
    if ((paced_ && waits_for_queue(2 * queue_limit(board_[i].length()))) ||
        !resend_burst(i, std::min(room, most_segments))) {
      break;
    }
    note_resent(i);
    if (is_reducing()) {
      congestion_.note_sent_in_reduction(board_[i].segments);
    }
    restart |= i == 0 && timer_ != Timer::kReordering;
  }
  if (restart && !board_.empty()) {
    arm_after_pace(Timer::kRetransmit, round_trip_.timeout());
  }
}

// Small neighbours go out again as one segment.
void Sender::coalesce(size_t index, int64_t room) {
  while (index + 1 < board_.size()) {
    const Burst& next = board_[index + 1];
    if (next.segments > 1 || next.sacked || next.end > window_end() ||
        board_[index].length() + next.length() > room) {
      return;
    }
    board_.merge_with_next(index);
  }
}

bool Sender::resend_burst(size_t index, int segments) {
  if (mtu_search_) {
    mtu_search_->trial.reset();
  }
  const int32_t mss = segment_size();
  int64_t room = window_end() - board_[index].start;
  if (room <= 0) {
    // The first segment may go into a closed window, as a probe.
    if (index != 0) {
      return false;
    }
    room = mss;
  }
  const int64_t most = room < mss ? room : std::min<int64_t>(segments, room / mss) * mss;
  if (board_[index].length() > most) {
    board_.split(index, most, mss);
  } else {
    board_.update(index, [&](Burst& burst) { burst.cut_into_segments(mss); });
    if (board_[index].length() < std::min<int64_t>(room, mss)) {
      coalesce(index, std::min<int64_t>(room, mss));
    }
  }
  Burst copy = board_[index];
  transmit(copy);
  copy.ever_resent = true;
  board_.update(index, [&](Burst& burst) { burst = copy; });
  total_resent_ += copy.segments;
  return true;
}

// A loss probe is not counted here, since it repairs nothing known to be lost.
void Sender::note_resent(size_t index) {
  board_.update(index, [](Burst& burst) { burst.resent = true; });
  first_resend_stamp_ = first_resend_stamp_.value_or(clock_.stamp());
  unproven_resends_ = std::max(unproven_resends_, 0) + board_[index].segments;
}

void Sender::lower_mss(int32_t mss) {
  if (mtu_search_) {
    mtu_search_->limit(mss);
  }
  if (mss < mss_) {
    mss_ = mss;
    clock_lag_ = clock_.micros() - std::max(last_ack_, paced_ ? paced_->resumed : 0);
    resend_long_segments();
    clock_lag_ = 0;
  }
}

void Sender::resend_long_segments() {
  AckNews news;
  for (size_t i = 0; i < board_.size(); ++i) {
    if (std::min<int64_t>(board_[i].length(), board_[i].mss) > segment_size()) {
      board_.mark_lost(i, news);
    }
  }
  board_.count_duplicates(0);
  if (board_.lost() == 0) {
    return;
  }
  if (phase_ != Phase::kLoss) {
    congestion_.restart_without_loss();
    recovery_point_ = sent_;
    undo_from_.reset();
    phase_ = Phase::kLoss;
  }
  resend_lost();
}

void Sender::handle_timer() {
  if (resume_at_ < deadline_) {
    resume();
  } else {
    handle_deadline();
  }
}

void Sender::handle_deadline() {
  deadline_ = kNever;
  switch (timer_) {
    case Timer::kRetransmit:
      timer_ = Timer::kNone;
      handle_retransmit_timer();
      break;
    case Timer::kLossProbe:
      handle_loss_probe_timer();
      break;
    case Timer::kReordering:
      handle_reordering_timer();
      break;
    case Timer::kWindowProbe:
      timer_ = Timer::kNone;
      handle_window_probe_timer();
      break;
    case Timer::kNone:
      break;
  }
}

void Sender::resend_by(Instant at) {
  if (timer_ == Timer::kRetransmit && (backoff_ > 0 || timeouts_ > 0)) {
    deadline_ = std::min(deadline_, at);
    round_trip_.undo_backoff(std::exchange(backoff_, 0));
  }
}

bool Sender::is_out_of_patience() const {
  if (window_ == 0 && !orphan_) {
    return clock_.micros() - last_ack_ > kMaxTimeout / 1us;
  }
  return timeouts_ > 0 && first_resend_stamp_ &&
         clock_.since(*first_resend_stamp_) >= (orphan_ ? kOrphanPatience : kPatience) / 1us;
}

void Sender::handle_retransmit_timer() {
  if (board_.empty()) {
    return;
  }
  if (is_out_of_patience()) {
    out_.give_up();
    return;
  }
  if (window_ > 0 || orphan_) {
    out_.change_path();
    if (mtu_search_ && timeouts_ > 0 && first_resend_stamp_ &&
        clock_.since(*first_resend_stamp_) >= MtuSearch::kPatience / 1us) {
      mss_ = mtu_search_->fall_back();
    }
  }
  enter_loss();
  ++timeouts_;
  if (resend_burst(0, 1)) {
    note_resent(0);
    ++backoff_;
    round_trip_.back_off();
    arm(Timer::kRetransmit, round_trip_.timeout());
  }
}

// RFC 8985 section 7.3: new data if there is any, else the last segment again.
void Sender::handle_loss_probe_timer() {
  const int32_t mss = segment_size();
  if (probe_end_ || board_.empty()) {
    arm_retransmit();
    return;
  }
  if (!unsent_.empty() && first_segment_fits(mss)) {
    send_queued(Push::kLossProbe);
    probe_was_resend_ = false;
  } else {
    const Burst& last = board_[board_.size() - 1];
    const int64_t before_last = int64_t{last.segments - 1} * mss;
    if (before_last > 0 && before_last < last.length()) {
      board_.split(board_.size() - 1, before_last, mss);
    }
    probe_was_resend_ = resend_burst(board_.size() - 1, 1);
    if (!probe_was_resend_) {
      arm_retransmit();
      return;
    }
  }
  probe_end_ = sent_;
  timer_ = Timer::kNone;
  arm_retransmit();
}

void Sender::handle_reordering_timer() {
  AckNews news;
  board_.detect_losses(reordering_window(), news);
  if (news.lost > 0) {
    if (phase_ != Phase::kRecovery) {
      enter_recovery(false);
      congestion_.reduce(1, board_.in_flight(), false);
    }
    resend_lost();
  }
  if (timer_ != Timer::kRetransmit) {
    arm_retransmit();
  }
}

void Sender::handle_window_probe_timer() {
  if (!board_.empty() || unsent_.empty()) {
    return;
  }
  if (window_probes_ >= kMaxWindowProbes ||
      (orphan_ && window_probe_interval() >= clock_.to_ticks(kMaxTimeout))) {
    out_.give_up();
    return;
  }
  if (sent_ < window_end()) {
    const int32_t mss = segment_size();
    send_first(std::min<int64_t>(window_end() - sent_, mss), mss, true);
    window_probes_ = backoff_ = 0;
    return;
  }
  out_.send_probe();
  ++window_probes_;
  ++backoff_;
  arm(Timer::kWindowProbe, window_probe_interval());
}

}  // namespace refract::tcp
