#include "relay/speaking/stragglers.hpp"

#include <bit>

namespace refract::relay {
namespace {

using backplane::DecoyPath;

constexpr size_t kMostWaiting = 4096;
constexpr int kJitterSteps = 256;

// With no socket to remember one, Linux takes the label from a keyed hash of the flow.
uint32_t flow_label_of(const FlowKey& key, const crypto::Key& secret) {
  const crypto::Key hash = crypto::derive(secret, "flow label", {backplane::bytes_of(key)});
  return 1 + Reader(hash).u32() % 0xfffff;
}

}  // namespace

DecoyPath path_of(const tcp::Distance& distance, uint8_t ttl) {
  const int64_t units = distance.round_trip() / DecoyPath::kUnit + 1;
  const int64_t steps = kJitterSteps * distance.jitter / (units * DecoyPath::kUnit);
  return {.round_trip = static_cast<uint16_t>(std::min<int64_t>(units, UINT16_MAX)),
          .jitter = static_cast<uint8_t>(std::min<int64_t>(steps, UINT8_MAX)),
          .ttl = ttl};
}

// RFC 9293 section 3.10.7.1
void Stragglers::answer(const backplane::Message& straggler, const Tap& tap, Instant now) {
  const auto segment = tcp::parse_segment(straggler.body);
  if (segment) {
    tell_gate(*segment, tap, now);
  }
  if (!segment || segment->has(tcp::kRst | tcp::kSyn) || resets_.size() >= kMostWaiting) {
    return;
  }
  const auto path = std::bit_cast<DecoyPath>(straggler.header.number);
  const FlowKey key{segment->source, segment->destination};
  tcp::Header reset = segment->has(tcp::kAck)
                          ? tcp::Header{.seq = segment->ack, .flags = tcp::kRst}
                          : tcp::Header{.ack = segment->end(), .flags = tcp::kRst | tcp::kAck};
  reset.ttl = path.ttl;
  reset.flow_label = flow_label_of(key, context_.settings->backplane_key());

  const Duration least = path.round_trip * DecoyPath::kUnit;
  const tcp::Distance distance{.jitter = least * path.jitter / kJitterSteps};
  const Duration takes =
      least + distance.draw_jitter(context_.random) + distance.draw_jitter(context_.random);
  const Instant passed = straggler.header.time;
  resets_.emplace(tap.passed_at(passed, now) + takes - context_.departures.to_gate(tap),
                  Reset{tap.id, backplane::reset_number(passed + takes),
                        tcp::to_packet({reset, key.decoy, key.client})});
  schedule();
}

// The tap may have closed the flow because it does not hear the owner, while the gate still does.
// Nothing may follow the RST, and we do not know which tap the gate is.
void Stragglers::tell_gate(tcp::Segment segment, const Tap& closer, Instant now) {
  segment.payload = {};
  const Bytes headers = tcp::to_packet(segment);
  for (Tap* tap : context_.group.carrying(segment.source.address)) {
    if (tap != &closer) {
      context_.port.send(*tap, backplane::Kind::kStraggler, 0, headers, now);
    }
  }
}

void Stragglers::handle_timer(Instant now) {
  const auto due = resets_.extract(resets_.begin());
  const Reset& reset = due.mapped();
  if (Tap* tap = context_.port.find(reset.tap)) {
    const MutableBytes room = context_.port.prepare(*tap, reset.packet.size(), due.key());
    std::ranges::copy(reset.packet, room.begin());
    context_.port.seal(*tap, backplane::Kind::kReset, reset.number, room, now);
  }
  schedule();
}

void Stragglers::schedule() {
  wake_at(resets_.empty() ? kNever : resets_.begin()->first - Departures::kLongestLead);
}

}  // namespace refract::relay
