#include "tap/liveness.hpp"

namespace refract::tap {
namespace {

constexpr Duration kProbeInterval = 5ms;
constexpr unsigned kProbes = 6;
// The probes are over when a shard's patience is, even if the first is an interval late.
constexpr Duration kProbingTime = (kProbes + 1) * kProbeInterval;
// A relay that has been heard this lately is not probed.
constexpr Duration kQuiet = backplane::kOwnerSilence - kProbingTime;
static_assert(kQuiet > 3 * backplane::kPingInterval / 2, "a punctual owner must draw no probe");

}  // namespace

void Liveness::Relay::hear(Instant time) {
  if (time > heard) {
    heard = time;
    unanswered = 0;
    is_stalled = false;
  }
}

void Liveness::handle_timer(Instant now) {
  if (now < next_timer_) {
    return;
  }
  read_shards(now);
  Instant next = now + kQuiet;
  for (auto& [id, relay] : relays_) {
    if (relay.expected == kNever) {
      continue;
    }
    const Instant suspect_at = std::max(relay.expected - kProbingTime, relay.heard + kQuiet);
    next = std::min(next, suspect_at);
    if (relay.unanswered == kProbes) {
      give_up(id, now);
    } else if (suspect_at <= now) {
      if (relay.is_stalled) {
        relay.heard = now;
      } else {
        ++relay.unanswered;
      }
      prober_.probe(id, relay.control_port);
    }
  }
  next_timer_ = std::max(next, now + kProbeInterval);
}

void Liveness::handle_answer(uint16_t relay, bool is_listening, Instant now) {
  if (is_listening) {
    relays_[relay].hear(now);
    relays_[relay].is_stalled = true;
    // The backplane itself may have stalled, and held the answers up.
    for (const uint16_t index : shared_.relays.view()) {
      if (Peer& shard = shared_.peer(index); shard.id.node == relay) {
        shard.gone_after = {};
      }
    }
  } else {
    give_up(relay, now);
  }
}

void Liveness::read_shards(Instant now) {
  for (auto& [id, relay] : relays_) {
    relay.expected = kNever;
  }
  for (const uint16_t index : shared_.relays.view()) {
    const Peer& shard = shared_.peer(index);
    if (shard.is_live(now)) {
      Relay& relay = relays_[shard.id.node];
      relay.control_port = shard.endpoint();
      relay.control_port.port -= shard.id.shard;
      relay.expected = std::min(relay.expected, shard.heard + shard.patience);
      relay.hear(shard.heard);
    }
  }
}

// A shard that has just spoken has started again, or outlived the answer.
void Liveness::give_up(uint16_t relay, Instant now) {
  for (const uint16_t index : shared_.relays.view()) {
    Peer& shard = shared_.peer(index);
    const Instant heard = shard.heard;
    if (shard.id.node == relay && heard + kQuiet <= now) {
      shard.gone_after = heard;
    }
  }
}

}  // namespace refract::tap
