// What the Sender does only under BBR: it tells that of each burst and ACK, and keeps to its pace.

#include "tcp/sender.hpp"

namespace refract::tcp {
namespace {

// From a fine timer's deadline to the socket's turn.
constexpr Duration kTimerLag = 15us;

}  // namespace

void Sender::start_pacing(Micros round_trip) {
  paced_->bbr.establish(congestion_.window(), std::max<Micros>(round_trip, 1), half_window(mss_));
  pacing_rate_ = paced_->bbr.pace();
}

// The predecessor has used up the segments that go unpaced.
void Sender::inherit_pace() {
  paced_->segments = std::max(paced_->segments, Paced::kFreeSegments);
  paced_->bbr.inherit(board_.in_flight());
  pacing_rate_ = paced_->bbr.pace();
}

void Sender::note_paced_write() {
  if (written_ - sent_ < half_window(mss_) && board_.in_flight() < congestion_.window() &&
      board_.lost() <= board_.resent() && !(paced_->queue && paced_->queue->memory() > 0)) {
    paced_->bbr.meter().note_starved(board_.in_flight());
  }
}

// The decoy has sent it, so its time had come. Only a short segment shows where a write ended.
void Sender::adopt_paced(Burst& burst, Micros due) {
  if (std::exchange(paced_->adopted_short, burst.length() % mss_ != 0)) {
    note_paced_write();
  }
  departure_ = clock_.micros();
  note_paced(burst, std::min(due, departure_));
}

// `due` is when the burst could have left. Lateness makes up for half of the next wait at most.
void Sender::note_paced(Burst& burst, Micros due) {
  Bbr& bbr = paced_->bbr;
  if (burst.length() > 0) {
    paced_->segments += burst.segments;
    if (board_.in_flight() == 0) {
      bbr.handle_restart(congestion_.window_for_bbr());
      pacing_rate_ = bbr.pace();
    }
  }
  bbr.meter().note_sent(burst, board_.empty());
  if (paced_->queue) {
    paced_->queue->add(burst.sent, burst.length() + burst_overhead());
  }
  if (paced_->segments >= Paced::kFreeSegments) {
    const Micros span = (burst.length() * 1'000'000 + pacing_rate_ / 2) / pacing_rate_;
    departure_ += span - std::min(span / 2, burst.sent - due);
  }
}

void Sender::handle_paced_ack(const AckNews& news, int64_t acked_bytes, int in_flight_before) {
  Bbr& bbr = paced_->bbr;
  bbr.handle_ack({.delivered = news.delivered,
                  .lost = news.lost,
                  .total_lost = board_.total_lost(),
                  .sending = news.sending,
                  .round_trip = news.round_trip,
                  .least_round_trip = round_trip_.least(),
                  .lone_segment = news.acked == 1 && acked_bytes < half_window(mss_) &&
                                  !news.acked_resent && !news.sacked && !news.congested,
                  .in_flight_before = in_flight_before,
                  .in_flight = board_.in_flight(),
                  .trouble = phase_ == Phase::kLoss       ? Bbr::Trouble::kTimeout
                             : phase_ == Phase::kRecovery ? Bbr::Trouble::kRecovery
                                                          : Bbr::Trouble::kNone,
                  .pacing_wait = pacing_wait(),
                  .mss = half_window(mss_)},
                 congestion_.window_for_bbr());
  bbr.meter().forget(acked_);
  pacing_rate_ = bbr.pace();
}

Micros Sender::burst_time() const {
  return paced_ ? Micros{1'000'000} * burst_segments(mss_) * mss_ / pacing_rate_ : 0;
}

bool Sender::waits_for_pace() {
  if (paced_->queue || departure_ <= own_time()) {
    return false;
  }
  resume_at_ = std::min(resume_at_, clock_.now() + 1us * pacing_wait() + kTimerLag);
  return true;
}

bool Sender::waits_for_queue(int64_t most_memory) {
  std::optional<FairQueue>& queue = paced_->queue;
  if (!queue || queue->memory() < most_memory || board_.empty()) {
    return false;
  }
  resume_at_ = clock_.now() + 1us * (queue->next_departure() - clock_.micros()) + kTimerLag;
  return true;
}

// Two bursts like this one, or a millisecond's worth.
int64_t Sender::queue_limit(int64_t length) const {
  return std::max(2 * (length + burst_overhead()), pacing_rate_ >> 10);
}

// Linux cuts a burst to size before it finds the queue full, and the cut stays.
bool Sender::first_waits_for_queue(int64_t most) {
  if (!waits_for_queue(queue_limit(std::min(most, unsent_.front().length())))) {
    return false;
  }
  if (unsent_.front().length() > most) {
    unsent_.insert(0, unsent_.front().take_front(most));
  }
  return true;
}

void Sender::resume() {
  resume_at_ = kNever;
  paced_->resumed = clock_.micros();
  if (board_.lost() > board_.resent() && board_.in_flight() < congestion_.window()) {
    resend_lost();
  }
  send_queued(Push::kAll);
}

}  // namespace refract::tcp
