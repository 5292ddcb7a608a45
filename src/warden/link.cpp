#include "warden/link.hpp"

#include <utility>

#include "wire/backplane/durations.hpp"

namespace refract::warden {
namespace {

using Routing = LinkStatus::Routing;
using Verb = Order::Verb;

constexpr Duration kAskInterval = 250ms;

void track(Instant& since, bool holds, Instant now) {
  since = holds ? std::min(since, now) : kNever;
}

}  // namespace

void Link::move_to(Duty duty, Instant now) {
  if (duty == Duty::kStandingIn && duty_ != Duty::kRecalling) {
    ++closings_;
    steady_ = now < opened_at_ + kFlapMemory ? std::min(2 * steady_, kLongestSteady) : kSteady;
  } else if (duty == Duty::kInUse && duty_ == Duty::kRecalling) {
    opened_at_ = now;
  } else if (duty == Duty::kRecalling) {
    recall_ += 2;
  }
  duty_ = duty;
  since_ = now;
  wanted_.reset();
}

void Link::forget_status(std::string why, Instant now) {
  status_ = {.remark = std::move(why)};
  ask_at_ = now;
  if (duty_ == Duty::kStandingIn) {
    move_to(Duty::kRecalling, now);
  }
}

void Link::review(const Facts& facts, Instant now) {
  if (status_.is_closed() && answered_for_ + kProofLife <= now) {
    forget_status("its last answer is over a second old", now);
  }
  // A tap that holds back keeps P1 by itself, at a cost to ordinary connections. So it is spared
  // routes only while all else is well.
  const bool is_unready = duty_ == Duty::kInUse && facts.holds_back && !facts.another_is_missing;
  track(lost_since_, facts.is_lacked || is_unready, now);
  track(sound_since_, facts.is_sound && !facts.is_draining, now);
  // The operator's drain is no flap, and may have been for the tap's repair.
  steady_ = facts.is_draining ? kSteady : steady_;
  const Duration steady = facts.group_waits          ? kShortestSteady
                          : facts.another_is_missing ? kSteady
                                                     : steady_;
  if (duty_ == Duty::kStandingIn && sound_since_ <= now - steady) {
    move_to(Duty::kRecalling, now);
  } else if (duty_ == Duty::kRecalling && status_.is_closed() && under_way_ != Verb::kOpen &&
             (lost_since_ <= now - kGrace || facts.is_draining)) {
    move_to(Duty::kStandingIn, now);
  }
  wanted_ = choose(facts, now);
  if (!wanted_) {
    refusal_.clear();
  }
}

std::optional<Verb> Link::choose(const Facts& facts, Instant now) const {
  if (status_.routing == Routing::kUnknown || duty_ == Duty::kStandingIn) {
    return std::nullopt;
  }
  const bool is_overdue = facts.another_is_missing && since_ <= now - kLongestCatchingUp;
  if (duty_ == Duty::kRecalling && facts.recalled == recall_ &&
      (!status_.is_closed() || (facts.is_sound && (!facts.holds_back || is_overdue)))) {
    return Verb::kOpen;
  }
  if (status_.is_closed() || !facts.may_close ||
      !(facts.is_draining || lost_since_ <= now - kGrace)) {
    return std::nullopt;
  }
  if (!status_.is_up) {
    return Verb::kHold;
  }
  const bool drains = facts.may_drain && (facts.is_draining || facts.has_second_way);
  return drains ? std::optional(Verb::kDrain) : std::nullopt;
}

std::optional<Verb> Link::take_order(Instant now) {
  if (wanted_ && order_at_ <= now) {
    under_way_ = wanted_;
  } else if (ask_at_ <= now) {
    under_way_ = Verb::kStatus;
  }
  asked_at_ = now;
  return under_way_;
}

void Link::handle_status(LinkStatus status, Instant now) {
  const Verb asked = std::exchange(under_way_, std::nullopt).value_or(Verb::kStatus);
  status_ = std::move(status);
  answered_for_ = asked_at_;
  // A slow answer leaves less of its life.
  ask_at_ = std::max(now, asked_at_ + kAskInterval);
  if (status_.routing != Routing::kUnknown) {
    const bool was_taken_back = is_taken_back_;
    is_taken_back_ = status_.routing == Routing::kTakenBack;
    take_backs_ += is_taken_back_ && !was_taken_back ? 1 : 0;
  }
  wanted_.reset();
  const bool is_open = status_.routing == Routing::kOpen;
  if (asked != Verb::kStatus) {
    const bool has_obeyed = asked == Verb::kOpen ? is_open : status_.is_closed();
    order_at_ = has_obeyed ? now : now + kAskInterval;
    refusal_ = has_obeyed ? "" : status_.remark;
  }
  if (status_.is_closed()) {
    if (duty_ == Duty::kUnknown || duty_ == Duty::kInUse) {
      move_to(Duty::kStandingIn, now);
    }
  } else if (is_open && (duty_ == Duty::kUnknown || asked == Verb::kOpen)) {
    move_to(Duty::kInUse, now);
  } else if (duty_ == Duty::kStandingIn ||
             (status_.routing == Routing::kTakenBack && duty_ != Duty::kRecalling)) {
    move_to(Duty::kRecalling, now);
  }
}

void Link::lose_hook(Instant now) {
  wanted_ = under_way_ = std::nullopt;
  forget_status("it has yet to answer", now);
}

uint64_t Link::recall(Instant now) const {
  return duty_ == Duty::kRecalling && since_ + backplane::kWitnessWait <= now ? recall_ : 0;
}

}  // namespace refract::warden
