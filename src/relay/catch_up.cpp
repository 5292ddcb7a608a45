#include "relay/catch_up.hpp"

namespace refract::relay {
namespace {

constexpr size_t kWindow = 128;

void give_up_flows_at(const Tap& gate, bool restarted, FlowTable& flows, Instant now) {
  for (const FlowKey& key : flows.keys()) {
    flows.find(key)->handle_lost_tap(gate, restarted, now);
  }
}

}  // namespace

void CatchUp::handle_pong(const Tap& tap, FlowTable& flows, Instant now) {
  lost_at_ = kNever;
  if (std::exchange(boot_, tap.channel.boot) != tap.channel.boot) {
    behind_ = true;
    give_up_flows_at(tap, true, flows, now);
  }
}

bool CatchUp::advance(Tap& tap, bool silent, FlowTable& flows, Instant now) {
  if (silent || boot_ == 0) {
    if (!std::exchange(behind_, true)) {
      lost_at_ = now + backplane::kGateSilence;
    } else if (lost_at_ <= now) {
      lost_at_ = kNever;
      give_up_flows_at(tap, false, flows, now);
    }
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
      flow->remind(tap, tap.caught_up != boot_, now);
      unanswered_.push_back(untold_.back());
    }
  }
  if (!unanswered_.empty()) {
    return true;
  }
  untold_.shrink_to_fit();
  tap.caught_up = boot_;
  return false;
}

}  // namespace refract::relay
