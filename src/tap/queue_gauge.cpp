#include "tap/queue_gauge.hpp"

namespace refract::tap {
namespace {

using backplane::QueueReading;

constexpr size_t kMostFlows = 8192;
constexpr Duration kLongestSilence = 5s;
// The quickest of fewer packets has most likely waited too.
constexpr unsigned kFewestSteps = 4;
// Two clocks drift apart by less than one part in so many.
constexpr int kMostDrift = 5000;
// Timestamps count milliseconds.
constexpr Duration kMeanRounding = 500us;
// A longer wait shows a clock of another rate.
constexpr Duration kLongestWait = 400ms;
// Relays hear of a decoy while this share of its steps have a queue, and for long enough after that
// to learn that it has gone.
constexpr double kOften = 0.15;
constexpr double kStepsRemembered = 32;
constexpr Duration kAftermath = 10s;

// It takes half of a decoy's flows to fake a queue.
uint16_t take_median(std::vector<Duration>& waits) {
  if (waits.empty()) {
    return QueueReading::kUnknown;
  }
  const auto middle = waits.begin() + (std::ssize(waits) - 1) / 2;
  std::ranges::nth_element(waits, middle);
  const auto units = static_cast<uint16_t>(*middle / QueueReading::kUnit);
  waits.clear();
  return units;
}

}  // namespace

std::optional<Duration> QueueGauge::Trips::add(Duration trip, Instant step) {
  const Duration elapsed = step - std::exchange(step_, step);
  least_ = steps_ == 0 ? trip : std::min(trip, least_ + elapsed / kMostDrift);
  // The rest of a burst waits behind its own first packet.
  if (elapsed == 0ns || ++steps_ < kFewestSteps || trip - least_ > kLongestWait) {
    return std::nullopt;
  }
  return std::max(trip - least_ - kMeanRounding, 0ns);
}

void QueueGauge::add(uint64_t flow_name, const IpAddress& decoy, const tcp::Sighting& seen,
                     const std::optional<tcp::Reaction>& reaction) {
  if (seen.at >= step_ + QueueReading::kStep) {
    end_step(seen.at);
  }
  if (seen.header.has(tcp::kSyn | tcp::kFin | tcp::kRst)) {
    flows_.erase(flow_name);
  }
  if (!seen.header.timestamps || seen.header.has(tcp::kFin | tcp::kRst) ||
      (flows_.size() == kMostFlows && !flows_.contains(flow_name))) {
    return;
  }
  const uint32_t stamp = seen.header.timestamps->value;
  Flow& flow = flows_.try_emplace(flow_name, Flow{.first_stamp = stamp}).first->second;
  Decoy& waits = decoys_[decoy];
  flow.heard = waits.heard = seen.at;
  const Duration back =
      seen.at.time_since_epoch() - 1ms * static_cast<int32_t>(stamp - flow.first_stamp);
  if (const auto wait = flow.back.add(back, step_)) {
    waits.back.push_back(*wait);
  }
  // Only the kernel answers at once. Behind a short segment, the server's program had run dry.
  using enum tcp::Reaction::Kind;
  if (reaction && (reaction->kind == kHandshake || (reaction->kind == kRelease && flow.was_full))) {
    if (const auto wait = flow.up.add(reaction->delay - back, step_)) {
      waits.up.push_back(*wait);
    }
  }
  if (seen.length > 0) {
    flow.was_full = seen.length == flow.longest;
    flow.longest = std::max(flow.longest, seen.length);
  }
}

void QueueGauge::end_step(Instant now) {
  Writer readings;
  for (auto& [decoy, waits] : decoys_) {
    if (waits.back.empty() && waits.up.empty()) {
      continue;
    }
    const QueueReading reading{decoy, take_median(waits.up), take_median(waits.back)};
    const bool has_queue = std::max(QueueReading::wait(reading.up),
                                    QueueReading::wait(reading.back)) > QueueReading::kNoise;
    waits.queued += ((has_queue ? 1 : 0) - waits.queued) / kStepsRemembered;
    waits.tell_until = waits.queued > kOften ? now + kAftermath : waits.tell_until;
    if (now < waits.tell_until) {
      readings.bytes(backplane::bytes_of(reading));
    }
  }
  tell(readings.view(), now);
  step_ = now;
  if (now >= sweep_at_) {
    sweep_at_ = now + 1s;
    std::erase_if(flows_, [&](const auto& at) { return at.second.heard < now - kLongestSilence; });
    std::erase_if(decoys_, [&](const auto& at) { return at.second.heard < now - 1min; });
  }
}

// A shard pings the gates of its flows at every interval, and other taps seldom. So there are
// about as many reports as pings.
void QueueGauge::tell(ByteView readings, Instant now) {
  constexpr size_t kMost = backplane::kMaxBody / sizeof(QueueReading) * sizeof(QueueReading);
  while (!readings.empty()) {
    const ByteView some = readings.first(std::min(readings.size(), kMost));
    readings = readings.subspan(some.size());
    for (const uint16_t place : shared_.relays.view()) {
      if (Peer& shard = shared_.peer(place);
          shard.is_prompt(now) && now - shard.heard < 2 * backplane::kPingInterval) {
        courier_.send(shard, backplane::Kind::kQueues, step_ + QueueReading::kStep / 2, some);
      }
    }
  }
}

}  // namespace refract::tap
