#pragma once

#include "relay/timing/roughness.hpp"

namespace refract::relay {

// Plays the losses and reordering of a decoy's path on one flow. It plays no loss that would leave
// a client waiting: of an abort, or of a try that comes after a long backoff.
class PlayedPath {
 public:
  struct Held {
    Bytes packet;
    Instant until = kNever;
  };

  PlayedPath(Roughness roughness, crypto::Random& random)
      : roughness_(roughness), random_(random) {}

  // Whether the client's packet arrives now. If not, it is lost or held.
  bool passes(ByteView packet, Instant at) {
    was_quiet_ = std::exchange(heard_at_, at) < at - kLongBackoff;
    const std::optional<Duration> late = draw(at);
    if (late > 0ns && held_.packet.empty()) {
      held_ = {to_bytes(packet), at + *late};
      return false;
    }
    return late.has_value();
  }

  // How much later than the others a packet arrives. Nothing if it is lost.
  std::optional<Duration> draw(Instant now) {
    const std::optional<Duration> late = is_aborted_ ? 0ns : roughness_.draw(random_);
    const bool may_be_last_try = was_quiet_ || heard_at_ < now - kLongBackoff;
    return may_be_last_try ? late.value_or(0ns) : late;
  }

  // The same for a packet of ours, which may go the way of the one just before it.
  std::optional<Duration> draw_own(Instant now) {
    const bool goes_too = !is_aborted_ && now - kBurst < lost_at_ && roughness_.draw_burst(random_);
    const std::optional<Duration> late = goes_too ? std::nullopt : draw(now);
    lost_at_ = late ? Instant::min() : now;
    return late;
  }

  void note_abort() { is_aborted_ = true; }
  [[nodiscard]] Instant held_until() const { return held_.until; }
  Held take_held() { return std::exchange(held_, {}); }
  [[nodiscard]] bool has_heard_since(Instant time) const {
    return heard_at_ != kNever && heard_at_ >= time;
  }
  void note_heard(Instant now) { heard_at_ = now; }

 private:
  static constexpr Duration kLongBackoff = 2s;
  static constexpr Duration kBurst = 500us;

  Roughness roughness_;
  // When the client's last packet passed, and whether that ended a long silence.
  bool was_quiet_ = false;
  bool is_aborted_ = false;
  Instant heard_at_ = kNever;
  Instant lost_at_ = Instant::min();
  crypto::Random& random_;
  Held held_;
};

}  // namespace refract::relay
