#pragma once

#include <climits>
#include <utility>

#include "tcp/bbr.hpp"
#include "tcp/cubic.hpp"
#include "tcp/habits.hpp"

namespace refract::tcp {

// The congestion window, in segments: growth, validation (RFC 2861), proportional rate reduction
// (RFC 6937) and undo. The Sender says when each applies. Under BBR a reduction and its undoing are
// only passed on.
class Congestion {
 public:
  Congestion(const KernelClock& clock, const Habits& habits, Bbr* bbr)
      : clock_(clock),
        bbr_(bbr),
        cubic_(clock),
        initial_(habits.initial_window),
        window_(initial_),
        validated_(clock.ticks()) {}

  [[nodiscard]] int window() const { return window_; }
  [[nodiscard]] bool in_early_slow_start() const { return window_ < threshold_ / 2; }

  int& window_for_bbr() { return window_; }
  void start_with_one() { window_ = 1; }
  // Fills in the sample's window and least delay.
  void sample(HyStart::Sample sample);
  void grow(int acked);

  // After each round of sending. `limited`: the window held something back.
  void note_use(bool limited, int outstanding, int64_t acked, int64_t sent);
  // Shrinks a window that has gone unused for a timeout. `by_choice`: the server had no more to
  // say.
  void decay_unused(Ticks timeout, bool by_choice);
  void restart(Ticks idle, Ticks timeout);
  void resume(Ticks idle) { cubic_.skip(idle); }
  // A successor knows only how much its predecessor had in flight.
  void inherit(int in_flight);

  void begin_reduction();
  void note_sent_in_reduction(int segments) { reduction_sent_ += segments; }
  // `steady`: the ACK advanced and revealed no further loss.
  void reduce(int delivered, int in_flight, bool steady);
  void end_reduction();
  void collapse(int in_flight);
  // The path's packet size fell, which says nothing about congestion.
  void restart_without_loss();
  // Packets have grown from the one size to the other, and the window keeps its bytes.
  void rescale(int from, int to);
  // A segment that is longer than the rest counts twice until its fate is known.
  void adjust(int segments) { window_ += segments; }
  void undo();
  // A router has marked a packet, so the congestion is real.
  void forbid_undo() { prior_threshold_ = 0; }
  // Whether the window has been reduced since the last call (RFC 3168 section 6.1.2).
  bool take_notice() { return std::exchange(notice_due_, false); }

 private:
  [[nodiscard]] bool is_limiting() const {
    return limited_ || (window_ < threshold_ && window_ < 2 * most_outstanding_);
  }
  [[nodiscard]] int kept_threshold() const {
    return std::max(threshold_, window_ / 2 + window_ / 4);
  }

  const KernelClock& clock_;
  Bbr* bbr_;
  Cubic cubic_;
  HyStart hystart_;
  int initial_;
  int window_;
  int threshold_ = INT_MAX;
  int credit_ = 0;

  Ticks validated_;
  int64_t use_until_ = 0;
  int most_outstanding_ = 0;
  int used_ = 0;
  bool limited_ = false;

  int prior_window_ = 0;
  int prior_threshold_ = 0;  // zero: no undo
  bool notice_due_ = false;
  int reduction_delivered_ = 0;
  int reduction_sent_ = 0;
};

}  // namespace refract::tcp
