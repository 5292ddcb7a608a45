#pragma once

#include <memory>
#include <span>

#include "tcp/congestion.hpp"
#include "tcp/fair_queue.hpp"
#include "tcp/legacy.hpp"
#include "tcp/mtu_search.hpp"
#include "tcp/scoreboard.hpp"
#include "tcp/transmitter.hpp"

namespace refract::tcp {

// The sending half of a socket. It deals in lengths and offsets, and never sees a byte.
// sender.cpp decides what leaves when, recovery.cpp reads ACKs, newreno.cpp does so where there
// is no SACK, retransmit.cpp has the timers, mtu_trials.cpp tries longer segments, pacing.cpp
// serves BBR, and succession.cpp starts a successor.
class Sender {
 public:
  // An acknowledgement of nothing that was never sent.
  struct Ack {
    int64_t offset;
    int64_t window;
    int64_t segment_offset;  // in the client's stream
    bool carries_data;
    bool congested;
    std::optional<uint32_t> echo;
    std::span<const Range> sacks;
  };

  Sender(const KernelClock& clock, const Habits& habits, Transmitter& out, int32_t mss, bool sack);

  void establish(Micros round_trip, int64_t window, bool after_loss);
  // Starts a successor. The dead relay has sent all below `offset`.
  void start_at(int64_t offset, bool fin_sent);
  // Replaces a successor's guess of the client's window.
  void end_window_at(int64_t offset) { window_ = std::max<int64_t>(offset - acked_, 0); }
  // The client's first ACK to a successor shows what the dead relay left in flight.
  void inherit(int64_t acked, Micros sent);
  // If the dead relay's repeats came from its timer, goes on with them.
  void inherit_back_off(Range last, const Repeats& repeats, Instant informed_at);
  void inherit_window_probes(int count, Ticks last_at, Ticks pause, Instant informed_at);
  // Accounts for a segment that the real decoy sent.
  void adopt(Range range, bool push);

  // Takes as much as the socket's buffer has room for.
  int64_t write(int64_t length);
  // After a short write: whether the server would have been woken.
  [[nodiscard]] bool is_writable() const { return !blocked_; }
  // The server asks for the socket's state. Whatever it waits for, it now counts as a writer.
  void poll() { blocked_ |= is_crowded(); }
  void write_fin();
  // The server has closed its descriptor, so Linux loses patience sooner.
  void orphan() { orphan_ = true; }
  // Any segment, even a bare ACK, restarts the wait in which a short burst may be held back.
  void note_transmission() { departure_ = std::max(departure_, own_time()); }
  // From now to the time with which a segment is stamped.
  [[nodiscard]] Micros stamp_offset() const {
    return std::max(departure_, own_time()) - clock_.micros();
  }
  // Until the pace allows the next burst.
  [[nodiscard]] Micros pacing_wait() const {
    return std::max<Micros>(departure_ - clock_.micros(), 0);
  }
  // When what is sent now leaves the machine.
  [[nodiscard]] Instant leaves_at() const {
    return paced_ && paced_->queue ? clock_.now() + 1us * pacing_wait() : clock_.now();
  }

  void handle_ack(const Ack& ack);
  // Sends what the windows allow, and wakes a blocked writer.
  void push();
  void lower_mss(int32_t mss);
  // From now on it does as MtuSearch. `headers` is what a packet has beside its payload.
  void probe_mtu(int32_t headers);
  // The real decoy has, whether or not our timer would have by now.
  void fall_back_to(int32_t mss);
  // Whether the congestion window has been reduced since the last call.
  bool take_reduction_notice() { return congestion_.take_notice(); }

  [[nodiscard]] Instant next_timer() const { return std::min(deadline_, resume_at_); }
  // The timer does not count the whole ticks between these instants. Only the longest such span
  // counts, so steady lateness does not put it off for ever.
  void hold_timer(Instant from, Instant to);
  void handle_timer();
  // See Connection.
  void resend_by(Instant at);
  void stop();

  void prefetch() const {
    board_.prefetch();
    unsent_.prefetch(0);
  }

  [[nodiscard]] int64_t acked() const { return acked_; }
  [[nodiscard]] int64_t sent() const { return sent_; }
  [[nodiscard]] int64_t window_end() const { return acked_ + window_; }
  // RFC 5961 section 5: anything older is forged.
  [[nodiscard]] int64_t oldest_ack() const { return std::max<int64_t>(acked_ - max_window_, 0); }
  [[nodiscard]] bool is_idle() const { return acked_ == written_; }
  [[nodiscard]] bool in_timeout_recovery() const { return phase_ == Phase::kLoss; }
  // Segments that the congestion window has room for, below zero if it is overdrawn. Nothing once
  // loss, HyStart or the client's window has had a say, since a listener cannot follow those
  // exactly.
  [[nodiscard]] std::optional<int> early_room() const;
  // The time that its pace gives a full burst. Zero under CUBIC.
  [[nodiscard]] Micros burst_time() const;
  [[nodiscard]] int32_t mss() const { return mss_; }
  [[nodiscard]] unsigned timeouts() const { return timeouts_; }
  [[nodiscard]] const RoundTrip& round_trip() const { return round_trip_; }

 private:
  // kMarked: the window is being reduced for a router's mark, and nothing is lost.
  enum class Phase : uint8_t { kOpen, kDisorder, kMarked, kRecovery, kLoss };
  enum class Timer : uint8_t { kNone, kRetransmit, kLossProbe, kReordering, kWindowProbe };
  enum class Push : uint8_t { kAll, kOne, kLossProbe };
  enum class Resend : uint8_t { kNothing, kLost, kNew };
  enum class Hold : uint8_t { kNo, kForAck, kForCongestionWindow };

  struct Paced {
    // The pace holds from so many on.
    static constexpr int64_t kFreeSegments = 10;

    Paced(const KernelClock& clock, Control control) : bbr(clock) {
      if (control == Control::kBbrBehindFq) {
        queue.emplace(clock);
      }
    }

    Bbr bbr;
    std::optional<FairQueue> queue;
    // With data, since the connection began.
    int64_t segments = 0;
    Micros resumed = 0;
    bool adopted_short = true;
  };

  static constexpr int kMaxReordering = 300;

  // sender.cpp
  [[nodiscard]] Micros own_time() const { return clock_.micros() - clock_lag_; }
  [[nodiscard]] int32_t largest_burst() const { return UINT16_MAX - header_room_; }
  [[nodiscard]] int32_t half_window(int32_t size) const;
  [[nodiscard]] int32_t segment_size() const;
  [[nodiscard]] int burst_segments(int32_t mss) const;
  [[nodiscard]] int64_t burst_overhead() const {
    return kPacketDescriptor + header_room_ + kPacketTrailer;
  }
  [[nodiscard]] int64_t buffer_used() const;
  [[nodiscard]] bool is_crowded() const { return buffer_ - buffer_used() < buffer_used() / 2; }
  [[nodiscard]] Hold should_hold(const Burst& burst, int most_segments) const;
  [[nodiscard]] bool first_segment_fits(int32_t mss) const;
  void restart_if_idle();
  void mark_push();
  void top_up(int64_t length);
  void send_queued(Push mode);
  int send_first(int64_t most, int32_t mss, bool push = false);
  void note_sent(const Burst& burst);
  void transmit(Burst& burst);
  void finish_sending(int segments, bool limited, Push mode);
  void update_pacing_rate();
  void grow_buffer();
  void review_buffer();

  // recovery.cpp
  [[nodiscard]] bool is_reducing() const {
    return phase_ == Phase::kMarked || phase_ == Phase::kRecovery;
  }
  void update_window(const Ack& ack, AckNews& news);
  void read_sacks(const Ack& ack, int64_t prior_acked, AckNews& news);
  bool read_dsack(const Ack& ack, int64_t prior_acked, AckNews& news);
  void note_reordering(int64_t frontier, int64_t overtaken);
  void take_samples(AckNews& news);
  void adapt_reordering_window();
  [[nodiscard]] Micros reordering_window() const;
  void settle_loss_probe(int64_t offset, const AckNews& news);
  Resend handle_alert(int64_t prior_acked, AckNews& news);
  Resend continue_fast_recovery(int64_t prior_acked, AckNews& news);
  Resend continue_timeout_recovery(AckNews& news);
  Resend look_for_loss(AckNews& news);
  void detect_losses(AckNews& news);
  void adjust_window(const AckNews& news);
  void resend(Resend what);
  void enter_recovery(bool congested);
  void open_or_yield(const AckNews& news);
  void enter_loss();
  void begin_episode();
  void settle_phase();
  [[nodiscard]] bool echo_predates_resend(const AckNews& news) const;
  [[nodiscard]] bool may_undo(const AckNews& news) const;
  void undo(bool forget_losses);
  bool undo_by_dsack();
  bool finish_episode(const AckNews& news);

  // newreno.cpp
  void count_duplicates(int change, int acked);
  void spend_duplicates(AckNews& news);
  void note_duplicate(AckNews& news);
  void blame_first_segment(AckNews& news);
  bool holds_episode();

  // mtu_trials.cpp
  // How many segments it has sent. Nothing if all must wait until there is room for the trial.
  std::optional<int> try_longer_segment();
  [[nodiscard]] std::optional<Range> mtu_trial() const {
    return mtu_search_ ? mtu_search_->trial : std::nullopt;
  }
  void accept_mtu_trial();
  void reject_mtu_trial();

  // pacing.cpp. Those that return true have set `resume_at_`.
  void start_pacing(Micros round_trip);
  void inherit_pace();
  void note_paced_write();
  void adopt_paced(Burst& burst, Micros due);
  void note_paced(Burst& burst, Micros due);
  void handle_paced_ack(const AckNews& news, int64_t acked_bytes, int in_flight_before);
  bool waits_for_pace();
  bool waits_for_queue(int64_t most_memory);
  [[nodiscard]] int64_t queue_limit(int64_t length) const;
  bool first_waits_for_queue(int64_t most);
  void resume();

  // retransmit.cpp
  void resend_long_segments();
  void arm(Timer timer, Ticks delay);
  // Counts from when the next burst may leave.
  void arm_after_pace(Timer timer, Ticks delay);
  void arm_retransmit();
  bool arm_loss_probe(bool after_progress);
  [[nodiscard]] Micros until_timeout() const;
  [[nodiscard]] Ticks window_probe_interval() const;
  void review_window_probe();
  void resend_lost();
  bool resend_burst(size_t index, int segments);
  void note_resent(size_t index);
  void coalesce(size_t index, int64_t room);
  void handle_deadline();
  void handle_retransmit_timer();
  void handle_loss_probe_timer();
  void handle_reordering_timer();
  void handle_window_probe_timer();
  [[nodiscard]] bool is_out_of_patience() const;

  const KernelClock& clock_;
  Transmitter& out_;
  RoundTrip round_trip_;
  // Null under CUBIC.
  std::unique_ptr<Paced> paced_;
  Congestion congestion_;
  Scoreboard board_;
  Queue<Burst> unsent_;

  // acked_ <= sent_ <= written_
  int64_t acked_ = 0;
  int64_t sent_ = 0;
  int64_t written_ = 0;
  int64_t pushed_ = 0;
  int64_t window_ = 0;
  int64_t max_window_ = 0;
  int64_t window_from_ = 0;  // the client's offset of the last window update
  int64_t buffer_ = 0;
  int64_t pacing_rate_ = 0;  // CUBIC does not pace, but the rate sizes its bursts
  // When the last segment left, plus the wait that its pace asks for.
  Micros departure_ = 0;
  Ticks last_data_ = 0;
  Micros last_ack_ = 0;
  // Linux answers ICMP without reading its clock, so it goes by the time of its last packet.
  Micros clock_lag_ = 0;
  int32_t mss_;
  int32_t header_room_;
  bool slow_start_after_idle_;
  Kernel kernel_;
  bool blocked_ = false;
  bool orphan_ = false;

  Phase phase_ = Phase::kOpen;
  int64_t recovery_point_ = 0;
  // While set, the reduction can be undone if all that was resent turns out to be needless.
  std::optional<int64_t> undo_from_;
  int unproven_resends_ = 0;  // -1 before the first
  std::optional<uint32_t> first_resend_stamp_;
  int64_t total_resent_ = 0;
  int64_t total_dsacked_ = 0;
  bool testing_timeout_ = false;  // F-RTO
  std::optional<int64_t> probe_end_;
  bool probe_was_resend_ = false;

  int reordering_ = 3;
  bool reordering_seen_ = false;
  bool dsack_seen_ = false;
  int reordering_steps_ = 1;
  int reordering_persists_ = 0;
  int64_t reordering_round_end_ = -1;

  Timer timer_ = Timer::kNone;
  Instant deadline_ = kNever;
  Instant resume_at_ = kNever;
  Instant armed_at_;
  // By how much hold_timer() has put this deadline off, and where its last span ended.
  Duration held_{};
  Micros held_until_ = 0;
  unsigned timeouts_ = 0;
  int backoff_ = 0;
  int window_probes_ = 0;

  int32_t headers_ = 0;
  std::unique_ptr<MtuSearch> mtu_search_;
};

}  // namespace refract::tcp
