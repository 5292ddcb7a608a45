#include "relay/taps/catch_up.hpp"

namespace refract::relay {
namespace {

constexpr size_t kWindow = 128;

}  // namespace

bool CatchUp::advance(const RouteGroup& group, Tap& tap, FlowTable& flows, Instant now) {
  if (const std::pair asked(tap.mark(), group.epoch()); asked != asked_) {
    asked_ = asked;
    behind_ = true;
  }
  if (!tap.is_live(now) || tap.channel.boot == 0) {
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
      flow->remind(tap, tap.caught_up() != tap.mark(), now);
      unanswered_.push_back(untold_.back());
    }
  }
  if (!unanswered_.empty()) {
    return true;
  }
  untold_.shrink_to_fit();
  RouteGroup::note_caught_up(tap);
  return false;
}

}  // namespace refract::relay
