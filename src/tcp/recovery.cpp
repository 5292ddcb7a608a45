// How the Sender reads an ACK: samples, loss detection, recovery and its undoing.

#include "tcp/sender.hpp"

namespace refract::tcp {
namespace {

constexpr int kUsualReordering = 3;
// How many recoveries a widened reordering window lasts (RFC 8985 section 6.2).
constexpr int kReorderingPersistence = 16;

}  // namespace

void Sender::handle_ack(const Ack& ack) {
  AckNews news{.advanced = ack.offset > acked_,
               .not_duplicate = ack.carries_data,
               .congested = ack.congested,
               .echo = ack.echo};
  news.recovery_point = recovery_point_;
  const int64_t prior_acked = acked_;
  if (ack.offset < acked_) {
    if (!ack.sacks.empty()) {
      read_sacks(ack, prior_acked, news);
      resend(handle_alert(prior_acked, news));
    }
    return;
  }
  const int64_t prior_frontier = board_.sacked() > 0 ? board_.highest_sacked() : acked_;
  const int in_flight_before = board_.in_flight();
  timeouts_ = news.advanced ? 0 : timeouts_;
  window_probes_ = 0;
  last_ack_ = clock_.micros();
  update_window(ack, news);
  read_sacks(ack, prior_acked, news);
  if (board_.empty()) {
    if (news.dsack) {
      handle_alert(prior_acked, news);
    }
    if (paced_) {
      paced_->bbr.meter().count(news.delivered);
    }
    review_window_probe();
    settle_loss_probe(ack.offset, news);
    return;
  }
  news.overtaken = INT64_MAX;
  const int64_t frontier = board_.sacked() > 0 ? board_.highest_sacked() : acked_;
  board_.acknowledge(acked_, news);
  if (!board_.has_sack()) {
    spend_duplicates(news);
  } else if (news.overtaken < prior_frontier) {
    note_reordering(board_.sacked() > 0 ? frontier : acked_, news.overtaken);
  }
  if (const auto trial = mtu_trial(); trial && trial->end <= acked_) {
    accept_mtu_trial();
  }
  take_samples(news);
  adapt_reordering_window();
  settle_loss_probe(ack.offset, news);
  news.not_duplicate |= news.acked > 0;
  const bool dubious =
      !news.not_duplicate || news.sacked || news.dsack || news.congested || phase_ != Phase::kOpen;
  const Resend what = dubious ? handle_alert(prior_acked, news) : Resend::kNothing;
  if (news.restart_timer && !arm_loss_probe(true)) {
    arm_retransmit();
  }
  if (paced_) {
    handle_paced_ack(news, acked_ - prior_acked, in_flight_before);
  } else {
    adjust_window(news);
  }
  resend(what);
}

// RFC 9293 section 3.10.7.4: an older segment must not move the window.
void Sender::update_window(const Ack& ack, AckNews& news) {
  if (news.advanced || ack.segment_offset > window_from_ ||
      (ack.segment_offset == window_from_ &&
       (ack.window > window_ || (ack.window == 0 && kernel_ != Kernel::kLinux6_1)))) {
    news.not_duplicate = true;
    window_from_ = ack.segment_offset;
    if (ack.window != window_ && !unsent_.empty()) {
      restart_if_idle();
    }
    window_ = ack.window;
    max_window_ = std::max(max_window_, window_);
  }
  acked_ = ack.offset;
}

// RFC 2883: a first block below the acknowledgement, or inside the second, reports a duplicate.
bool Sender::read_dsack(const Ack& ack, int64_t prior_acked, AckNews& news) {
  const Range block = ack.sacks[0];
  if ((block.start >= ack.offset && (ack.sacks.size() < 2 || !ack.sacks[1].contains(block))) ||
      block.size() <= 0 || block.size() > max_window_) {
    return false;
  }
  const int segments = static_cast<int>((block.size() + mss_ - 1) / mss_);
  news.dsack_of_probe = segments == 1 && probe_end_ == block.end;
  total_dsacked_ += segments;
  // More duplicates than we made: the network copied them.
  if (total_dsacked_ > total_resent_) {
    return false;
  }
  dsack_seen_ |= reordering_seen_ && !news.dsack_of_probe;
  news.dsack = true;
  news.delivered += segments;
  if (undo_from_ && unproven_resends_ > 0 && block.end <= prior_acked && block.end > *undo_from_) {
    unproven_resends_ = std::max(unproven_resends_ - segments, 0);
  }
  return true;
}

void Sender::read_sacks(const Ack& ack, int64_t prior_acked, AckNews& news) {
  if (ack.sacks.empty()) {
    return;
  }
  const bool first_is_duplicate = read_dsack(ack, prior_acked, news);
  std::array<size_t, 4> order{0, 1, 2, 3};
  const auto ascending = std::span(order).first(ack.sacks.size());
  std::ranges::sort(ascending, {}, [&](size_t i) { return std::pair(ack.sacks[i].start, i); });
  for (const size_t i : ascending) {
    const Range block = ack.sacks[i];
    const bool duplicate = first_is_duplicate && i == 0;
    const bool valid = block.start > acked_ || (duplicate && block.end <= acked_);
    if (valid && block.size() > 0 && block.end <= sent_) {
      const int needless = board_.apply_sack(block, duplicate, news);
      if (undo_from_ && unproven_resends_ > 0 && block.end > *undo_from_) {
        unproven_resends_ = std::max(unproven_resends_ - needless, 0);
      }
    }
  }
  if (board_.sacked() > 0 && (phase_ != Phase::kLoss || undo_from_)) {
    note_reordering(board_.highest_sacked(), news.overtaken);
  }
}

void Sender::note_reordering(int64_t frontier, int64_t overtaken) {
  if (overtaken < frontier) {
    const int64_t segments = (frontier - overtaken + mss_ - 1) / mss_;
    reordering_ = static_cast<int>(std::clamp<int64_t>(segments, reordering_, kMaxReordering));
    reordering_seen_ = true;
  }
}

// An ACK is timed if it covers nothing resent (Karn), else by its SACKs, else by its echo.
void Sender::take_samples(AckNews& news) {
  const auto age = [&](Micros sent) { return sent == 0 ? -1 : clock_.micros() - sent; };
  const bool clean = !news.acked_resent && news.first_acked != 0;
  Micros oldest = age(clean ? news.first_acked : news.first_sacked);
  Micros newest = age(news.last_sacked != 0 || !clean ? news.last_sacked : news.last_acked);
  const Micros for_congestion = newest;
  if (oldest < 0 && news.acked > 0 && news.echo.value_or(0) != 0) {
    const Micros echoed = clock_.since(*news.echo);
    oldest = newest = echoed >= 0 && echoed < INT32_MAX ? std::max<Micros>(echoed, 1000) : -1;
  }
  if (oldest >= 0) {
    round_trip_.sample(oldest, newest, acked_, sent_);
    backoff_ = 0;
    news.round_trip = newest;
    congestion_.sample({.now = clock_.micros(),
                        .round_trip = for_congestion >= 0 ? for_congestion : newest,
                        .pacing_rate = pacing_rate_,
                        .acked = acked_,
                        .sent = sent_});
  }
  news.restart_timer = news.acked > 0 || (news.first_sacked != 0 && !board_.empty() &&
                                          news.first_sacked < board_[0].sent);
}

// RFC 8985 section 6.2: each round trip with a duplicate SACK widens the window by a step.
void Sender::adapt_reordering_window() {
  if (std::exchange(dsack_seen_, false) && acked_ > reordering_round_end_) {
    reordering_steps_ = std::min(reordering_steps_ + 1, UINT8_MAX);
    reordering_round_end_ = sent_;
    reordering_persists_ = kReorderingPersistence;
  } else if (reordering_persists_ == 0) {
    reordering_steps_ = 1;
  }
}

Micros Sender::reordering_window() const {
  if (!reordering_seen_ && (phase_ >= Phase::kRecovery || board_.sacked() >= reordering_)) {
    return 0;
  }
  return std::min(round_trip_.least() / 4 * reordering_steps_, round_trip_.smoothed());
}

// RFC 8985 section 7.4: a probe that drew no sign of a duplicate repaired a real loss.
void Sender::settle_loss_probe(int64_t offset, const AckNews& news) {
  if (!probe_end_ || offset < *probe_end_) {
    return;
  }
  const bool bare_duplicate = !news.advanced && !news.not_duplicate && !news.sacked;
  if (!probe_was_resend_ || news.dsack_of_probe) {
    probe_end_.reset();
  } else if (offset > *probe_end_ || bare_duplicate) {
    if (offset > *probe_end_) {
      congestion_.begin_reduction();
      congestion_.end_reduction();
      settle_phase();
    }
    probe_end_.reset();
  }
}

Sender::Resend Sender::handle_alert(int64_t prior_acked, AckNews& news) {
  if (news.congested) {
    congestion_.forbid_undo();
  }
  // The client may have dropped what it SACKed. It gets half a round trip to say otherwise.
  if (news.advanced && !board_.empty() && board_[0].sacked) {
    arm(Timer::kRetransmit, clock_.to_ticks(std::max<Micros>(round_trip_.smoothed() / 2, 10'000)));
    news.restart_timer = false;
    return Resend::kNothing;
  }
  if (phase_ == Phase::kOpen) {
    first_resend_stamp_.reset();
  } else if (phase_ == Phase::kMarked && acked_ > recovery_point_) {
    congestion_.end_reduction();
    phase_ = Phase::kOpen;
  } else if (phase_ == Phase::kRecovery && acked_ >= recovery_point_) {
    board_.forget_duplicates();
    if (!finish_episode(news)) {
      return Resend::kNothing;
    }
    if (undo_from_) {
      congestion_.end_reduction();
    }
  }
  if (phase_ == Phase::kRecovery) {
    return continue_fast_recovery(prior_acked, news);
  }
  Resend what = Resend::kNothing;
  if (phase_ == Phase::kLoss) {
    what = continue_timeout_recovery(news);
    detect_losses(news);
    if (phase_ == Phase::kLoss && !news.lost_resend) {
      return what;
    }
  }
  return look_for_loss(news) == Resend::kLost ? Resend::kLost : what;
}

Sender::Resend Sender::look_for_loss(AckNews& news) {
  if (news.advanced) {
    board_.forget_duplicates();
  }
  note_duplicate(news);
  if (phase_ <= Phase::kDisorder) {
    undo_by_dsack();
  }
  detect_losses(news);
  if (board_.lost() == 0) {
    open_or_yield(news);
    return Resend::kNothing;
  }
  if (const auto trial = mtu_trial(); trial && trial->start == acked_ && phase_ < Phase::kMarked) {
    reject_mtu_trial();
    return Resend::kNothing;
  }
  enter_recovery(news.congested);
  return Resend::kLost;
}

Sender::Resend Sender::continue_fast_recovery(int64_t prior_acked, AckNews& news) {
  note_duplicate(news);
  // RFC 3522: the hole was filled by the original, which was only late.
  if (news.advanced && undo_from_ && echo_predates_resend(news)) {
    note_reordering(board_.sacked() > 0 ? board_.highest_sacked() : acked_, prior_acked);
    if (board_.resent() > 0) {
      return Resend::kNothing;
    }
    undo(true);
    settle_phase();
  }
  if (undo_by_dsack()) {
    open_or_yield(news);
  }
  detect_losses(news);
  if (phase_ != Phase::kRecovery) {
    if (board_.lost() == 0) {
      return Resend::kNothing;
    }
    enter_recovery(news.congested);
  }
  return Resend::kLost;
}

// RFC 5682: after a timeout, new data is tried first, in case nothing was lost.
Sender::Resend Sender::continue_timeout_recovery(AckNews& news) {
  const bool by_echo = news.advanced && may_undo(news);
  if (by_echo || (testing_timeout_ && news.original_arrived)) {
    undo(true);
    timeouts_ = 0;
    if (!holds_episode() && (board_.has_sack() || !by_echo)) {
      phase_ = Phase::kOpen;
    }
    return Resend::kNothing;
  }
  const bool recovered = acked_ >= recovery_point_;
  if (testing_timeout_ && sent_ > recovery_point_) {
    testing_timeout_ = !news.sacked && (news.not_duplicate || news.dsack);
  } else if (testing_timeout_ && news.advanced && !recovered) {
    recovery_point_ = sent_;
    if (!unsent_.empty() && window_end() > sent_) {
      return Resend::kNew;
    }
    testing_timeout_ = false;
  }
  if (recovered) {
    finish_episode(news);
    return Resend::kNothing;
  }
  if (news.advanced) {
    board_.forget_duplicates();
  } else if (sent_ > recovery_point_) {
    note_duplicate(news);
  }
  return Resend::kLost;
}

void Sender::detect_losses(AckNews& news) {
  constexpr Micros kSlack = 2000;
  if (!board_.has_sack()) {
    blame_first_segment(news);
    return;
  }
  if (board_.empty() || !board_.take_progress()) {
    return;
  }
  if (const Micros wait = board_.detect_losses(reordering_window(), news); wait > 0) {
    arm(Timer::kReordering, clock_.to_ticks(wait + kSlack));
    news.restart_timer = false;
  }
}

void Sender::adjust_window(const AckNews& news) {
  if (is_reducing()) {
    congestion_.reduce(news.delivered, board_.in_flight(), news.advanced && news.lost == 0);
  } else if (news.acked > 0 || (news.sacked && reordering_ > kUsualReordering)) {
    congestion_.grow(news.delivered);
  }
  update_pacing_rate();
}

void Sender::resend(Resend what) {
  if (what == Resend::kNew) {
    send_queued(Push::kAll);
    if (sent_ > recovery_point_) {
      return;
    }
    testing_timeout_ = false;
  }
  if (what != Resend::kNothing) {
    resend_lost();
  }
}

void Sender::begin_episode() {
  undo_from_ = acked_;
  unproven_resends_ = board_.resent() + (probe_end_ && probe_was_resend_ ? 1 : 0);
  unproven_resends_ = unproven_resends_ == 0 ? -1 : unproven_resends_;
}

void Sender::enter_recovery(bool congested) {
  if (!board_.any_resent()) {
    first_resend_stamp_.reset();
  }
  begin_episode();
  // RFC 3168 section 6.1.2: one reduction a window, whether for marks or for losses.
  if (!is_reducing()) {
    congestion_.begin_reduction();
    recovery_point_ = sent_;
    probe_end_.reset();
  }
  if (congested || is_reducing()) {
    congestion_.forbid_undo();
  }
  phase_ = Phase::kRecovery;
}

void Sender::open_or_yield(const AckNews& news) {
  if (phase_ != Phase::kMarked && !(news.congested && phase_ < Phase::kMarked)) {
    settle_phase();
  } else if (std::exchange(phase_, Phase::kMarked) != Phase::kMarked) {
    undo_from_.reset();
    congestion_.begin_reduction();
    recovery_point_ = sent_;
    probe_end_.reset();
  }
}

void Sender::enter_loss() {
  board_.mark_timed_out();
  if (phase_ <= Phase::kDisorder || acked_ >= recovery_point_ ||
      (phase_ == Phase::kLoss && timeouts_ == 0)) {
    begin_episode();
    congestion_.begin_reduction();
  }
  congestion_.collapse(board_.in_flight());
  if (phase_ <= Phase::kDisorder && board_.sacked() >= kUsualReordering) {
    reordering_ = kUsualReordering;
  }
  testing_timeout_ = (phase_ < Phase::kRecovery || timeouts_ > 0) && !mtu_trial();
  phase_ = Phase::kLoss;
  recovery_point_ = sent_;
  probe_end_.reset();
}

void Sender::settle_phase() {
  if (!board_.any_resent()) {
    first_resend_stamp_.reset();
  }
  const bool troubled =
      board_.sacked() > 0 || board_.duplicates() > 0 || board_.lost() > 0 || board_.any_resent();
  if (const Phase phase = troubled ? Phase::kDisorder : Phase::kOpen; phase != phase_) {
    phase_ = phase;
    recovery_point_ = sent_;
  }
}

bool Sender::echo_predates_resend(const AckNews& news) const {
  if (!first_resend_stamp_) {
    return board_.has_sack() || acked_ < recovery_point_;
  }
  return news.echo.value_or(0) != 0 && static_cast<int32_t>(*news.echo - *first_resend_stamp_) < 0;
}

bool Sender::may_undo(const AckNews& news) const {
  return undo_from_ && (unproven_resends_ == 0 || echo_predates_resend(news));
}

void Sender::undo(bool forget_losses) {
  board_.reconsider(forget_losses);
  if (std::exchange(undo_from_, std::nullopt)) {
    congestion_.undo();
  }
}

// RFC 3708: every resent segment came back as a duplicate.
bool Sender::undo_by_dsack() {
  if (!undo_from_ || unproven_resends_ != 0) {
    return false;
  }
  reordering_persists_ = std::min(reordering_persists_ + 1, kReorderingPersistence);
  undo(false);
  return true;
}

// False if it has to go on for now.
bool Sender::finish_episode(const AckNews& news) {
  if (may_undo(news)) {
    undo(false);
  } else if (reordering_persists_ > 0) {
    --reordering_persists_;
  }
  if (holds_episode()) {
    return false;
  }
  phase_ = Phase::kOpen;
  return true;
}

}  // namespace refract::tcp
