#include "tap/roll_call.hpp"

namespace refract::tap {

RollCall::Counts RollCall::count(Instant now) {
  Counts counts;
  const auto is_live = [&](uint16_t place) {
    const Peer& peer = shared_.peer(place);
    if (peer.is_live(now) && !shared_.ready && peer.caught_up != shared_.self.boot) {
      counts.awaited = peer.id.node;
    }
    return peer.is_live(now);
  };
  counts.taps_up = std::ranges::count_if(shared_.taps.view(), is_live);
  counts.relays_up = std::ranges::count_if(shared_.relays.view(), is_live);
  // A fleet's only tap must not keep its link down just because no relay runs.
  if (counts.taps_up + counts.relays_up == 0 && !shared_.taps.view().empty()) {
    alone_at_ = now;
  }
  if (!shared_.ready && counts.awaited == 0 && now - alone_at_ >= length(counts.taps_up, now)) {
    raw::poke(shared_.ready, true);
  }
  return counts;
}

Duration RollCall::length(uint64_t taps_up, Instant now) const {
  const auto taps = shared_.taps.view();
  const auto remembers = [&](uint16_t place) {
    const Peer& tap = shared_.peer(place);
    return tap.is_live(now) && tap.ready;
  };
  return taps_up == taps.size()                 ? backplane::kRollCall
         : std::ranges::any_of(taps, remembers) ? backplane::kLongRollCall
                                                : backplane::kLongestRollCall;
}

// The first few taps in the list are our neighbours, and the others take turns.
void RollCall::ping(Copies& copies, Instant now) {
  const auto taps = shared_.taps.view();
  const Duration turn = ping_round(shared_);
  for (size_t i = 0; i < taps.size(); ++i) {
    Peer& tap = shared_.peer(taps[i]);
    const uint64_t caught_up = copies.caught_up(taps[i]);
    const bool rests = i >= kNeighbours && shared_.ready && tap.ready;
    if (i < kNeighbours) {
      watch_neighbour(neighbours_[i], tap, now);
    }
    const uint64_t seed = shared_.self.boot * tap.id.node;
    // A ping is repeated for a while, but not for good: the backplane may be congested.
    if (!rests || caught_up != tap.channel.boot ||
        backplane::is_new_turn(std::max(tap.channel.last_echo, now - backplane::kSilence), now,
                               turn, seed)) {
      const Duration patience = backplane::kSilence + (i < kNeighbours ? 0ms : turn);
      courier_.send(tap,
                    backplane::Ping{.boot = shared_.self.boot,
                                    .floor = tap.channel.window.highest(),
                                    .caught_up = caught_up,
                                    .patience_ms = static_cast<uint16_t>(patience / 1ms)},
                    now);
    }
  }
  if (!shared_.ready) {
    ask_for_pings(shared_.self.id.node, now);
  }
}

// A shard that waited for the tap's turn would lose the first flows that it asks it to watch.
void RollCall::watch_neighbour(Neighbour& neighbour, const Peer& tap, Instant now) {
  constexpr unsigned kMisses = 2;
  constexpr Duration kBetweenRequests = 1s;
  neighbour.misses = tap.channel.last_echo >= neighbour.pinged ? 0 : neighbour.misses + 1;
  neighbour.pinged = now;
  if (neighbour.misses == kMisses && tap.channel.boot != 0 && neighbour.next_request <= now) {
    neighbour.next_request = now + kBetweenRequests;
    ask_for_pings(tap.id.node, now);
  }
}

// Of our own start, only those that have yet to notice it.
void RollCall::ask_for_pings(uint16_t tap, Instant now) {
  for (const uint16_t place : shared_.relays.view()) {
    Peer& shard = shared_.peer(place);
    if (tap != shared_.self.id.node || !shard.is_live(now)) {
      courier_.send(shard, backplane::PingRequest{tap}, now);
    }
  }
}

}  // namespace refract::tap
