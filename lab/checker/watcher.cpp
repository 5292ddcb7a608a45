#include "checker/watcher.hpp"

namespace checker {

void Watcher::handle(Place place, const Packet& packet) {
  const bool up = place != Place::kLeavingDecoy && place != Place::kReachingCensor;
  const auto key = up ? std::pair(packet.source, packet.destination)
                      : std::pair(packet.destination, packet.source);
  auto flow = flows_.find(key);
  if (place == Place::kLeavingDecoy && packet.has(kSyn) && flow == flows_.end()) {
    earlier_.emplace(key, packet.ack - 1);
  }
  if (place == Place::kLeavingCensor && packet.has(kSyn) && !earlier_.contains({key, packet.seq})) {
    if (flow != flows_.end() && !flow->second.opened_by(packet)) {
      report_(flow->second.finish(packet.time));
      flow->second = flow->second.next(packet);
    }
    flow = flows_.try_emplace(key, packet).first;
  }
  if (flow != flows_.end()) {
    flow->second.handle(place, packet);
  }
  if (packet.time < next_sweep_) {
    return;
  }
  next_sweep_ = packet.time + kSecond;
  for (flow = flows_.begin(); flow != flows_.end();) {
    if (flow->second.is_over(packet.time)) {
      report_(flow->second.finish(packet.time));
      flow = flows_.erase(flow);
    } else {
      flow++->second.shrink(packet.time);
    }
  }
}

void Watcher::finish(Time now) {
  for (auto& [key, flow] : flows_) {
    report_(flow.finish(now));
  }
  flows_.clear();
}

}  // namespace checker
