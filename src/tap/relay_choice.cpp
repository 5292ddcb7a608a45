#include "tap/relay_choice.hpp"

#include <absl/container/inlined_vector.h>

#include <random>

#include "tap/path/owner.hpp"
#include "wire/absence.hpp"
#include "wire/backplane/load.hpp"

namespace refract::tap {
namespace {

using backplane::Load;

constexpr size_t kSample = 6;

// A relay that is passed over stays idle while the others fill, so only a clearly longer way
// counts. The machines of one site differ by more where its network is slower.
bool is_about_as_near(const Peer& shard, uint64_t nearest_us) {
  constexpr uint64_t kNoiseUs = 1000;
  return shard.round_trip_us <= nearest_us * 3 / 2 + kNoiseUs;
}

bool is_nearly_idle(const Peer& shard) {
  const Load load = Load::unpack(shard.load);
  return load.step < Load::kSteps / 4 && load.tunnels < Load::kAllTunnels / 100;
}

bool is_clearly_busier(const Peer& shard, const Peer& other) {
  constexpr uint32_t kFewTunnels = Load::kAllTunnels / 1000;
  const Load own = Load::unpack(shard.load);
  const Load others = Load::unpack(other.load);
  return own.step > others.step + 1 ||
         (own.step >= others.step && own.tunnels > others.tunnels * 5 / 4 + kFewTunnels);
}

// The newest edition of the station's files that half of the relays have. So the first relay to get
// a change does not draw every user.
uint32_t usual_edition(Shared& shared, Instant now) {
  absl::InlinedVector<uint32_t, 256> editions;
  for (const uint16_t place : shared.relays.view()) {
    const Peer& peer = shared.peer(place);
    if (const uint32_t edition = raw::peek(peer.edition);
        peer.id.shard == 0 && edition != 0 && peer.is_live(now)) {
      editions.push_back(edition);
    }
  }
  if (editions.empty()) {
    return 0;
  }
  auto* const middle = editions.begin() + editions.size() / 2;
  std::ranges::nth_element(editions, middle);
  return *middle;
}

// The signs that a shard will serve a new user badly, or refuse one and so stay the idlest. They
// are only compared, since the fault may be this tap's, or that of clients which are out of date.
uint32_t unfitness(const Shared& shared, const Peer& shard, uint32_t edition) {
  constexpr uint32_t kIsOutdated = 2;
  constexpr uint32_t kIsCrowded = 4;
  constexpr uint32_t kLacksATap = 8;
  constexpr uint32_t kHasOtherTaps = 32;
  const Load load = Load::unpack(shard.load);
  // A shard reports full load only while it cannot reach a tap of our clients.
  return load.misses + (shard.edition != 0 && shard.edition < edition ? kIsOutdated : 0) +
         (load.step == Load::kCrowded ? kIsCrowded : 0) +
         (load.step == Load::kSteps ? kLacksATap : 0) +
         (shard.has_roster(shared.roster) ? 0 : kHasOtherTaps);
}

// Draws at random, so that the neighbours of dead shards get no more than their share. Only when
// few qualify does it walk the list.
template <typename Qualifies>
Peer* choose(Shared& shared, std::span<const uint16_t> relays, uint64_t draw, Qualifies qualifies) {
  const size_t count = relays.size();
  std::array<Peer*, kSample> sample{};
  size_t found = 0;
  const auto consider = [&](uint64_t position) {
    Peer& peer = shared.peer(relays[position % count]);
    if (qualifies(peer) && std::ranges::find(sample, &peer) == sample.end()) {
      sample[found++] = &peer;
    }
  };
  std::minstd_rand positions(draw);
  for (size_t i = 0; i < 4 * kSample && count > 0 && found < kSample; ++i) {
    consider(positions());
  }
  for (uint32_t i = 0; i < count && found == 0; ++i) {
    consider(draw + i);
  }
  uint32_t nearest = UINT32_MAX;
  for (size_t i = 0; i < found; ++i) {
    nearest = std::min(nearest, sample[i]->round_trip_us);
  }
  Peer* first = nullptr;
  for (size_t i = 0; i < found; ++i) {
    if (!is_about_as_near(*sample[i], nearest)) {
      continue;
    }
    if (first != nullptr) {
      const bool is_idler = Load::unpack(sample[i]->load).is_less_than(Load::unpack(first->load));
      return is_idler ? sample[i] : first;
    }
    first = sample[i];
  }
  return first;
}

// Each pair of a tap and a shard with flows costs pings, however few the flows. So the shards fill
// in the list's order: only the first few that are nearly idle qualify, and any before them.
template <typename Qualifies>
Peer* choose_packed(Shared& shared, uint64_t draw, Qualifies qualifies) {
  constexpr size_t kFewestIdle = 8;
  std::span<const uint16_t> relays = shared.relays.view();
  uint32_t nearest = UINT32_MAX;
  for (const uint16_t place : relays) {
    if (const Peer& peer = shared.peer(place); qualifies(peer)) {
      nearest = std::min(nearest, peer.round_trip_us);
    }
  }
  size_t count = 0;
  for (size_t idle = 0; count < relays.size() && idle < kFewestIdle; ++count) {
    const Peer& peer = shared.peer(relays[count]);
    idle += qualifies(peer) && is_nearly_idle(peer) && is_about_as_near(peer, nearest) ? 1 : 0;
  }
  return choose(shared, relays.first(count), draw, qualifies);
}

template <typename IsOpen>
Peer* choose_fittest(Shared& shared, uint64_t draw, Instant now, IsOpen is_open) {
  const uint32_t edition = usual_edition(shared, now);
  uint32_t least = UINT32_MAX;
  for (const uint16_t place : shared.relays.view()) {
    if (const Peer& peer = shared.peer(place); is_open(peer)) {
      least = std::min(least, unfitness(shared, peer, edition));
    }
  }
  const auto accepts = [&](const Peer& peer) {
    return is_open(peer) && unfitness(shared, peer, edition) <= least + 1;
  };
  Peer* any = choose_packed(shared, draw, accepts);
  Peer* dealt =
      choose_packed(shared, draw, [&](const Peer& peer) { return peer.is_dealt && accepts(peer); });
  const bool will_do = any != nullptr && dealt != nullptr &&
                       is_about_as_near(*dealt, any->round_trip_us) &&
                       (is_nearly_idle(*dealt) || !is_clearly_busier(*dealt, *any));
  return will_do ? dealt : any;
}

}  // namespace

Peer* choose_relay(Shared& shared, uint64_t draw, Instant now) {
  return choose_fittest(shared, draw, now,
                        [&](const Peer& peer) { return peer.accepting && peer.is_prompt(now); });
}

std::vector<Peer*> shards_to_relieve(Shared& shared, uint64_t draw, Instant now) {
  std::vector<Peer*> crowded;
  for (const uint16_t place : shared.relays.view()) {
    if (Peer& shard = shared.peer(place);
        shard.is_live(now) && Load::unpack(shard.load).step == Load::kCrowded) {
      crowded.push_back(&shard);
    }
  }
  // Newcomers' load shows late, so that shard must be well short of crowded.
  const Peer* other = crowded.empty() ? nullptr : choose_relay(shared, draw, now);
  if (other == nullptr || Load::unpack(other->load).step >= Load::kCrowded - 1) {
    crowded.clear();
  }
  return crowded;
}

Peer* choose_greeter(Shared& shared, uint64_t draw, Instant now) {
  Peer* with_room = choose_relay(shared, draw, now);
  return with_room != nullptr ? with_room
                              : choose_fittest(shared, draw, now, [&](const Peer& peer) {
                                  return peer.is_prompt(now);
                                });
}

Peer* choose_successor(Shared& shared, uint64_t draw, Instant now) {
  if (now - shared.steady_since <= backplane::kSilence / 2 || !hears_relays(shared, now)) {
    return nullptr;
  }
  return choose(shared, shared.relays.view(), draw, [&](const Peer& peer) {
    return peer.is_live(now) && now - peer.heard < 2 * backplane::kPingInterval;
  });
}

bool has_refused(const Peer& shard) {
  return shard.kernel_answered > shard.heard && shard.listened == Instant();
}

bool does_not_run(Shared& shared, const Peer& shard) {
  const Peer& first = shared.peer(shared.place_of({shard.id.node, 0}));
  return first.heard != Instant{} && shard.id.shard > raw::peek(first.last_shard);
}

bool is_gone(Shared& shared, const Peer& shard, Instant now) {
  const bool is_left_out =
      does_not_run(shared, shard) && shared.peer(shared.place_of({shard.id.node, 0})).is_live(now);
  return (is_left_out || (has_refused(shard) && shard.missed_for >= kRelayGone)) &&
         now - std::max(shard.heard, shard.heard_elsewhere) > kRelayGone;
}

}  // namespace refract::tap
