#include "checker/answers.hpp"

#include <algorithm>
#include <utility>

namespace checker {
namespace {

// A client that gets no answer backs off, so this keeps every try.
constexpr Time kSameTry = kSecond / 10;

}  // namespace

void Answers::client_sent(const Packet& packet) {
  if (packet.has(kRst)) {
    return;
  }
  while (!recent_.empty() && recent_.front().time < packet.time - kLatest) {
    recent_.pop_front();
  }
  if (packet.has(kAck)) {
    recent_.push_back({packet.ack, packet.time});
  }
  const auto end = static_cast<uint32_t>(packet.seq + packet.length());
  if (ends_.empty() || distance(ends_.back().number, end) > 0) {
    ends_.push_back({end, packet.time});
  }
  if (packet.length() > 0 && (unanswered_.empty() || packet.time > unanswered_.back() + kSameTry)) {
    unanswered_.push_back(packet.time);
  }
}

std::optional<Time> Answers::cause_of_reset(const Packet& reset) {
  const auto cause = std::ranges::find_if(recent_, [&](const Sent& each) {
    return each.number == reset.seq && each.time >= reset.time - kLatest;
  });
  if (cause == recent_.end()) {
    return std::nullopt;
  }
  const Time time = cause->time;
  recent_.erase(cause);
  return time;
}

std::optional<Time> Answers::cause_of_acknowledgement(const Packet& packet) {
  while (ends_.size() > 1 && distance(ends_.front().number, packet.ack) > 0) {
    ends_.pop_front();
  }
  return ends_.empty() || distance(ends_.front().number, packet.ack) > 0
             ? std::nullopt
             : std::optional(ends_.front().time);
}

std::vector<Time> Answers::take_unanswered(Time time) {
  std::erase_if(unanswered_, [&](Time each) { return each >= time - kLatest; });
  return std::exchange(unanswered_, {});
}

}  // namespace checker
