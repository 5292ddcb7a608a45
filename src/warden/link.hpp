#pragma once

// What a warden does about one link. It is told how things stand, and says what to order.
//
//   in use --closed--> standing in --its tap is back--> recalling --opened--> in use
//                           ^-----------lost again----------'
//
// Flows may have been claimed without the tap while the warden stood in. So the only way back into
// use is through a recall, which makes the tap catch up as if it had started empty.

#include "warden/orders.hpp"
#include "wire/time.hpp"

namespace refract::warden {

// How things stand with a link's tap, and with the group's other links.
struct Facts {
  // Most relays say that the tap is late or silent.
  bool is_lacked = false;
  // It answers the warden, and more relays hear it in time than do not.
  bool is_sound = false;
  // By its answers: it has yet to catch up; the last recall that it has obeyed.
  bool holds_back = false;
  uint64_t recalled = 0;
  // By the fleet file.
  bool is_draining = false;
  bool has_second_way = false;

  // The warden is not draining, and another link carries traffic past a sound tap.
  bool may_close = false;
  // Such a tap has caught up, and no other link is closed though it works.
  bool may_drain = false;
  bool another_is_missing = false;
  // Another tap is lost and its link is not closed, so the group has no handoffs.
  bool group_waits = false;
};

class Link {
 public:
  enum class Duty : uint8_t { kUnknown, kInUse, kStandingIn, kRecalling };

  // A tap must have been lost for so long. Shorter faults are waited out.
  static constexpr Duration kGrace = 1s;
  // And back for so long. That doubles, up to kLongestSteady, whenever the link is closed again
  // within kFlapMemory of its opening.
  static constexpr Duration kSteady = 2s;
  static constexpr Duration kLongestSteady = 256s;
  static constexpr Duration kFlapMemory = 30s;
  // While its group waits, a tap that flaps can do no further harm.
  static constexpr Duration kShortestSteady = 500ms;
  // While another link is missing, one stays closed for so long at most for its tap to catch up.
  // Each connection that begins meanwhile is one more that the tap would hold back.
  static constexpr Duration kLongestCatchingUp = 2s;

  // An answer `closed` counts for so long from its question. A hook that hangs up may not be heard
  // to, so it waits that out before it opens the link unasked.
  static constexpr Duration kProofLife = 1s;

  // `first_recall` is random, so that no two runs of a warden use the same numbers.
  explicit Link(uint64_t first_recall) : recall_(first_recall) {}

  void review(const Facts& facts, Instant now);
  // The order that is due, if any. It is then under way until its answer, or the hook's loss.
  std::optional<Order::Verb> take_order(Instant now);
  void handle_status(LinkStatus status, Instant now);
  // The carrier may now take the link back without a word.
  void lose_hook(Instant now);

  [[nodiscard]] Duty duty() const { return duty_; }
  [[nodiscard]] Instant since() const { return since_; }
  [[nodiscard]] const LinkStatus& status() const { return status_; }
  // No route crosses the link, by a recent answer, and none has since since().
  [[nodiscard]] bool may_stand_in(Instant now) const {
    return duty_ == Duty::kStandingIn && now < answered_for_ + kProofLife;
  }
  // Why the hook did not obey the last order that is still wanted, or empty.
  [[nodiscard]] const std::string& refusal() const { return refusal_; }
  // Its tap has been lost for longer than is waited out, and nobody answers for it.
  [[nodiscard]] bool stops_group(Instant now) const {
    return duty_ == Duty::kInUse && lost_since_ <= now - kGrace;
  }
  [[nodiscard]] uint64_t closings() const { return closings_; }
  [[nodiscard]] uint64_t take_backs() const { return take_backs_; }
  // For the tap, or 0. It waits until a witness has every watch that the warden answered.
  [[nodiscard]] uint64_t recall(Instant now) const;

 private:
  void move_to(Duty duty, Instant now);
  void forget_status(std::string why, Instant now);
  [[nodiscard]] std::optional<Order::Verb> choose(const Facts& facts, Instant now) const;

  Duty duty_ = Duty::kUnknown;
  Instant since_;
  LinkStatus status_;
  // When the question behind status_ was sent, and the latest one.
  Instant answered_for_;
  Instant asked_at_;
  uint64_t recall_;
  // Since when the tap has been so without a break, or kNever.
  Instant lost_since_ = kNever;
  Instant sound_since_ = kNever;
  Duration steady_ = kSteady;
  Instant opened_at_ = Instant::min();
  uint64_t closings_ = 0;
  uint64_t take_backs_ = 0;
  // By the last answer that was not `unknown`.
  bool is_taken_back_ = false;

  std::optional<Order::Verb> wanted_;
  std::optional<Order::Verb> under_way_;
  // When the hook may be asked again, and given another order after a refusal.
  Instant ask_at_ = Instant::min();
  Instant order_at_ = Instant::min();
  std::string refusal_;
};

}  // namespace refract::warden
