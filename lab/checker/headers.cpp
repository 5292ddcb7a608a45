#include "checker/headers.hpp"

#include <algorithm>

namespace checker {
namespace {

constexpr Time kTick = kSecond / 1000;
// No link varies by so much.
constexpr Time kMostEarly = kSecond / 4;
// A relay may be paused for a second between making a packet and sending it, and a machine stall.
constexpr Time kMostLate = 2 * kSecond;
// A server's processors can overtake each other, by a few packets.
constexpr Time kOvertaking = kSecond / 1000;
constexpr uint16_t kMostOvertaken = 64;
// More packets than any window holds.
constexpr uint16_t kMostLost = 4096;

}  // namespace

int64_t ServerHeaders::window(const Packet& packet) const {
  return int64_t{packet.window} << (packet.has(kSyn) ? 0 : window_scale_);
}

// How far the window's right edge has moved since the last packet.
int64_t ServerHeaders::edge_step(const Packet& packet) const {
  return distance(last_->ack, packet.ack) + window(packet) - window(*last_);
}

// Only an IP ID can show that a packet is late and not stale. Without one, time has to do. But two
// marked frames are of one real socket, so the one that is behind was sent first, if it is ahead in
// nothing; and its machine may have stalled with it.
bool ServerHeaders::was_overtaken(const Packet& packet, Findings& findings) {
  const bool of_one_socket = last_ && last_->marked && packet.marked;
  const Time longest = of_one_socket ? kMostLate : kOvertaking;
  std::erase_if(skipped_, [&](const auto& each) { return each.second < packet.time - longest; });
  if (!last_ || packet.ttl != last_->ttl) {
    return false;
  }
  if (packet.ip_id) {
    const auto late = skipped_.extract(*packet.ip_id);
    if (late && std::ranges::count(skipped_, late.mapped(), &Skipped::value_type::second) == 0) {
      findings.mends_skip = late.mapped();
    }
    return !late.empty();
  }
  const int64_t ticks = distance(last_->timestamp.value_or(0), packet.timestamp.value_or(0));
  const int64_t acknowledged = distance(last_->ack, packet.ack);
  const bool is_behind = distance(last_->seq, packet.seq) < 0 ||
                         (of_one_socket && acknowledged <= 0 &&
                          (acknowledged < 0 || ticks < 0 || edge_step(packet) < 0));
  return is_behind && packet.time - last_->time < longest &&
         packet.flow_label == last_->flow_label && ticks <= 0 && -ticks * kTick <= longest;
}

// A new label is drawn at random, so none comes back. But a receiver that holds a full segment for
// merging lets one with another label overtake it, so labels that come together have no order.
bool ServerHeaders::keeps_flow_label(const Packet& packet) {
  const auto [label, is_new] = flow_labels_.try_emplace(packet.flow_label, packet.time);
  relabelled_ = is_new ? packet.time : relabelled_;
  return std::min(packet.time - relabelled_, relabelled_ - label->second) < kOvertaking;
}

bool ServerHeaders::keeps_time(const Packet& packet) {
  const uint32_t timestamp = packet.timestamp.value_or(0);
  const Time early =
      distance(quickest_timestamp_, timestamp) * kTick - (packet.time - quickest_time_);
  if (early > 0) {
    quickest_time_ = packet.time;
    quickest_timestamp_ = timestamp;
  }
  // The decoy's own frame can only show that a link held up the earlier ones.
  return (packet.marked || early < kMostEarly) && early > -kMostLate;
}

bool ServerHeaders::fits_no_socket(const Packet& reset) const {
  return last_ && reset.flags == kRst && reset.ttl == last_->ttl && reset.ip_id.value_or(0) == 0 &&
         (reset.flow_label == 0) == (last_->flow_label == 0) && !reset.may_fragment &&
         reset.ack == 0 && reset.window == 0 && !reset.timestamp && reset.payload.empty();
}

ServerHeaders::Findings ServerHeaders::follow(const Packet& packet) {
  Findings findings;
  if (was_overtaken(packet, findings)) {
    return findings;
  }
  const auto expect = [&](bool holds, const char* name) {
    if (!holds) {
      findings.breaks.push_back(name);
    }
  };
  if (!last_) {
    window_scale_ = packet.window_scale;
    quickest_time_ = packet.time;
    quickest_timestamp_ = packet.timestamp.value_or(0);
  } else {
    const Packet& before = *last_;
    // Linux gives IP ID 0 to what it sends without a full socket, and counts up in between.
    const bool counts = packet.ip_id.value_or(0) != 0 && before.ip_id.value_or(0) != 0;
    const auto skipped = static_cast<uint16_t>(counts ? *packet.ip_id - *before.ip_id - 1 : 0);
    findings.skips_ip_ids = skipped != 0 && skipped <= kMostLost;
    for (uint16_t i = 1; skipped <= kMostOvertaken && i <= skipped; ++i) {
      skipped_[*before.ip_id + i] = packet.time;
    }
    // The real socket's first IP ID to come need not be its first.
    const bool is_first = packet.marked && before.has(kSyn) && packet.ip_id.value_or(0) != 0;
    for (uint16_t i = 1; is_first && i <= kMostOvertaken; ++i) {
      skipped_[*packet.ip_id - i] = packet.time;
    }
    expect(skipped <= kMostLost, "break_in_ip_id");
    expect(packet.ttl == before.ttl, "break_in_ttl");
    expect(packet.traffic_class == before.traffic_class, "break_in_traffic_class");
    expect(packet.may_fragment == before.may_fragment, "break_in_dont_fragment");
    expect(distance(before.ack, packet.ack) >= 0, "break_in_ack");
    expect(packet.timestamp.has_value() == before.timestamp.has_value() &&
               (!packet.timestamp ||
                (keeps_time(packet) && distance(*before.timestamp, *packet.timestamp) >= 0)),
           "break_in_timestamp");
    // The window's right edge never retreats, but for the rounding of its scale.
    expect(edge_step(packet) > -(1 << window_scale_), "break_in_window");
    findings.changes_flow_label = packet.flow_label != before.flow_label && !before.has(kSyn);
    expect(keeps_flow_label(packet), "break_in_flow_label");
  }
  last_ = packet;
  last_->payload = {};
  return findings;
}

}  // namespace checker
