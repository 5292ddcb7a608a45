#pragma once

#include "crypto/random.hpp"
#include "tcp/delayed_ack.hpp"
#include "tcp/out_of_order.hpp"
#include "tcp/receive_window.hpp"
#include "tcp/transmitter.hpp"

namespace refract::tcp {

// The receiving half of a socket, with a server that reads all there is soon after it arrives.
// It deals in offsets, and never sees a byte.
class Receiver {
 public:
  struct Marks {
    bool fin = false;
    bool push = false;
    uint8_t ecn_bits = 0;
  };

  Receiver(const KernelClock& clock, const Habits& habits, const RoundTrip& round_trip,
           Transmitter& out, crypto::Random& random, const ReceiveWindow& window, bool sack);

  // While the card waits for more of a run of segments, the socket has yet to react to it.
  [[nodiscard]] bool is_merging() const { return run_.length > 0; }
  void stop_merging();

  void note_echo(uint32_t echo, int64_t length);
  // `range` includes the FIN, if any. False if the segment brought nothing that was kept.
  bool handle_data(Range range, Marks marks);
  // The client has reduced its window, and may be left with room for one segment.
  void note_reduction(bool with_data);
  [[nodiscard]] bool echoes_congestion() const { return echoes_congestion_; }
  // Prepares the answer to data that was all received before.
  void note_duplicate(Range range);
  // After a segment has been handled: sends the ACK that is owed, or lets it wait.
  void consider_ack();
  void expect_reply() { ack_.expect_reply(); }
  // Starts a successor in the middle of a conversation.
  void resume();
  void adopt_sacked(Range range) {
    out_of_order_.add(range, 0);
    out_of_order_.forget_duplicate();
  }

  // Each segment that leaves carries an acknowledgement.
  uint16_t advertise();
  void note_sent(bool with_data);
  // Accounts for a segment that the real decoy sent. True if we predicted its window.
  bool adopt(int64_t acked, uint16_t window, bool with_data);

  [[nodiscard]] Instant next_timer() const;
  void handle_timer();
  [[nodiscard]] Instant next_read() const {
    return is_merging() ? std::max(read_at_, run_deadline_) : read_at_;
  }
  [[nodiscard]] bool read_sends_ack() const {
    return ack_.is_owed() &&
           (owes_for_two_segments() || (ack_.is_due_on_read() && out_of_order_.empty()));
  }
  [[nodiscard]] bool read_may_send() const { return read_sends_ack() || window_.is_half_full(); }
  [[nodiscard]] Instant unread_since() const { return unread_since_; }
  void read();

  [[nodiscard]] int64_t received() const { return received_; }
  // The highest number that was received was a FIN.
  void adopt_fin() { fin_at_ = received_ + beyond_hole() - 1; }
  [[nodiscard]] bool has_fin() const { return received_ > fin_at_; }
  [[nodiscard]] bool has_unread() const { return read_ < std::min(received_, fin_at_); }
  [[nodiscard]] const DelayedAck& delayed_ack() const { return ack_; }
  [[nodiscard]] const ReceiveWindow& window() const { return window_; }
  [[nodiscard]] const OutOfOrder& out_of_order() const { return out_of_order_; }

 private:
  [[nodiscard]] int64_t window_segments() const { return window_.size() / client_mss_; }
  [[nodiscard]] bool owes_for_two_segments() const {
    return received_ - window_.advertised_at() > client_mss_;
  }
  [[nodiscard]] int64_t beyond_hole() const {
    return out_of_order_.empty() ? 0 : out_of_order_.end() - received_;
  }
  [[nodiscard]] bool fits_some_read(uint16_t window) const;
  void measure(Arrival arrival, bool push);
  void note_ecn(uint8_t bits);
  void take_in_order(Range range, int64_t length, Marks marks);
  void account_for_run();
  void take_out_of_order(Range range, int64_t length, Marks marks);
  void consider_sack();

  const KernelClock& clock_;
  const RoundTrip& round_trip_;
  Transmitter& out_;
  crypto::Random& random_;
  Habits habits_;
  ReceiveWindow window_;
  DelayedAck ack_;
  OutOfOrder out_of_order_;
  bool sack_;
  bool seen_markable_ = false;
  bool echoes_congestion_ = false;

  int64_t received_ = 0;
  int64_t read_ = 0;
  int64_t first_unread_end_ = 0;
  int64_t unread_cost_ = 0;
  // Of the last few arrivals, the latest first.
  std::array<int32_t, 4> latest_costs_{};
  int64_t fin_at_ = INT64_MAX;
  Instant unread_since_ = kNever;
  Instant read_at_ = kNever;
  // A guess from the lengths that arrive.
  int64_t client_mss_ = 536;
  int64_t last_length_ = 0;

  // The bytes before received_ that the books do not have yet.
  Arrival run_;
  Marks run_marks_;
  Instant run_deadline_ = kNever;

  // After three duplicate ACKs, further ones are merged over a short time.
  int64_t duplicates_of_ = -1;
  int duplicates_ = 0;
  int merged_acks_ = 0;
  Instant merged_deadline_ = kNever;
};

}  // namespace refract::tcp
