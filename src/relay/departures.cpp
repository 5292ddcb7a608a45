#include "relay/departures.hpp"

namespace refract::relay {
namespace {

constexpr Duration kSampleInterval = 30ms;
constexpr size_t kEnoughSamples = 5;
// More than this is a stall or a queue, which may be gone for the next packet. To make up for it
// would send that one sooner than the decoy could have.
constexpr Duration kLongestWakeUp = 250us;

Duration longest_way(const Port::Tap& gate) { return gate.round_trip / 2 + kLongestWakeUp; }

}  // namespace

void Departures::sample(Port::Tap& gate, Instant due, Instant now) {
  Gate& known = gates_[gate.id];
  if (known.sent + kSampleInterval <= now) {
    known.due = due;
    known.sent = now;
    port_.ping(gate, now, due);
  }
}

void Departures::handle_pong(const Port::Tap& gate, const backplane::Message& pong) {
  Gate& known = gates_[gate.id];
  if (pong.as<backplane::Pong>()->echo == known.sent) {
    const Duration delay = std::min(gate.to_local(pong.header.time) - known.due, longest_way(gate));
    known.delay.add(delay);
    known.step.add(abs(delay - std::exchange(known.last, delay)));
  }
}

Duration Departures::to_gate(const Port::Tap& gate) const {
  const auto known = gates_.find(gate.id);
  const bool measured = known != gates_.end() && known->second.delay.size() >= kEnoughSamples;
  // The samples may be from a time when the backplane was slower than it is now.
  return measured ? std::min(known->second.delay.value(), longest_way(gate)) : gate.round_trip / 2;
}

Duration Departures::step(const Port::Tap& gate) const {
  const auto known = gates_.find(gate.id);
  const bool measured = known != gates_.end() && known->second.step.size() >= kEnoughSamples;
  return measured ? known->second.step.value() : 0ns;
}

}  // namespace refract::relay
