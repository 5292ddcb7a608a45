#include "tcp/receiver.hpp"

namespace refract::tcp {
namespace {

constexpr int64_t kLeastMss = 536;
constexpr int64_t kLeastToGrow = 128;
constexpr int64_t kLongestRun = 65'000;

}  // namespace

Receiver::Receiver(const KernelClock& clock, const Habits& habits, const RoundTrip& round_trip,
                   Transmitter& out, crypto::Random& random, const ReceiveWindow& window, bool sack)
    : clock_(clock),
      round_trip_(round_trip),
      out_(out),
      random_(random),
      habits_(habits),
      window_(window),
      ack_(clock, round_trip),
      sack_(sack) {}

void Receiver::resume() {
  window_.resume();
  ack_.resume();
}

void Receiver::note_echo(uint32_t echo, int64_t length) {
  window_.time_echo(echo, length >= client_mss_, read_ == received_);
}

void Receiver::measure(Arrival arrival, bool push) {
  const int64_t previous = std::exchange(last_length_, 0);
  const int64_t length = arrival.piece;
  if (length >= client_mss_) {
    if (length != client_mss_) {
      window_.measure_overhead(arrival);
    }
    client_mss_ = std::min(length, window_.own_mss());
    if (push) {
      ack_.note_end_of_write(false);
    }
    return;
  }
  last_length_ = length;
  if (length == previous && length >= kLeastMss - 12) {
    client_mss_ = length;
  } else {
    ack_.note_end_of_write(true);
  }
}

void Receiver::note_duplicate(Range range) {
  out_of_order_.report_duplicate({range.start, std::min(range.end, received_)});
  ack_.hurry(window_segments());
}

// RFC 3168 section 6.1.3. Data that is not markable, after some that was, is a retransmission.
void Receiver::note_ecn(uint8_t bits) {
  constexpr int64_t kForTwoQuickAcks = 4;
  const bool newly_marked = bits == kCongestionMark && !std::exchange(echoes_congestion_, true);
  if (newly_marked || (bits == 0 && seen_markable_)) {
    ack_.hurry(std::min(window_segments(), kForTwoQuickAcks));
  }
  seen_markable_ |= bits != 0;
}

void Receiver::note_reduction(bool with_data) {
  echoes_congestion_ = false;
  if (with_data) {
    ack_.demand();
  }
}

bool Receiver::handle_data(Range range, Marks marks) {
  const int64_t length = range.size() - marks.fin;
  const int64_t room = window_.remaining(received_);
  out_of_order_.forget_duplicate();
  if (range.end <= received_) {
    note_duplicate(range);
    ack_.schedule();
    return false;
  }
  if (range.start >= received_ + room && (length > 0 || range.start != received_)) {
    ack_.hurry(window_segments());
    ack_.schedule();
    return false;
  }
  if (range.start > received_ && !window_.has_room()) {
    return false;
  }
  fin_at_ = marks.fin ? std::min(fin_at_, range.end - 1) : fin_at_;
  if (range.start > received_) {
    take_out_of_order(range, length, marks);
  } else {
    take_in_order(range, length, marks);
  }
  // Nothing follows a FIN.
  if (has_fin()) {
    received_ = fin_at_ + 1;
    out_of_order_.clear();
  }
  return true;
}

void Receiver::take_in_order(Range range, int64_t length, Marks marks) {
  if (range.start < received_) {
    out_of_order_.report_duplicate({range.start, received_});
  }
  if (!has_unread() || (is_merging() && first_unread_end_ == received_)) {
    first_unread_end_ = range.start + length;
  }
  received_ = range.end;
  run_ = {run_.length + length, is_merging() ? run_.piece : length};
  run_marks_ = marks;
  if (habits_.card.merge_time > 0 && !marks.push && !marks.fin && length == run_.piece &&
      length > 0 && run_.length + length <= kLongestRun && out_of_order_.empty()) {
    run_deadline_ = std::min(run_deadline_, clock_.now() + habits_.card.merge_time * 1us);
  } else {
    account_for_run();
  }
}

void Receiver::stop_merging() {
  if (is_merging()) {
    account_for_run();
    consider_ack();
  }
}

void Receiver::account_for_run() {
  const Arrival arrival = std::exchange(run_, {});
  run_deadline_ = kNever;
  ack_.schedule();
  if (arrival.length > 0) {
    const int64_t cost = window_.cost(arrival);
    window_.charge(cost);
    unread_cost_ += cost;
    std::shift_right(latest_costs_.begin(), latest_costs_.end(), 1);
    latest_costs_[0] = static_cast<int32_t>(cost);
    measure(arrival, run_marks_.push);
    window_.time_window(received_);
    ack_.note_data(window_segments());
    note_ecn(run_marks_.ecn_bits);
    if (arrival.length >= kLeastToGrow && window_.grow(arrival, client_mss_)) {
      ack_.allow_one_quick();
    }
  }
  if (!out_of_order_.empty()) {
    const auto drained = out_of_order_.drain(received_);
    received_ = drained.received;
    unread_cost_ += drained.cost;
    // RFC 5681 section 4.2
    if (out_of_order_.empty()) {
      ack_.demand();
    }
  }
  if (read_at_ == kNever && has_unread()) {
    unread_since_ = clock_.now();
    read_at_ = clock_.now() + habits_.read_delay(random_.unit());
  }
}

void Receiver::take_out_of_order(Range range, int64_t length, Marks marks) {
  note_ecn(marks.ecn_bits);
  measure({length}, marks.push);
  ack_.schedule();
  const int64_t cost = window_.cost({length});
  if (merged_acks_ > 0 && out_of_order_.would_displace(range)) {
    out_.send_ack();
  }
  if (out_of_order_.add(range, cost)) {
    // Without SACK a larger window would keep the ACK from counting as a duplicate.
    if (sack_ && window_.grow({length}, client_mss_)) {
      ack_.allow_one_quick();
    }
    window_.charge(cost);
  }
  window_.make_room_for_hole(beyond_hole());
}

void Receiver::consider_ack() {
  if (!ack_.is_owed() || is_merging()) {
    return;
  }
  const bool window_holds = !has_unread() || window_.offer(client_mss_) >= window_.size();
  const bool due = (owes_for_two_segments() && window_holds) || ack_.is_urgent();
  if (!due && !out_of_order_.empty()) {
    consider_sack();
  } else if (due || !ack_.wait()) {
    out_.send_ack();
  }
}

void Receiver::consider_sack() {
  constexpr int kUnmerged = 3;
  constexpr int kMostMerged = 44;
  constexpr Duration kTimerSlack = 120us;
  if (std::exchange(duplicates_of_, received_) != received_) {
    duplicates_ = 0;
  }
  if (!sack_ || merged_acks_ >= kMostMerged || duplicates_++ < kUnmerged) {
    out_.send_ack();
  } else if (merged_acks_++ == 0) {
    const Duration round_trip = std::min(window_.round_trip(), round_trip_.smoothed()) * 1us;
    merged_deadline_ = clock_.now() + std::min<Duration>(round_trip / 20, 1ms) + kTimerSlack;
  }
}

uint16_t Receiver::advertise() {
  if (is_merging()) {
    account_for_run();
  }
  if (window_.is_half_full()) {
    ack_.stop_quick();
  }
  return window_.advertise(received_, client_mss_);
}

void Receiver::note_sent(bool with_data) {
  out_of_order_.forget_duplicate();
  merged_acks_ = 0;
  merged_deadline_ = kNever;
  ack_.note_ack_sent();
  if (with_data) {
    ack_.note_reply();
  }
}

bool Receiver::adopt(int64_t acked, uint16_t window, bool with_data) {
  // Only the decoy's ACK shows where its card has ended a run.
  if (is_merging() && acked == received_) {
    account_for_run();
  }
  if (acked != received_) {
    window_.adopt(std::min(acked, received_), window);
    return true;
  }
  // Whether the server had read before this segment left is not on the wire, so try both.
  bool predicted = ReceiveWindow(window_).advertise(received_, client_mss_) == window;
  if (with_data || !predicted) {
    read();
    predicted = fits_some_read(window);
  }
  window_.adopt(acked, window);
  if (!predicted) {
    window_.assume(window_.size());
  }
  note_sent(with_data);
  return predicted;
}

// A slow server answers one request while later ones wait.
bool Receiver::fits_some_read(uint16_t window) const {
  ReceiveWindow books = window_;
  for (auto cost = latest_costs_.begin();; books.charge(*cost++)) {
    if (ReceiveWindow(books).advertise(received_, client_mss_) == window) {
      return true;
    }
    if (cost == latest_costs_.end()) {
      return false;
    }
  }
}

void Receiver::read() {
  stop_merging();
  read_at_ = unread_since_ = kNever;
  if (!has_unread()) {
    return;
  }
  read_ = std::min(received_, fin_at_);
  window_.release(std::exchange(unread_cost_, 0));
  // Linux takes stock once it has copied the first segment out.
  window_.tune(first_unread_end_, received_ - first_unread_end_, beyond_hole());

  if (read_sends_ack() || (!has_fin() && window_.is_worth_an_update(received_, client_mss_))) {
    out_.send_ack();
  }
}

Instant Receiver::next_timer() const {
  return std::min({ack_.next_timer(), merged_deadline_, run_deadline_});
}

void Receiver::handle_timer() {
  if (run_deadline_ <= clock_.now()) {
    stop_merging();
  } else if (merged_deadline_ <= clock_.now()) {
    merged_deadline_ = kNever;
    out_.send_ack();
  } else if (ack_.next_timer() <= clock_.now()) {
    ack_.handle_timer();
    out_.send_ack();
  }
}

}  // namespace refract::tcp
