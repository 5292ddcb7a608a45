#include "tap/lull.hpp"

#include <map>

namespace refract::tap {

void ask_for_pings_in_a_lull(Shared& shared, Courier& courier, Instant now) {
  const Duration lull = now - shared.shards_heard;
  const Duration turn =
      backplane::turn_interval(shared.taps.view().size() + 1, shared.relays.view().size());
  if (turn == backplane::kPingInterval || lull < backplane::kPingInterval / 2) {
    return;
  }
  // The live shard that was heard last: of all, or of each relay.
  const bool asks_each_relay = lull > backplane::kPingInterval;
  std::map<uint16_t, Peer*> asked;
  for (const uint16_t place : shared.relays.view()) {
    if (Peer& shard = shared.peer(place); shard.is_live(now)) {
      Peer*& last = asked[asks_each_relay ? shard.id.node : 0];
      last = last == nullptr || shard.heard > last->heard ? &shard : last;
    }
  }
  for (const auto& [relay, shard] : asked) {
    courier.send(*shard, backplane::PingRequest{shared.self.id.node}, now);
  }
}

}  // namespace refract::tap
