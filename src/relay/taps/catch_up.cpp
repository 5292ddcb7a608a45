#include "relay/taps/catch_up.hpp"

namespace refract::relay {
namespace {

constexpr size_t kWindow = 128;

}  // namespace

void tell_flows(const Tap& gate, GateNews news, FlowTable& flows, Instant now) {
  for (const FlowKey& key : flows.keys()) {
    flows.find(key)->handle_news(gate, news, now);
  }
}

void CatchUp::handle_pong(Tap& tap, FlowTable& flows, Instant now) {
  if (std::exchange(boot_, tap.channel.boot) != tap.channel.boot) {
    behind_ = true;
    // Its link may have failed at any time before we first heard it.
    tap.unlinked_until = now;
    tell_flows(tap, GateNews::kGone, flows, now);
  }
  if (std::exchange(had_link_, tap.has_link) && !tap.has_link) {
    tell_flows(tap, GateNews::kLinkDown, flows, now);
  }
  if (tap.has_link) {
    away_at_ = kNever;
    if (std::exchange(tap.is_away, false)) {
      tap.unlinked_until = now;
      tell_flows(tap, GateNews::kBack, flows, now);
    }
  }
}

bool CatchUp::advance(const Context& context, Tap& tap, FlowTable& flows, Instant now) {
  const bool silent = !tap.is_live(now);
  // A tap that is deaf may still be heard, so only a pong counts.
  if (silent || tap.pings.has_backed_off() || !tap.has_link) {
    away_at_ = std::min(away_at_, now + backplane::kGateSilence);
  }
  if (away_at_ <= now && !context.has_just_woken(now) && !std::exchange(tap.is_away, true)) {
    tell_flows(tap, GateNews::kAway, flows, now);
  }
  if (const std::pair asked(tap.mark(), context.port.roster()); asked != asked_) {
    asked_ = asked;
    behind_ = true;
  }
  if (silent || boot_ == 0) {
    behind_ = true;
    return false;
  }
  if (std::exchange(behind_, false)) {
    untold_ = flows.keys();
    unanswered_.clear();
  }
  std::erase_if(unanswered_, [&](const FlowKey& key) {
    const Flow* flow = flows.find(key);
    return flow == nullptr || !flow->notices().awaits(tap.id);
  });
  for (; !untold_.empty() && unanswered_.size() < kWindow; untold_.pop_back()) {
    if (Flow* flow = flows.find(untold_.back())) {
      flow->remind(tap, tap.caught_up != tap.mark(), now);
      unanswered_.push_back(untold_.back());
    }
  }
  if (!unanswered_.empty()) {
    return true;
  }
  untold_.shrink_to_fit();
  tap.caught_up = tap.mark();
  return false;
}

}  // namespace refract::relay
