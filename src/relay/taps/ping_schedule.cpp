#include "relay/taps/ping_schedule.hpp"

#include <algorithm>

namespace refract::relay {

using namespace backplane;

namespace {

// One slow pong must not set a tap's clock offset.
constexpr unsigned kFirstPongs = 4;
constexpr unsigned kMostUnanswered = kSilence / kPingInterval;
// For a tap whose packets we get, since their times need its clock offset.
constexpr Duration kClockInterval = 250ms;

}  // namespace

void PingSchedule::note_sent(Kind kind, Instant now) {
  if (!carries_packet(kind)) {
    asked_ = std::min(asked_, now);
  }
  if (kind == Kind::kEmit) {
    emitted_ = now;
  } else if (kind == Kind::kClaim) {
    resting_since_ = kNever;
  }
}

void PingSchedule::note_heard(Kind kind, Instant now) {
  heard_ = now;
  asked_ = kNever;
  if (carries_packet(kind)) {
    carried_ = now;
  }
}

void PingSchedule::note_pong(Instant echo, bool restarted, bool ready, Instant now) {
  latency_ = now - echo;
  unanswered_ = latency_ < kSilence ? 0 : unanswered_;
  echo_ = echo;
  ready_ = ready;
  pongs_ = restarted ? 0 : std::min(pongs_ + 1, kFirstPongs);
}

void PingSchedule::note_deafness(Duration span, Instant now) {
  if (asked_ != kNever && now - span < live_until()) {
    asked_ = std::min(asked_ + span, now);
  }
}

uint16_t PingSchedule::note_ping(bool is_gate, Duration turn, Instant now) {
  pinged_ = now;
  said_unheard_ = now >= live_until();
  unanswered_ = std::min(unanswered_ + 1, kMostUnanswered);
  const bool rests = !is_gate && turn > kPingInterval;
  resting_since_ = rests ? std::min(resting_since_, now) : kNever;
  const Duration patience = rests ? turn + kSilence : is_gate ? kOwnerSilence : kSilence;
  return static_cast<uint16_t>(patience / 1ms);
}

bool PingSchedule::is_due(bool is_gate, Duration turn, uint64_t seed, Instant now) const {
  if (has_backed_off() && !is_gate) {
    return is_new_turn(pinged_, now, turn, seed);
  }
  const Instant just_now = now - kPingInterval / 2;
  if (asked_ <= just_now || said_unheard_ || !ready_ || pongs_ < kFirstPongs ||
      (carried_ > echo_ && echo_ + kClockInterval <= now)) {
    return true;
  }
  const bool may_rest = is_gate ? emitted_ > just_now : resting_since_ <= echo_;
  return !may_rest || is_new_turn(echo_, now, turn, seed);
}

bool PingSchedule::has_backed_off() const { return unanswered_ == kMostUnanswered; }

bool PingSchedule::lacks_pongs(Instant now) const {
  return has_backed_off() && echo_ + latency_ + kSilence < now;
}

bool PingSchedule::has_just_missed(Instant now) const {
  return unanswered_ > 0 && !has_backed_off() && pinged_ + 2 * latency_ < now;
}

bool PingSchedule::is_overdue(Instant now) const {
  constexpr Duration kLeeway = 10ms;
  return asked_ < now - latency_ - kLeeway;
}

Instant PingSchedule::live_until() const {
  if (heard_ == Instant::min()) {
    return heard_;
  }
  return asked_ == kNever ? kNever : std::max(heard_ + kSilence, asked_ + kSilence - kPingInterval);
}

}  // namespace refract::relay
