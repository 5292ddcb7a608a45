#include "tap/setup.hpp"

#include <bitset>

#include "config/route_groups.hpp"
#include "wire/error.hpp"

namespace refract::tap {
namespace {

uint32_t in_network_order(const IpAddress& address) {
  return raw::load<uint32_t>(address.raw().data());
}

// The peer's place, or a free one, or else that of a peer whose flows are long over. To an
// entry that still names it, that is a restart of its owner.
uint32_t take_place(Shared& shared, backplane::PeerId id) {
  if (const uint32_t own = shared.place_of(id); own != Shared::kStranger) {
    return own;
  }
  uint32_t index = Shared::kNoPeer;
  Instant oldest = shared.shards_heard - backplane::kLongLinger;
  // The peer may have had one of these places before, and what it sent then must stay stale.
  uint64_t floor = 0;
  for (uint32_t place = Shared::kStranger + 1; place < kMaxPeers; ++place) {
    const Peer& peer = shared.peer(place);
    if (peer.id.node == 0) {
      return place;
    }
    floor = std::max(floor, peer.channel.floor());
    if (peer.unlisted_at != Instant{} && peer.unlisted_at < oldest) {
      oldest = peer.unlisted_at;
      index = place;
    }
  }
  if (index != Shared::kNoPeer) {
    Peer& peer = shared.peer(index);
    const Peer blank{.queue = peer.queue, .channel = {.last_echo = shared.shards_heard}};
    peer = blank;
    peer.channel.refuse_through(floor);
  }
  return index;
}

uint16_t place_peer(Shared& shared, const config::Node& node, uint16_t shard, config::Role role) {
  const uint32_t index = take_place(shared, {node.id, shard});
  if (index == Shared::kNoPeer) {
    throw Error("no room for {}: a tap knows at most {} nodes and shards, past ones included",
                node.name, kMaxPeers);
  }
  Peer& peer = shared.peer(index);
  peer.address = in_network_order(node.address);
  peer.port = node.port + shard;
  peer.is_tap = role == config::Role::kTap;
  peer.warden = role == config::Role::kTap ? peer.warden : 0;
  peer.is_warden = role == config::Role::kWarden;
  peer.unlisted_at = {};
  peer.id = {node.id, shard};
  raw::poke(shared.last_place_of(peer.id), index);
  return index;
}

// Route groups take turns, in the order of the fleet file.
std::vector<bool> deal_relays(const config::Fleet& fleet, const config::Tap& self) {
  std::vector<std::vector<Prefix>> groups;
  for (const config::Tap& tap : fleet.taps) {
    if (std::ranges::find(groups, tap.clients) == groups.end()) {
      groups.push_back(tap.clients);
    }
  }
  std::vector<bool> dealt(fleet.relays.size());
  for (size_t index = 0; index < fleet.relays.size(); ++index) {
    dealt[index] = groups[index % groups.size()] == self.clients;
  }
  return dealt;
}

// A relay keeps its shards until it restarts, and each says how many those are.
unsigned running_shards(Shared& shared, const config::Relay& relay) {
  const uint32_t first = shared.find_peer({relay.id, 0});
  return std::max(relay.shards, first == Shared::kNoPeer ? 0U : shared.peer(first).last_shard + 1U);
}

// Whether a data path answers at the tap's address under another id, with no daemon to tell it of
// the new one. It takes itself for ready, so no flow may be taken over without it.
bool runs_under_old_id(Shared& shared, const Peer& tap) {
  return std::ranges::any_of(shared.taps.view(), [&](uint16_t place) {
    const Peer& old = shared.peer(place);
    return old.address == tap.address && old.port == tap.port &&
           old.answered > old.heard + old.patience;
  });
}

uint16_t id_of(const config::Warden* warden) { return warden != nullptr ? warden->id : 0; }

void list_peers(Shared& shared, const config::Fleet& fleet, const config::Tap& self) {
  std::bitset<kMaxPeers> listed;
  std::vector<uint16_t> taps;
  std::vector<uint16_t> relays;
  const std::map<std::string, size_t> regions = config::regions(fleet.taps);
  for (const config::Tap& tap : fleet.taps) {
    if (tap.id != self.id) {
      listed.set(taps.emplace_back(place_peer(shared, tap, 0, config::Role::kTap)));
      Peer& peer = shared.peer(taps.back());
      peer.overlaps = overlap(tap, self);
      peer.covers = covers(tap, self);
      peer.warden = id_of(fleet.warden_of(tap));
      peer.roster_part = regions.at(tap.name) == regions.at(self.name) ? roster_part(tap) : 0;
      if (!peer.listed) {
        peer.is_newcomer = shared.generation != 0 && !runs_under_old_id(shared, peer);
      }
    }
  }
  // As a ring, from the tap after this one.
  std::ranges::sort(taps, {}, [&](uint16_t index) {
    return static_cast<uint16_t>(shared.peer(index).id.node - self.id);
  });
  const std::vector<bool> dealt = deal_relays(fleet, self);
  for (size_t index = 0; index < fleet.relays.size(); ++index) {
    const config::Relay& relay = fleet.relays[index];
    const unsigned shards = running_shards(shared, relay);
    for (unsigned shard = 0; shard < shards; ++shard) {
      listed.set(relays.emplace_back(place_peer(shared, relay, shard, config::Role::kRelay)));
      shared.peer(relays.back()).is_dealt = dealt[index];
    }
  }
  const config::Warden* warden = fleet.warden_of(self);
  if (warden != nullptr) {
    listed.set(place_peer(shared, *warden, 0, config::Role::kWarden));
  }
  raw::poke(shared.warden, id_of(warden));
  for (uint32_t index = 0; index < kMaxPeers; ++index) {
    raw::poke(shared.peer(index).listed, listed[index]);
  }
  raw::fence();
  shared.taps.assign(taps);
  shared.relays.assign(relays);
}

// Word by word, so that a decoy that stays listed is never missing for a moment.
void list_decoys(Shared& shared, const config::Fleet& fleet) {
  const auto filter = std::make_unique<DecoyFilter>();
  for (const config::Decoy& decoy : fleet.decoys) {
    for (const IpAddress& address : decoy.addresses) {
      filter->add({address, decoy.port});
      filter->add({address, DecoyFilter::kAnyPort});
    }
  }
  for (size_t i = 0; i < filter->words.size(); ++i) {
    raw::poke(shared.decoys_held.words[i], shared.decoys_held.words[i] | filter->words[i]);
    raw::poke(shared.decoys.words[i], filter->words[i]);
  }
}

}  // namespace

Geometry Geometry::for_flows(unsigned max_flows) {
  // Half full, one bucket in two thousand has no room.
  const uint32_t home = std::max(2 * max_flows / Bucket::kWays, 8U);
  // With the default size, six seconds of a link's SYNs and SYN-ACKs, and three quarters of a
  // second of its 5 Gbit/s from relays.
  return {home + home / 4, std::max(home / 8, std::min(home, 1024U)),
          std::max(max_flows / 4, 2048U), std::clamp(max_flows / 4096, 4U, 256U)};
}

void start_empty(Shared& shared, const config::Tap& self, Geometry geometry, crypto::Random& random,
                 Instant now) {
  shared.layout_version = kLayoutVersion;
  shared.flow_buckets = geometry.flow_buckets;
  shared.home_buckets = geometry.flow_buckets - geometry.flow_buckets / 5;
  shared.handshake_buckets = geometry.handshake_buckets;
  shared.archive_size = geometry.archive_size;
  shared.queues = geometry.queues;
  shared.hash_seed = random.u64();
  shared.self.boot = random.u64() | 1;
  shared.self.id = {self.id};
  shared.started = now;
}

void note_attached(Shared& shared, Instant now) {
  // An empty tap has heard nothing until now. One that is ready has kept its memory.
  if (!shared.ready) {
    shared.started = now;
  }
}

void recall(Shared& shared, const Record& record) {
  shared.has_served = true;
  for (const uint16_t id : record.relays()) {
    place_peer(shared, {.name = "an earlier relay", .id = id}, 0, config::Role::kRelay);
  }
  for (const Endpoint& decoy : record.decoys()) {
    shared.decoys_held.add(decoy);
  }
}

void apply_fleet(const Tables& tables, const config::Fleet& fleet, const config::Tap& self,
                 const config::NodeKeys& keys) {
  Shared& shared = *tables.shared;
  static_assert(config::kMaxNodeId < kPairKeys && config::kMaxShards <= kShardsOfANode &&
                config::kMaxPeers <= kMaxPeers);
  // First, so that no peer is listed without its key.
  for (const config::Node& node : fleet.nodes()) {
    tables.pair_keys[node.id] = keys.pair_key(shared.self.id.node, node.id);
  }
  raw::fence();
  list_peers(shared, fleet, self);
  // Only now that the roll call would miss a relay that is new to us.
  raw::fence();
  raw::poke(shared.relays_digest, relays_digest(fleet));
  const uint32_t part = roster_part(self);
  const bool has_new_clients =
      std::exchange(shared.roster_part, part) != part || shared.generation == 0;
  review_roster(shared);
  const bool is_renumbered = fleet.tap(self.name).id != shared.self.id.node;
  if (std::exchange(shared.is_renumbered, is_renumbered) != is_renumbered || has_new_clients) {
    raw::fence();
    raw::fetch_add(shared.generation, 1);
  }
  list_decoys(shared, fleet);
  raw::poke(shared.reset_seed, Reader(crypto::derive(keys.backplane, "reset marks")).u64());
  shared.address = in_network_order(self.address);
  shared.port = self.port;
  shared.starts_handoffs = fleet.handoffs && !self.draining && !self.only_observes();
}

bool has_unlisted_shards(Shared& shared, const Peer& shard) {
  return shard.id.shard == 0 &&
         shared.find_peer({shard.id.node, raw::peek(shard.last_shard)}) == Shared::kNoPeer;
}

void list_running_shards(Shared& shared, const config::Fleet& fleet, const config::Tap& self) {
  if (std::ranges::any_of(shared.relays.view(), [&](uint16_t place) {
        return has_unlisted_shards(shared, shared.peer(place));
      })) {
    list_peers(shared, fleet, self);
  }
}

void review_roster(Shared& shared) {
  uint32_t roster = shared.roster_part;
  for (const uint16_t place : shared.taps.view()) {
    const Peer& tap = shared.peer(place);
    roster += raw::peek(tap.is_newcomer) ? 0 : tap.roster_part;
  }
  raw::poke(shared.roster, roster);
}

HeapTables::HeapTables(Geometry geometry)
    : flow_buckets_(geometry.flow_buckets),
      flows_(flow_buckets_.size() * Bucket::kWays),
      handshake_buckets_(geometry.handshake_buckets),
      handshakes_(handshake_buckets_.size() * Bucket::kWays),
      archive_(geometry.archive_size),
      flight_ring_(flight_ring_size(geometry.archive_size)),
      queues_(geometry.queues),
      notes_(flow_buckets_.size() * Notes::kPerBucket),
      shelves_(flow_buckets_.size() * Shelf::kPerBucket),
      tables_{shared_.get(),
              flow_buckets_,
              flows_,
              handshake_buckets_,
              handshakes_,
              archive_,
              flight_ring_,
              queues_,
              notes_,
              shelves_,
              {reinterpret_cast<backplane::PairKey*>(pair_keys_.get()), kPairKeys}} {}

}  // namespace refract::tap
