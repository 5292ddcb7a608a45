#include "relay/departures.hpp"

namespace refract::relay {
namespace {

constexpr Duration kSampleInterval = 30ms;
constexpr size_t kEnoughSamples = 5;
constexpr size_t kMemory = 128;
constexpr Duration kCloseBehind = 300us;
// Longer than a pong takes.
constexpr Duration kBetweenPings = 5ms;
// More than this is a stall or a queue, which may be gone for the next packet. To make up for it
// would send that one sooner than the decoy could have.
constexpr Duration kLongestWakeUp = 250us;

}  // namespace

void Departures::Mean::add(Duration sample) {
  samples = std::min(samples + 1, kMemory);
  value += (sample - value) / samples;
}

void Departures::sample(Port::Tap& gate, Instant due, Instant now) {
  Gate& known = gates_[gate.id];
  const bool crowded = std::exchange(known.last_due, due) + kCloseBehind > due;
  Mean& mean = crowded ? known.crowded : known.alone;
  if (mean.sampled + kSampleInterval <= now && known.sent + kBetweenPings <= now) {
    mean.sampled = now;
    known.is_crowded = crowded;
    known.due = due;
    known.sent = now;
    port_.ping(gate, now, due);
  }
}

void Departures::handle_pong(const Port::Tap& gate, const backplane::Message& pong) {
  Gate& known = gates_[gate.id];
  if (pong.as<backplane::Pong>()->echo == known.sent) {
    const Duration delay =
        std::min(gate.to_local(pong.header.time) - known.due, gate.round_trip / 2 + kLongestWakeUp);
    (known.is_crowded ? known.crowded : known.alone).add(delay);
    if (!known.is_crowded) {
      known.delay.add(delay);
      known.step.add(abs(delay - std::exchange(known.last, delay)));
    }
  }
}

Duration Departures::to_gate(const Port::Tap& gate) const {
  const auto known = gates_.find(gate.id);
  const bool measured = known != gates_.end() && known->second.alone.samples >= kEnoughSamples;
  return measured ? round<Duration>(known->second.alone.value) : gate.round_trip / 2;
}

Duration Departures::crowding(const Port::Tap& gate) const {
  const auto known = gates_.find(gate.id);
  const bool measured = known != gates_.end() && known->second.crowded.samples == kMemory;
  return measured ? round<Duration>(known->second.crowded.value) - to_gate(gate) : 0ns;
}

Duration Departures::old_to_gate(const Port::Tap& gate) const {
  const auto known = gates_.find(gate.id);
  const bool measured = known != gates_.end() && known->second.delay.size() >= kEnoughSamples;
  return measured ? known->second.delay.value() : gate.round_trip / 2;
}

Duration Departures::step(const Port::Tap& gate) const {
  const auto known = gates_.find(gate.id);
  const bool measured = known != gates_.end() && known->second.step.size() >= kEnoughSamples;
  return measured ? known->second.step.value() : 0ns;
}

}  // namespace refract::relay
