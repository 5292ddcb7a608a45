#include "tap/liveness.hpp"

#include "tap/relay_choice.hpp"
#include "wire/absence.hpp"

namespace refract::tap {
namespace {

constexpr Duration kProbeInterval = 5ms;
constexpr unsigned kProbes = 6;
// The probes are over when a shard's patience is, even if the first is an interval late.
constexpr Duration kProbingTime = (kProbes + 1) * kProbeInterval;
// A relay that has been heard this lately is not probed.
constexpr Duration kQuiet = backplane::kOwnerSilence - kProbingTime;
static_assert(kQuiet > 3 * backplane::kPingInterval / 2, "a punctual owner must draw no probe");
// Enough to ask the other taps about a silent shard three times.
constexpr Duration kTimeToAsk = 600ms;
// Once a stalled relay has lost its flows.
constexpr Duration kStallProbeInterval = 200ms;
// Once it has been silent for kRelayGone.
constexpr Duration kSilenceProbeInterval = 500ms;

}  // namespace

void Liveness::Relay::hear(Instant time) {
  if (time > heard) {
    heard = time;
    unanswered = 0;
    is_stalled = false;
  }
}

Duration Liveness::Relay::slowest_answer(Instant now) const {
  constexpr Duration kMemory = 10s;
  return now - slowest_at < kMemory ? slowest : 0s;
}

void Liveness::handle_timer(Instant now) {
  if (now < next_timer_) {
    return;
  }
  read_shards(now);
  count_silences();
  Instant next = now + kQuiet;
  for (auto& [id, relay] : relays_) {
    if (relay.expected == kNever) {
      follow_stall(id, relay, now);
      continue;
    }
    const Instant suspect_at = std::max(relay.expected - kProbingTime, relay.heard + kQuiet);
    next = std::min(next, suspect_at);
    if (relay.unanswered == kProbes) {
      if (relay.probed + 2 * relay.slowest_answer(now) <= now) {
        give_up(id, now);
      }
    } else if (suspect_at <= now) {
      if (relay.is_stalled) {
        relay.heard = now;
      } else {
        ++relay.unanswered;
      }
      relay.probed = now;
      prober_.probe(id, relay.control_port);
    }
  }
  next_timer_ = std::max(next, now + kProbeInterval);
}

// Its kernel is asked until it refuses, even if the silence began while this daemon was away.
void Liveness::follow_stall(uint16_t id, Relay& relay, Instant now) {
  const Duration interval =
      relay.missed_for < kRelayGone ? kStallProbeInterval : kSilenceProbeInterval;
  if (relay.missed_for >= kStallProbeInterval && !relay.has_refused &&
      (relay.is_stalled || now - relay.heard >= Peer::kLongestStall) &&
      now - relay.probed >= interval) {
    relay.probed = now;
    prober_.probe(id, relay.control_port);
  }
}

void Liveness::handle_answer(const Answer& answer, Instant now) {
  for (const uint16_t index : shared_.relays.view()) {
    if (Peer& shard = shared_.peer(index); shard.id.node == answer.relay) {
      shard.kernel_answered = now;
      shard.listened = answer.is_listening ? now : Instant();
    }
  }
  if (answer.is_listening) {
    Relay& relay = relays_[answer.relay];
    relay.hear(now);
    relay.is_stalled = true;
    if (answer.round_trip >= relay.slowest_answer(now)) {
      relay.slowest = answer.round_trip;
      relay.slowest_at = now;
    }
    // The backplane itself may have stalled, and held the answers up.
    for (const uint16_t index : shared_.relays.view()) {
      if (Peer& shard = shared_.peer(index); shard.id.node == answer.relay) {
        shard.gone_after = {};
      }
    }
  } else {
    const Relay& relay = relays_[answer.relay];
    give_up(answer.relay, now);
    // It has died in its stall, so all of that now counts as silence.
    for (const uint16_t index : shared_.relays.view()) {
      if (Peer& shard = shared_.peer(index); relay.is_stalled && shard.id.node == answer.relay) {
        shard.missed_for = now - std::max(shard.heard, shard.heard_elsewhere);
      }
    }
  }
}

void Liveness::read_shards(Instant now) {
  for (auto& [id, relay] : relays_) {
    relay.expected = kNever;
    relay.missed_for = Duration::max();
    relay.has_refused = true;
  }
  for (const uint16_t index : shared_.relays.view()) {
    const Peer& shard = shared_.peer(index);
    Relay& relay = relays_[shard.id.node];
    relay.control_port = shard.endpoint();
    relay.control_port.port -= shard.id.shard;
    relay.missed_for = std::min(relay.missed_for, shard.missed_for);
    relay.has_refused &= has_refused(shard);
    if (shard.is_live(now)) {
      relay.expected = std::min(relay.expected, shard.heard + shard.patience);
      relay.hear(shard.heard);
    }
  }
}

// A gap in which the tap hears no shard may be its own fault, and does not count. A shard may have
// come back in it, and has as long again to be heard. A daemon that was away has asked no other tap
// meanwhile, and likewise has as long again for that, up to kTimeToAsk.
void Liveness::count_silences() {
  const Instant last = shared_.shards_heard;
  raw::fence();
  const Instant resumed = std::min(std::max<Instant>(counted_to_, shared_.steady_since), last);
  const Duration gap = resumed - std::exchange(counted_to_, last);
  const Duration step = last - resumed;
  const Duration most =
      step > backplane::kSilence ? kRelayGone - std::min(step, kTimeToAsk) : Duration::max();
  for (const uint16_t index : shared_.relays.view()) {
    Peer& shard = shared_.peer(index);
    Instant alive = std::max(shard.heard, shard.heard_elsewhere);
    if (last - alive >= Peer::kLongestStall) {
      const Relay& relay = relays_[shard.id.node];
      alive = relay.expected == kNever ? std::max(alive, shard.listened) : alive;
    }
    const Duration silence = last - alive;
    const Duration before = std::max(std::min(shard.missed_for, kRelayGone - gap), 0ns);
    shard.missed_for = std::min({before + step, silence, most});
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
