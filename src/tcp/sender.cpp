#include "tcp/sender.hpp"

#include <bit>

namespace refract::tcp {
namespace {

constexpr int64_t kMaxBuffer = 4 << 20;

}  // namespace

Sender::Sender(const KernelClock& clock, const Habits& habits, Transmitter& out, int32_t mss,
               bool sack)
    : clock_(clock),
      out_(out),
      round_trip_(clock),
      paced_(habits.control == Control::kCubic ? nullptr
                                               : std::make_unique<Paced>(clock, habits.control)),
      congestion_(clock, habits, paced_ ? &paced_->bbr : nullptr),
      board_(clock, round_trip_, sack),
      last_data_(clock.ticks()),
      last_ack_(clock.micros()),
      mss_(mss),
      header_room_(habits.header_room),
      slow_start_after_idle_(habits.slow_start_after_idle && !paced_),
      kernel_(habits.kernel) {}

void Sender::establish(Micros round_trip, int64_t window, bool after_loss) {
  if (after_loss) {
    congestion_.start_with_one();
  }
  round_trip_.sample(round_trip, round_trip, acked_, sent_);
  max_window_ = window_ = window;
  if (paced_) {
    start_pacing(round_trip);
  } else {
    update_pacing_rate();
  }
  grow_buffer();
}

void Sender::adopt(Range range, bool push) {
  const Micros due = departure_;
  note_transmission();
  // A copy that no ACK called for came from the decoy's timer, so ours has the same effects.
  const size_t first = board_.find(range.start);
  if (first < board_.size() && clock_.micros() - board_[first].sent > round_trip_.least() / 2) {
    handle_deadline();
  }
  for (size_t i = board_.find(range.start); i < board_.size() && board_[i].start < range.end; ++i) {
    total_resent_ += !board_[i].ever_resent;
    board_.update(i, [&](Burst& burst) {
      burst.ever_resent = true;
      burst.sent = clock_.micros();
    });
  }
  restart_if_idle();
  last_data_ = clock_.ticks();
  if (range.end > sent_) {
    Burst burst{{sent_, range.end}, clock_.micros()};
    burst.sent_stamp = clock_.stamp();
    burst.push = push;
    burst.cut_into_segments(mss_);
    if (paced_) {
      adopt_paced(burst, due);
    }
    pushed_ = written_ = range.end;
    note_sent(burst);
    finish_sending(burst.segments, false, Push::kAll);
  }
}

std::optional<int> Sender::early_room() const {
  if (total_resent_ > 0 || phase_ != Phase::kOpen || !congestion_.in_early_slow_start() ||
      sent_ + mss_ > window_end()) {
    return std::nullopt;
  }
  return congestion_.window() - board_.in_flight();
}

int32_t Sender::half_window(int32_t size) const {
  constexpr int64_t kTinyWindow = 536;
  const int64_t bound = max_window_ > kTinyWindow ? max_window_ / 2 : max_window_;
  return bound == 0 ? size
                    : static_cast<int32_t>(std::min<int64_t>(size, std::max<int64_t>(bound, 36)));
}

int32_t Sender::segment_size() const {
  return std::max(half_window(mss_) - out_.sack_option_size(), 8);
}

// A millisecond's worth at the pacing rate, and more for a client that is very near.
int Sender::burst_segments(int32_t mss) const {
  const int64_t nearness = round_trip_.least() >> 9;
  const int64_t bytes = (pacing_rate_ >> 10) + (nearness < 31 ? largest_burst() >> nearness : 0);
  return std::max(static_cast<int32_t>(std::min<int64_t>(bytes, largest_burst())) / mss,
                  paced_ ? paced_->bbr.least_burst() : 2);
}

void Sender::update_pacing_rate() {
  const int64_t percent = congestion_.in_early_slow_start() ? 200 : 120;
  pacing_rate_ = half_window(mss_) * percent * 80'000 *
                 std::max(congestion_.window(), board_.outstanding()) / round_trip_.smoothed8();
}

int64_t Sender::buffer_used() const {
  return written_ - acked_ +
         static_cast<int64_t>(board_.size() + unsent_.size()) * burst_overhead();
}

// Room for two windows, or three under BBR, at the kernel's generous guess of what a segment takes.
void Sender::grow_buffer() {
  const int64_t per_segment =
      std::bit_ceil(static_cast<uint32_t>(mss_ + header_room_ + kPacketTrailer)) +
      kPacketDescriptor;
  const int64_t segments = std::max({10, congestion_.window(), reordering_ + 1});
  buffer_ = std::clamp((paced_ ? 3 : 2) * segments * per_segment, buffer_, kMaxBuffer);
}

void Sender::restart_if_idle() {
  const Ticks idle = clock_.ticks() - last_data_;
  if (slow_start_after_idle_ && board_.empty() && idle > round_trip_.timeout()) {
    congestion_.restart(idle, round_trip_.timeout());
  }
}

void Sender::mark_push() {
  if (!unsent_.empty()) {
    unsent_.back().push = true;
    pushed_ = written_;
  }
}

int64_t Sender::write(int64_t length) {
  if (paced_) {
    note_paced_write();
  }
  const int32_t mss = segment_size();
  const int64_t goal = std::max(half_window(largest_burst()) / mss, 1) * mss;
  int64_t taken = 0;
  while (taken < length) {
    if (unsent_.empty() || unsent_.back().size() >= goal) {
      if (buffer_used() >= buffer_) {
        blocked_ = true;
        break;
      }
      unsent_.push_back({{written_, written_}});
      restart_if_idle();
    }
    const int64_t step = std::min(length - taken, goal - unsent_.back().size());
    unsent_.back().end = written_ += step;
    unsent_.back().push = false;
    taken += step;
    if (taken == length) {
      break;
    }
    if (written_ > pushed_ + max_window_ / 2) {
      mark_push();
      send_queued(Push::kAll);
    } else if (unsent_.size() == 1) {
      send_queued(Push::kOne);
    }
  }
  if (taken > 0) {
    mark_push();
    // Behind a busy queue, a short burst waits for the server's next write.
    const int64_t last = unsent_.empty() ? goal : unsent_.back().size();
    if (!paced_ || last >= goal || !waits_for_queue(last + burst_overhead())) {
      send_queued(Push::kAll);
    }
  }
  return taken;
}

void Sender::write_fin() {
  if (unsent_.empty()) {
    unsent_.push_back({{written_, written_}});
  }
  unsent_.back().end = ++written_;
  unsent_.back().fin = true;
  send_queued(Push::kAll);
}

void Sender::push() {
  if (!unsent_.empty()) {
    send_queued(Push::kAll);
  }
  review_buffer();
}

// A writer is woken when a third of the buffer is free. The buffer grows only while one waits.
void Sender::review_buffer() {
  if (blocked_) {
    if (board_.in_flight() < congestion_.window()) {
      grow_buffer();
    }
    blocked_ = is_crowded();
  }
}

// Moves bytes from the second unsent burst to the first, until that has `length`.
void Sender::top_up(int64_t length) {
  if (unsent_.size() < 2 || unsent_[0].length() >= length) {
    return;
  }
  Burst& first = unsent_[0];
  Burst& second = unsent_[1];
  first.end = second.start += std::min(length - first.length(), second.length());
  if (second.length() == 0) {
    first.end = second.end;
    first.push |= second.push;
    first.fin = second.fin;
    unsent_.erase(1);
  }
}

bool Sender::first_segment_fits(int32_t mss) const {
  const Burst& burst = unsent_.front();
  return (burst.length() > mss ? burst.start + mss : burst.end) <= window_end();
}

// Whether to wait for the next ACK, so as to send one larger burst.
Sender::Hold Sender::should_hold(const Burst& burst, int most_segments) const {
  constexpr Micros kPatience = 1000;
  if (phase_ >= Phase::kRecovery || clock_.micros() - departure_ > kPatience || board_.empty()) {
    return Hold::kNo;
  }
  const int64_t mss = half_window(mss_);
  const int64_t by_client = window_end() - burst.start;
  const int64_t by_congestion = (congestion_.window() - board_.in_flight()) * mss;
  const int64_t room = std::min(by_client, by_congestion);
  const Micros until_ack = board_[0].sent + round_trip_.smoothed() - clock_.micros();
  if (room >= most_segments * mss || (unsent_.size() > 1 && room >= burst.length()) ||
      room >= std::min(window_, congestion_.window() * mss) / 3 ||
      until_ack > std::min(round_trip_.smoothed() / 2, kPatience)) {
    return Hold::kNo;
  }
  if (room <= burst.length()) {
    return by_congestion < by_client ? Hold::kForCongestionWindow : Hold::kForAck;
  }
  return burst.fin ? Hold::kNo : Hold::kForAck;
}

void Sender::send_queued(Push mode) {
  const int32_t mss = segment_size();
  const int most_segments = burst_segments(mss);
  const std::optional<int> tried = mtu_search_ && mode == Push::kAll ? try_longer_segment() : 0;
  if (!tried) {
    return;
  }
  int segments = *tried;
  Hold hold = Hold::kNo;
  while (!unsent_.empty() && (mode == Push::kAll || segments == 0)) {
    if (paced_ && waits_for_pace()) {
      break;
    }
    const int room = congestion_.window() - board_.in_flight();
    const bool may_end =
        kernel_ == Kernel::kLinux6_1 && unsent_.front().fin && unsent_.front().length() <= mss;
    if (room <= 0 && mode != Push::kLossProbe && !may_end) {
      break;
    }
    const int quota = std::max(std::min({room, congestion_.window() / 2, most_segments}), 1);
    if (kernel_ != Kernel::kLinux6_1) {
      top_up(int64_t{quota} * mss);
    }
    if (!first_segment_fits(mss)) {
      break;
    }
    if (unsent_.front().length() > mss && mode == Push::kAll) {
      hold = should_hold(unsent_.front(), most_segments);
      if (hold != Hold::kNo) {
        break;
      }
    }
    const int64_t most = std::min(int64_t{quota} * mss, window_end() - sent_);
    if (paced_ && first_waits_for_queue(most)) {
      break;
    }
    segments += send_first(most, mss);
  }
  finish_sending(segments, hold == Hold::kForCongestionWindow, mode);
}

int Sender::send_first(int64_t most, int32_t mss, bool push) {
  Burst burst =
      unsent_.front().length() > most ? unsent_.front().take_front(most) : unsent_.pop_front();
  burst.cut_into_segments(mss);
  burst.push |= push;
  transmit(burst);
  note_sent(burst);
  return burst.segments;
}

void Sender::transmit(Burst& burst) {
  const Micros due = departure_;
  burst.sent = clock_.micros() + stamp_offset();
  burst.sent_stamp = clock_.stamp(stamp_offset());

  if (burst.length() > 0) {
    if (board_.in_flight() == 0) {
      congestion_.resume(clock_.ticks() - last_data_);
    }
    last_data_ = clock_.ticks();
  }
  out_.send_burst(burst, burst.length() > 0 && burst.start >= sent_);
  if (paced_) {
    note_paced(burst, due);
  }
}

void Sender::note_sent(const Burst& burst) {
  const bool was_empty = board_.empty();
  sent_ = burst.end;
  board_.insert(board_.size(), burst);
  if (was_empty || timer_ == Timer::kLossProbe) {
    arm_retransmit();
  }
  review_buffer();
}

void Sender::finish_sending(int segments, bool limited, Push mode) {
  limited |= board_.in_flight() >= congestion_.window();
  if (segments > 0 || limited) {
    congestion_.note_use(limited, board_.outstanding(), acked_, sent_);
    if (slow_start_after_idle_) {
      congestion_.decay_unused(round_trip_.timeout(), phase_ == Phase::kOpen && !blocked_);
    }
  }
  if (segments > 0) {
    if (is_reducing()) {
      congestion_.note_sent_in_reduction(segments);
    }
    if (mode != Push::kLossProbe) {
      arm_loss_probe(false);
    }
  } else if (board_.empty() && !unsent_.empty() && timer_ == Timer::kNone) {
    arm(Timer::kWindowProbe, round_trip_.timeout());
  }
}

void Sender::stop() {
  board_.clear();
  unsent_.clear();
  timer_ = Timer::kNone;
  deadline_ = resume_at_ = kNever;
}

}  // namespace refract::tcp
