#pragma once

// What a tap learns from pings and pongs.

#include "tap/path/exchange.hpp"

namespace refract::tap {

inline void note_shard_heard(Shared& shared, Instant now) {
  if (!hears_relays(shared, now)) {
    shared.steady_since = now;
    // A long gap may hide a successor, which may be stalled just now.
    constexpr Duration kStall = Peer::kLongestStall - backplane::kOwnerSilence;
    const bool was_long = shared.ready && now - shared.shards_heard > kStall;
    shared.informed_at =
        std::max(shared.informed_at, now + (was_long ? +kStall : +backplane::kRollCall));
  }
  shared.shards_heard = now;
}

// Even a stale ping is answered, since the pong is how a restarted peer gets fresh again.
inline void answer_ping(Exchange& exchange, bool fresh) {
  Shared& shared = exchange.host.shared;
  Peer& from = exchange.peer();
  const auto& ping = exchange.request<backplane::Ping>();
  if (fresh) {
    from.ready &= ping.boot == from.channel.boot;
    from.channel.learn(ping.boot, ping.floor);
    reverse_ethernet(from.ethernet.data(), exchange.scratch.outer.data());
    from.round_trip_us = ping.round_trip_us;
    from.load = ping.load;
    from.accepting = ping.accepting != 0 && ping.unheard == 0;
    from.lossy = ping.lossy != 0;
    from.relays = ping.relays;
    from.edition = ping.edition;
    from.named_warden = ping.warden;
    from.vouched_through = ping.vouched_through;
    raw::fence();
    from.caught_up = ping.caught_up;
    raw::fence();
    from.memory = ping.memory;
    from.last_shard = ping.last_shard;
    from.roster = ping.whole_roster();
    // The daemon does this sum afresh at every tick, but may be away.
    if (from.is_newcomer) {
      from.is_newcomer = false;
      shared.roster += from.roster_part;
    }
    from.patience = std::max<Duration>(1ms * ping.patience_ms, backplane::kOwnerSilence);
    // A shard that does not hear us can serve no flow of ours, so it is as good as silent.
    if (ping.unheard == 0) {
      from.heard = exchange.now;
    }
    if (!from.is_tap && ping.unheard == 0) {
      note_shard_heard(shared, exchange.now);
      if (!shared.peer(shared.spare_relay).is_prompt(exchange.now)) {
        shared.spare_relay = exchange.sender;
      }
    }
  }
  const Instant echo = exchange.scratch.header.time;
  auto& pong = exchange.reply<backplane::Pong>();
  pong.boot = shared.self.boot;
  pong.floor = from.channel.floor();
  pong.echo = echo;
  pong.link_is_down = is_link_down(shared, exchange.now);
  pong.generation = raw::peek(shared.generation);
  pong.ready = pong.generation == shared.informed_generation;
  pong.has_served = shared.has_served;
}

inline void answer_warden(Exchange& exchange, bool fresh) {
  Shared& shared = exchange.host.shared;
  Peer& from = exchange.peer();
  const auto& ping = exchange.request<backplane::WardenPing>();
  if (fresh) {
    from.channel.learn(ping.boot, ping.floor);
    from.vouched_through = ping.vouched_through;
    if (ping.recall != 0) {
      shared.recall = ping.recall;
    }
  }
  const Instant echo = exchange.scratch.header.time;
  auto& pong = exchange.reply<backplane::WardenPong>();
  pong.boot = shared.self.boot;
  pong.floor = from.channel.floor();
  pong.echo = echo;
  pong.recalled = raw::peek(shared.recalled);
  raw::fence();
  pong.holds_back = !raw::peek(shared.ready);
}

inline void hear_pong(Exchange& exchange) {
  Peer& from = exchange.peer();
  const auto& pong = exchange.request<backplane::Pong>();
  if (from.channel.accept_pong(exchange.host.shared.self, exchange.scratch.header, pong)) {
    from.ready = pong.ready != 0;
    from.generation = pong.generation;
    from.has_link = pong.link_is_down == 0;
    if (from.answering_boot != 0 && from.answering_boot != pong.boot) {
      from.restarted = exchange.now;
    }
    from.answering_boot = pong.boot;
    from.answered = exchange.now;
    from.clock_ahead = exchange.scratch.header.time - exchange.now;
    from.pong_round_trip = exchange.now - pong.echo;
  }
}

// Says whether there is a reply.
inline bool handle_hearsay(Exchange& exchange) {
  const auto& said = exchange.request<backplane::Hearsay>();
  const uint32_t place = exchange.host.shared.find_peer(said.shard);
  if (place == Shared::kNoPeer) {
    return false;
  }
  Peer& shard = exchange.host.shared.peer(place);
  if (exchange.scratch.header.kind == Kind::kHearsayReply) {
    shard.heard_elsewhere = std::max(shard.heard_elsewhere, exchange.now - said.silence);
    return false;
  }
  auto& reply = exchange.reply<backplane::Hearsay>(Kind::kHearsayReply);
  reply.shard = said.shard;
  reply.silence = exchange.now - std::max(shard.heard, shard.listened);
  return shard.heard != Instant{};
}

}  // namespace refract::tap
