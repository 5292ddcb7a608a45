#pragma once

#include "tcp/bbr_estimates.hpp"

namespace refract::tcp {

// BBR, version 1, as Linux 6.1 to 7.3 behaves. It estimates the path's rate and its round trip, and
// sends at a multiple of the first with a window that is a multiple of their product. The mode
// decides which multiples. Windows are in segments, and the pace in bytes a second.
class Bbr {
 public:
  enum class Trouble : uint8_t { kNone, kRecovery, kTimeout };

  // An ACK, and the sender's state once it has read that.
  struct Ack {
    int delivered = 0;
    int lost = 0;
    int64_t total_lost = 0;
    uint32_t sending = 0;  // see DeliveryMeter
    // Below zero if the ACK could not be timed.
    Micros round_trip = -1;
    Micros least_round_trip = 0;
    // It covers one short segment, for which a client may wait before it answers.
    bool lone_segment = false;
    int in_flight_before = 0;
    int in_flight = 0;
    Trouble trouble = Trouble::kNone;
    // Until the next burst may leave.
    Micros pacing_wait = 0;
    int32_t mss = 0;
  };

  explicit Bbr(const KernelClock& clock) : clock_(clock) {}

  void establish(int window, Micros round_trip, int32_t mss);
  // A successor knows only how much its predecessor had in flight.
  void inherit(int in_flight);

  void handle_ack(const Ack& ack, int& window);
  // Bytes are sent while none are in flight.
  void handle_restart(int& window);
  // Remembers the window, to return to it when the trouble is over.
  void note_reduction(int window);
  void note_timeout(int64_t total_lost);
  void note_undo();

  DeliveryMeter& meter() { return meter_; }
  [[nodiscard]] int64_t pace() const { return pace_; }
  // Below 1.2 Mbit/s, segments leave one by one.
  [[nodiscard]] int least_burst() const { return pace_ < 150'000 ? 1 : 2; }

 private:
  enum class Mode : uint8_t {
    kStartup,  // until the rate has stopped growing
    kDrain,    // of the queue that this has built
    kCruise,   // in cycles of one step faster, one slower, and six at the rate
    kDip,      // nearly stops every ten seconds, to see the round trip without a queue
  };

  [[nodiscard]] Bandwidth rate() const { return policer_.rate().value_or(best_.get()); }
  // Gains are in 256ths.
  [[nodiscard]] int pace_gain() const;
  [[nodiscard]] int64_t pace_at(Bandwidth rate, int gain) const;
  [[nodiscard]] int burst() const;
  [[nodiscard]] int pipe(Bandwidth rate, int gain, int surplus = 0) const;
  [[nodiscard]] int in_flight_at_next_burst(int in_flight, Micros wait) const;

  void set_pace(int gain);
  bool take_rate(const Ack& ack, const DeliveryMeter::Reading& reading, Bandwidth measured);
  void watch_growth();
  void start_cruise();
  void follow_cycle(const Ack& ack);
  void follow_round_trip(const Ack& ack, bool may_be_delayed, int window);
  void follow_dip(int in_flight, bool new_round, int& window);
  void end_dip_if_due(int& window);
  void follow_trouble(const Ack& ack, int& window);
  void approach_target(int delivered, int& window) const;

  const KernelClock& clock_;
  DeliveryMeter meter_;
  BestRate best_;
  AckSurplus surplus_;
  PolicerWatch policer_;
  Micros round_trip_ = 0;
  Ticks round_trip_seen_ = 0;
  int32_t mss_ = 0;

  Mode mode_ = Mode::kStartup;
  int64_t pace_ = 0;
  // As the last ACK left it.
  int gain_ = 0;
  int64_t round_ = 0;
  // A round ends when a burst arrives that was sent after so much had been delivered.
  int64_t round_mark_ = 1;

  Bandwidth grown_to_ = 0;
  int flat_rounds_ = 0;
  bool found_rate_ = false;

  int step_ = 0;
  Micros step_began_ = 0;

  // Zero while too much is still in flight.
  Ticks dip_until_ = 0;
  bool dip_saw_round_ = false;
  bool restarted_ = false;

  Trouble trouble_ = Trouble::kNone;
  int saved_window_ = 0;
  // In a recovery's first round, one segment goes for each that arrives.
  bool conserving_ = false;
};

}  // namespace refract::tcp
