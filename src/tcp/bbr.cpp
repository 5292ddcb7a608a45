#include "tcp/bbr.hpp"

namespace refract::tcp {
namespace {

constexpr int kEven = 256;
// 2 / ln 2, which doubles the rate every round, and its inverse.
constexpr int kStartupGain = 739;
constexpr int kDrainGain = 88;
constexpr std::array kCycle{320, 192, kEven, kEven, kEven, kEven, kEven, kEven};
constexpr int kLeastWindow = 4;
// 23 Gbit/s, and far more than a socket's buffer. They keep products in range whatever a client
// acknowledges.
constexpr Bandwidth kMostRate = Bandwidth{2} << kBandwidthShift;
constexpr int64_t kMostWindow = 1 << 20;

}  // namespace

void Bbr::establish(int window, Micros round_trip, int32_t mss) {
  mss_ = mss;
  round_trip_ = round_trip;
  round_trip_seen_ = clock_.ticks();
  surplus_.restart(clock_.micros());
  pace_ = pace_at((Bandwidth{window} << kBandwidthShift) / round_trip, kStartupGain);
}

// Most flows end within their startup, in which a flight is twice the one that has been measured.
void Bbr::inherit(int in_flight) {
  best_.add(round_, std::min((Bandwidth{in_flight / 2} << kBandwidthShift) /
                                 std::max<Micros>(round_trip_, 1),
                             kMostRate));
  set_pace(pace_gain());
}

int Bbr::pace_gain() const {
  if (mode_ == Mode::kCruise && !policer_.rate()) {
    return kCycle.at(step_);
  }
  return mode_ == Mode::kStartup ? kStartupGain : mode_ == Mode::kDrain ? kDrainGain : kEven;
}

// One percent under, so that queues shrink.
int64_t Bbr::pace_at(Bandwidth rate, int gain) const {
  return std::max<int64_t>(
      (std::min(rate, kMostRate) * mss_ * gain / kEven) * 990'000 >> kBandwidthShift, 1);
}

int Bbr::burst() const {
  constexpr int64_t kLargest = 65'279;
  return std::clamp(static_cast<int>(std::min(pace_ >> 10, kLargest) / mss_), least_burst(), 127);
}

// What the path holds, with room for the bursts that wait at its ends. An even number, since
// clients acknowledge pairs.
int Bbr::pipe(Bandwidth rate, int gain, int surplus) const {
  constexpr int64_t kUnit = int64_t{1} << kBandwidthShift;
  const int64_t product = std::min(rate * round_trip_, kMostWindow * kUnit);
  const auto held = static_cast<int>((product * gain / kEven + kUnit - 1) / kUnit);
  return (held + surplus + 3 * burst() + 1) / 2 * 2 +
         (mode_ == Mode::kCruise && step_ == 0 ? 2 : 0);
}

int Bbr::in_flight_at_next_burst(int in_flight, Micros wait) const {
  const int64_t arrived = rate() * wait >> kBandwidthShift;
  return static_cast<int>(
      std::max<int64_t>(in_flight + (gain_ > kEven ? burst() : 0) - arrived, 0));
}

void Bbr::set_pace(int gain) { pace_ = std::max(pace_at(rate(), gain), found_rate_ ? 0 : pace_); }

void Bbr::handle_ack(const Ack& ack, int& window) {
  mss_ = ack.mss;
  const auto reading =
      meter_.handle_ack(ack.delivered, ack.sending, clock_.micros(), ack.least_round_trip);
  bool new_round = false;
  if (reading && reading->rate) {
    new_round = take_rate(ack, *reading, std::min(*reading->rate, kMostRate));
    if (new_round) {
      surplus_.next_round();
    }
    surplus_.add(ack.delivered, meter_.last_delivery(), rate(), window);
    if (new_round && !reading->starved && !found_rate_) {
      watch_growth();
    }
  }
  if (mode_ == Mode::kCruise) {
    follow_cycle(ack);
  } else if (mode_ == Mode::kStartup && found_rate_) {
    mode_ = Mode::kDrain;
  }
  if (mode_ == Mode::kDrain &&
      in_flight_at_next_burst(ack.in_flight, ack.pacing_wait) <= pipe(best_.get(), kEven)) {
    start_cruise();
  }
  follow_round_trip(
      ack, ack.lone_segment && reading && reading->delivered_before + 1 == meter_.delivered(),
      window);
  if (mode_ == Mode::kDip) {
    follow_dip(ack.in_flight, new_round, window);
  }
  restarted_ &= !reading;
  gain_ = pace_gain();
  set_pace(gain_);
  if (ack.delivered > 0) {
    follow_trouble(ack, window);
    if (conserving_) {
      window = std::max(window, ack.in_flight + ack.delivered);
    } else {
      approach_target(ack.delivered, window);
    }
  }
  window = mode_ == Mode::kDip ? std::min(window, kLeastWindow) : window;
}

// Returns whether a new round has begun.
bool Bbr::take_rate(const Ack& ack, const DeliveryMeter::Reading& reading, Bandwidth measured) {
  const bool new_round = reading.delivered_before >= round_mark_;
  if (new_round) {
    round_mark_ = meter_.delivered();
    ++round_;
    conserving_ = false;
  }
  if (!policer_.rate()) {
    policer_.observe({meter_.last_delivery(), meter_.delivered(), ack.total_lost}, new_round,
                     ack.lost > 0, reading.starved);
    gain_ = policer_.rate() ? kEven : gain_;
  } else if (mode_ == Mode::kCruise && new_round && policer_.count_round()) {
    policer_ = {};
    start_cruise();
  }
  if (!reading.starved || measured >= best_.get()) {
    best_.add(round_, measured);
  }
  return new_round;
}

// The path's rate is found once three rounds have failed to add a quarter.
void Bbr::watch_growth() {
  if (best_.get() >= grown_to_ * 5 / 4) {
    grown_to_ = best_.get();
    flat_rounds_ = 0;
  } else {
    found_rate_ = ++flat_rounds_ >= 3;
  }
}

// Anywhere in the cycle but at its slow step.
void Bbr::start_cruise() {
  mode_ = Mode::kCruise;
  step_ = static_cast<int>((2 + clock_.draw() % (kCycle.size() - 1)) % kCycle.size());
  step_began_ = meter_.last_delivery();
}

// A step lasts a round trip. The fast one also goes on until it has filled its larger pipe or
// caused a loss, and the slow one ends as soon as the queue is gone.
void Bbr::follow_cycle(const Ack& ack) {
  const int in_flight = in_flight_at_next_burst(ack.in_flight_before, ack.pacing_wait);
  bool over = meter_.last_delivery() - step_began_ > round_trip_;
  if (gain_ > kEven) {
    over &= ack.lost > 0 || in_flight >= pipe(best_.get(), gain_);
  } else if (gain_ < kEven) {
    over |= in_flight <= pipe(best_.get(), kEven);
  }
  if (over) {
    step_ = static_cast<int>((step_ + 1) % kCycle.size());
    step_began_ = meter_.last_delivery();
  }
}

void Bbr::follow_round_trip(const Ack& ack, bool may_be_delayed, int window) {
  const bool is_old = clock_.ticks() > round_trip_seen_ + clock_.to_ticks(10s);
  if (ack.round_trip >= 0 && (ack.round_trip < round_trip_ || (is_old && !may_be_delayed))) {
    round_trip_ = ack.round_trip;
    round_trip_seen_ = clock_.ticks();
  }
  // A silence has emptied the queue as well as a dip would.
  if (is_old && !restarted_ && mode_ != Mode::kDip) {
    mode_ = Mode::kDip;
    note_reduction(window);
    dip_until_ = 0;
  }
}

void Bbr::follow_dip(int in_flight, bool new_round, int& window) {
  meter_.note_starved(in_flight);
  if (dip_until_ == 0 && in_flight <= kLeastWindow) {
    dip_until_ = clock_.ticks() + clock_.to_ticks(200ms);
    dip_saw_round_ = false;
    round_mark_ = meter_.delivered();
  } else if (dip_until_ != 0) {
    dip_saw_round_ |= new_round;
    if (dip_saw_round_) {
      end_dip_if_due(window);
    }
  }
}

void Bbr::end_dip_if_due(int& window) {
  if (dip_until_ == 0 || clock_.ticks() <= dip_until_) {
    return;
  }
  round_trip_seen_ = clock_.ticks();
  window = std::max(window, saved_window_);
  mode_ = Mode::kStartup;
  if (found_rate_) {
    start_cruise();
  }
}

void Bbr::handle_restart(int& window) {
  if (!meter_.is_starved()) {
    return;
  }
  restarted_ = true;
  surplus_.restart(clock_.micros());
  if (mode_ == Mode::kCruise) {
    set_pace(kEven);
  } else if (mode_ == Mode::kDip) {
    end_dip_if_due(window);
  }
}

void Bbr::follow_trouble(const Ack& ack, int& window) {
  window = std::max(window - ack.lost, 1);
  const Trouble before = std::exchange(trouble_, ack.trouble);
  if (trouble_ == Trouble::kRecovery && before != Trouble::kRecovery) {
    conserving_ = true;
    round_mark_ = meter_.delivered();
    window = ack.in_flight + ack.delivered;
  } else if (trouble_ == Trouble::kNone && before != Trouble::kNone) {
    conserving_ = false;
    window = std::max(window, saved_window_);
  }
}

void Bbr::approach_target(int delivered, int& window) const {
  constexpr Micros kLongestBunch = 100'000;
  constexpr int kFirstFlight = 10;
  const int gain = mode_ == Mode::kCruise ? 2 * kEven : mode_ == Mode::kDip ? kEven : kStartupGain;
  if (found_rate_) {
    const auto most = static_cast<int>(rate() * kLongestBunch >> kBandwidthShift);
    window = std::min(window + delivered, pipe(rate(), gain, std::min(surplus_.get(), most)));
  } else if (window < pipe(rate(), gain) || meter_.delivered() < kFirstFlight) {
    window += delivered;
  }
  window = std::max(window, kLeastWindow);
}

void Bbr::note_reduction(int window) {
  const bool is_reduced = trouble_ != Trouble::kNone || mode_ == Mode::kDip;
  saved_window_ = is_reduced ? std::max(saved_window_, window) : window;
}

void Bbr::note_timeout(int64_t total_lost) {
  trouble_ = Trouble::kTimeout;
  grown_to_ = 0;
  policer_.observe({meter_.last_delivery(), meter_.delivered(), total_lost}, true, true, false);
}

void Bbr::note_undo() {
  grown_to_ = 0;
  flat_rounds_ = 0;
  policer_ = {};
}

}  // namespace refract::tcp
