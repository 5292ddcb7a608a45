#include "sim/world/server_view.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace refract::sim {
namespace {

// A path's round trip is estimated, and its jitter is played either way.
constexpr Duration kTolerance = 1ms;
// A kernel answers at once.
constexpr Duration kLatestAnswer = 1s;
// More packets than any window holds.
constexpr int kMostLost = 4096;

}  // namespace

void ServerView::client_sent(const tcp::Segment& segment, Instant now) {
  for (; !from_client_.empty() && from_client_.front().time < now - 2 * kLatestAnswer;
       from_client_.pop_front()) {
    const tcp::Seq end = from_client_.front().end;
    earlier_end_ = std::max(earlier_end_.value_or(end), end);
  }
  if (!segment.has(tcp::kRst)) {
    from_client_.push_back({segment, segment.end(), now});
  }
}

std::string_view ServerView::server_sent(const tcp::Segment& segment, Instant now,
                                         Duration round_trip, Duration stood) {
  if (segment.has(tcp::kSyn) && !syn_ack_) {
    syn_ack_ = segment;
  }
  while (!from_server_.empty() && from_server_.front().time < now - kReordering - stood) {
    from_server_.pop_front();
  }
  if (!syn_ack_ || is_copy(segment, now)) {
    return {};
  }
  from_server_.push_back({segment, segment.end(), now});
  const Instant latest_cause = now - round_trip + kTolerance;
  const std::string_view flaw = segment.flags == tcp::kRst
                                    ? check_answer(segment, latest_cause)
                                    : check_socket(segment, now, latest_cause);
  if (segment.has(tcp::kRst)) {
    socket_gone_ = std::min(socket_gone_, now);
  }
  return segment.ttl != syn_ack_->ttl ? "another TTL than the decoy's" : flaw;
}

// Resets in answer to like segments are alike, so only one that has no segment left is a copy.
bool ServerView::is_copy(const tcp::Segment& segment, Instant now) const {
  const auto waits = [&](const Passed& each) {
    return !each.answered && each.header.ack == segment.seq && each.time > now - kLatestAnswer;
  };
  return std::ranges::any_of(from_server_,
                             [&](const Passed& each) { return each.header == segment; }) &&
         (segment.flags != tcp::kRst || std::ranges::none_of(from_client_, waits));
}

// RFC 9293, 3.10.7.1: with no socket, each segment draws one reset at its acknowledgement number.
std::string_view ServerView::check_answer(const tcp::Segment& reset, Instant latest_cause) {
  const auto cause = std::ranges::find_if(from_client_, [&](const Passed& each) {
    return !each.answered && each.header.has(tcp::kAck) && each.header.ack == reset.seq &&
           each.time > latest_cause - kLatestAnswer;
  });
  if (cause == from_client_.end()) {
    return "a reset with no ACK that answers no segment";
  }
  cause->answered = true;
  if (reset.ip_id != 0 || reset.window != 0 || reset.ack.value != 0 || reset.timestamps ||
      !reset.payload.empty() || !reset.dont_fragment) {
    return "a reset with no ACK whose headers are a socket's";
  }
  return cause->time > latest_cause ? "a reset sooner than the decoy could answer" : "";
}

std::string_view ServerView::check_socket(const tcp::Segment& segment, Instant now,
                                          Instant latest_cause) {
  if (socket_gone_ < now - kReordering) {
    return "a socket's packet after a reset";
  }
  const auto reaches = [&](const Passed& each) { return each.end >= segment.ack; };
  if (!earlier_end_ || *earlier_end_ < segment.ack) {
    const auto cause = std::ranges::find_if(from_client_, reaches);
    if (cause == from_client_.end()) {
      return "an acknowledgement of bytes that were never sent";
    }
    if (cause->time > latest_cause) {
      return "an acknowledgement sooner than the decoy could answer";
    }
  }
  if (segment.source.address.is_v4() && !follows_in_ip_id(segment.ip_id)) {
    return "an IP ID that no loss explains";
  }
  if (!segment.timestamps) {
    return "a socket's packet with no timestamp";
  }
  const Passed before = newest_.value_or(Passed{segment, {}, now});
  const auto ticks =
      static_cast<int32_t>(segment.timestamps->value - before.header.timestamps->value);
  if (!follows_in_flow_label(segment.flow_label, now)) {
    return "a flow label that it had left";
  }
  if (ticks >= 0) {
    newest_ = {segment, segment.end(), now};
  }
  if (ticks * 1ms < -kReordering || ticks * 1ms > now - before.time + 250ms) {
    return "a timestamp off the decoy's clock";
  }
  return ticks > 0 && segment.ack < before.header.ack ? "an acknowledgement that goes back" : "";
}

// A new label is drawn at random, so none comes back. Those that come together have no order.
bool ServerView::follows_in_flow_label(uint32_t label, Instant now) {
  const auto known = std::ranges::find(labels_, label, &std::pair<uint32_t, Instant>::first);
  if (known == labels_.end()) {
    labels_.emplace_back(label, now);
    return true;
  }
  const Instant newest = labels_.back().second;
  return std::min(now - newest, newest - known->second) <= kReordering;
}

// Linux gives 0 to what it sends without a full socket, and counts up in between.
bool ServerView::follows_in_ip_id(uint16_t ip_id) {
  if (ip_id == 0) {
    return true;
  }
  const int step = ip_ids_seen_++ == 0 ? 1 : static_cast<int16_t>(ip_id - highest_ip_id_);
  if (step > 0) {
    // A count that wraps passes 0, which is left out above.
    ip_id_span_ += step - (ip_id < std::exchange(highest_ip_id_, ip_id) ? 1 : 0);
  }
  const auto has_it = [&](const Passed& each) { return each.header.ip_id == ip_id; };
  const auto overtook = [&](const Passed& each) {
    return each.header.ip_id != 0 && static_cast<int16_t>(each.header.ip_id - ip_id) > 0;
  };
  return step > 0 ? step <= kMostLost
                  : std::ranges::count_if(from_server_, has_it) == 1 &&
                        std::ranges::any_of(from_server_, overtook);
}

}  // namespace refract::sim
