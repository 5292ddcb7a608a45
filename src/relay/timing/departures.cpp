#include "relay/timing/departures.hpp"

namespace refract::relay {
namespace {

constexpr Duration kSampleInterval = 30ms;
constexpr size_t kEnoughSamples = 5;
// More than this is a stall or a queue, which may be gone for the next packet. To make up for it
// would send that one sooner than the decoy could have.
constexpr Duration kLongestWakeUp = 250us;

}  // namespace

void Departures::sample(Tap& gate, Instant due, Instant now) {
  Gate& known = gates_[gate.id];
  if (known.sent + kSampleInterval <= now) {
    known.due = due;
    known.sent = now;
    port_.ping(gate, now, due);
  }
}

void Departures::handle_pong(const Tap& gate, const backplane::Message& pong) {
  Gate& known = gates_[gate.id];
  const Instant echo = pong.as<backplane::Pong>()->echo;
  known.calm.add(gate.round_trip, echo);
  if (echo == known.sent) {
    known.latest = gate.to_local(pong.header.time) - known.due;
    const Duration delay =
        std::min(known.latest, known.calm.value(gate.round_trip) / 2 + kLongestWakeUp);
    known.delay.add(delay);
    known.step.add(abs(delay - std::exchange(known.last, delay)));
  }
}

Duration Departures::to_gate(const Tap& gate) const {
  const auto known = gates_.find(gate.id);
  const Duration way =
      (known == gates_.end() ? gate.round_trip : known->second.calm.value(gate.round_trip)) / 2;
  // No backplane that serves is so long. It is a queue, and may stand on the way back alone.
  if (2 * way > backplane::kSilence) {
    return 0ns;
  }
  if (known == gates_.end()) {
    return way;
  }
  const Median& delay = known->second.delay;
  // The samples may be from a time when the backplane was slower than it is now.
  return delay.size() >= kEnoughSamples ? std::min(delay.value(), way + kLongestWakeUp) : way;
}

Duration Departures::latest(const Tap& gate) const {
  const auto known = gates_.find(gate.id);
  return known == gates_.end() ? gate.round_trip / 2 : known->second.latest;
}

Duration Departures::step(const Tap& gate) const {
  const auto known = gates_.find(gate.id);
  const bool measured = known != gates_.end() && known->second.step.size() >= kEnoughSamples;
  return measured ? known->second.step.value() : 0ns;
}

}  // namespace refract::relay
