#include "client/planning/call.hpp"

namespace refract::client {
namespace {

// A run is steady once it has had so many datagrams within kMemory. Those that come together count
// only up to kMostOfABurst, so that a batch of queries is no call. kMemory spans two records of an
// idle tunnel, since those are all that shows of a run from the relay.
constexpr uint64_t kLeastRun = 20;
constexpr uint64_t kMostOfABurst = 10;
constexpr Duration kBurst = 200ms;
constexpr Duration kMemory = kLongestSilence + 450ms;
// Fewer will do in two bursts on end, so that a call need not lose its first half second.
constexpr uint64_t kLeastDenseRun = 12;
// It has stopped after a pause of this length.
constexpr Duration kPause = 1s;

// Records are not evenly long, so room is planned for this many times a call's bytes.
constexpr float kHeadroom = 1.5F;
// In bytes a second. A faster run is bought this one's room.
constexpr float kFastestCall = 125'000;
constexpr Duration kCallStagger = 40ms;

// For a datagram outside a call.
constexpr Duration kAnswerWait = 1500ms;
constexpr Duration kLoneOutlook = 1s;
constexpr Duration kLoneStagger = 700ms;
// Long enough to set a call up.
constexpr Duration kOpening = 15s;

}  // namespace

bool CallPlanner::Meter::observe(const tunnel::DatagramTraffic& traffic, Instant now) {
  const tunnel::DatagramTraffic before = std::exchange(seen_, traffic);
  while (!bursts_.empty() && bursts_.front().began < now - kMemory) {
    bursts_.pop_front();
  }
  if (traffic.bytes == before.bytes) {
    return false;
  }
  if (bursts_.empty() || bursts_.back().began <= now - kBurst) {
    bursts_.push_back({now});
  }
  bursts_.back().count += traffic.count - before.count;
  bursts_.back().bytes += traffic.bytes - before.bytes;
  return true;
}

bool CallPlanner::Meter::is_steady(Instant now) const {
  uint64_t count = 0;
  uint64_t dense = 0;
  for (const Burst& burst : bursts_) {
    count += std::min(burst.count, kMostOfABurst);
    dense += burst.began > now - 2 * kBurst ? std::min(burst.count, kMostOfABurst) : 0;
  }
  return (count >= kLeastRun || dense >= kLeastDenseRun) && now < bursts_.back().began + kPause;
}

// The highest of any span up to now, so that a call which has just begun counts in full.
float CallPlanner::Meter::bytes_per_second(Instant now) const {
  float bytes = 0;
  float highest = 0;
  for (auto burst = bursts_.rbegin(); burst != bursts_.rend(); ++burst) {
    bytes += static_cast<float>(burst->bytes);
    highest = std::max(highest, bytes / ratio(std::max(now - burst->began, 2 * kBurst), 1s));
  }
  return is_steady(now) ? std::min(highest, kFastestCall) : 0;
}

void CallPlanner::observe(const tunnel::Tunnel& tunnel, Instant now) {
  if (down_.observe(tunnel.datagrams_received(), now)) {
    awaits_answer_until_ = down_.pending() > 0 ? now + kAnswerWait : now;
  }
  if (up_.observe(tunnel.datagrams_sent(), now) || up_.pending() > 0) {
    awaits_answer_until_ = now + kAnswerWait;
  }
  waiting_ = static_cast<float>(up_.pending());
  if (needs_room(now)) {
    waiting_ += std::min(static_cast<float>(tunnel.unsent()), kLineBytes);
  }
}

void CallPlanner::expect_answer(Instant now) {
  opened_ = now;
  awaits_answer_until_ = now + kAnswerWait;
}

bool CallPlanner::can_wait(Instant now) const { return !in_call(now) && opened_ < now - kOpening; }

bool CallPlanner::needs_room(Instant now) const {
  return now < awaits_answer_until_ || in_call(now);
}

std::optional<goal::Call> CallPlanner::call_goal(const Forecast& supply, Instant now) const {
  if (!in_call(now) || now < last_chosen_ + kCallStagger) {
    return std::nullopt;
  }
  return goal::Call{kHeadroom * up_.bytes_per_second(now), kHeadroom * down_.bytes_per_second(now),
                    waiting_, supply};
}

bool CallPlanner::lacks_room(const Forecast& supply, Instant now) const {
  return needs_room(now) && now >= last_chosen_ + kLoneStagger &&
         (total(supply.up, kLoneOutlook) < waiting_ ||
          total(supply.down, kLoneOutlook) < kDatagramBytes);
}

}  // namespace refract::client
