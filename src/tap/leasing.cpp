#include "tap/leasing.hpp"

#include <memory>

#include "config/route_groups.hpp"
#include "crypto/key.hpp"

namespace refract::tap {
namespace {

static_assert(config::kMaxLeasingTaps <= OwnLease::kMostVoters && config::kMaxNodeId < kMaxPeers);

// A lease that other voters gave lasts only as long as these would have it.
void set_voters(Shared& shared, std::span<const uint16_t> voters) {
  OwnLease& lease = shared.lease;
  std::ranges::copy(voters, lease.voters.begin());
  raw::poke(lease.voter_count, voters.size());
  lease.most_voters = std::max(lease.most_voters, lease.voter_count);
  std::vector<Instant> votes;
  votes.reserve(voters.size());
  for (const uint16_t place : voters) {
    votes.push_back(shared.peer(place).lease.held_from);
  }
  std::ranges::sort(votes, std::greater());
  if (!votes.empty()) {
    lease.until = std::min(lease.until, votes[(votes.size() - 1) / 2] + backplane::kTapLease);
  } else if (lease.until != kNever) {
    // A lone tap is its own majority, but may have been left out until now.
    if (lease.is_needed) {
      note_gap(shared);
    }
    lease.until = kNever;
  }
}

}  // namespace

void list_leases(Shared& shared, const config::Fleet& fleet, const config::Tap& self) {
  std::vector<uint16_t> voters;
  for (const config::Tap& tap : config::region_of(fleet.taps, self)) {
    // To take the statement back is how the operator says that the links have changed.
    Series& series = shared.series_of(tap.id);
    if (std::exchange(series.is_denied, tap.not_in_series) && !tap.not_in_series) {
      series.was_seen = false;
    }
    if (tap.id != self.id && voters.size() < OwnLease::kMostVoters) {
      voters.push_back(shared.place_of({tap.id}));
      PeerLease& lease = shared.peer(voters.back()).lease;
      lease.may_be_left_out = tap.may_be_left_out();
      lease.was_dispensable |= lease.may_be_left_out;
    }
  }
  set_voters(shared, voters);
  raw::poke(shared.lease.is_listed, self.lease != config::Lease::kNone);
  if (shared.lease.is_listed) {
    raw::poke(shared.lease.is_needed, true);
  }
}

void tend_own_lease(Shared& shared, Instant now) {
  const bool is_listed = raw::peek(shared.lease.is_listed);
  // It may have been left out until this moment.
  if (!is_listed && !has_lease(shared, now)) {
    note_gap(shared);
  }
  if (is_listed != raw::peek(shared.lease.is_needed)) {
    raw::poke(shared.lease.is_needed, is_listed);
  }
  review_lease(shared, now);
}

uint32_t digest_of(const DecoyFilter& decoys) {
  return Reader(crypto::derive({}, "decoys", {backplane::bytes_of(decoys)})).u32() | 1;
}

void compare_decoys(Shared& shared, Instant now) {
  const uint32_t digest = raw::peek(shared.decoys_digest);
  bool is_news = raw::peek(shared.agreed_digest) != digest;
  visit_voters(shared, [&](const Peer& tap) {
    is_news = is_news && raw::peek(tap.lease.decoys) == digest && now - tap.answered < kFreshStamp;
  });
  if (!is_news) {
    return;
  }
  // Another thread may be listing other decoys.
  if (const auto decoys = std::make_unique<DecoyFilter>(shared.decoys);
      digest_of(*decoys) == digest) {
    for (size_t i = 0; i < decoys->words.size(); ++i) {
      raw::poke(shared.decoys_of_all.words[i], decoys->words[i]);
    }
    raw::poke(shared.agreed_digest, digest);
  }
}

void hear_accusations(Shared& shared, Instant now) {
  // It ends by itself if the daemon does.
  constexpr Duration kAccusation = 300ms;
  size_t shards = 0;
  std::map<uint16_t, size_t> accusers;
  for (const uint16_t place : shared.relays.view()) {
    if (const Peer& shard = shared.peer(place); shard.is_live(now)) {
      ++shards;
      const backplane::TapIds lacks = shard.lacks;
      for (const auto* id = lacks.begin(); id != lacks.end() && *id != 0; ++id) {
        accusers[*id] += std::find(lacks.begin(), id, *id) == id ? 1 : 0;
      }
    }
  }
  for (const auto& [id, count] : accusers) {
    const uint32_t place = shared.find_peer({id});
    if (2 * count > shards && place != Shared::kNoPeer &&
        may_be_left_out(shared, shared.peer(place))) {
      shared.peer(place).lease.accused_until = now + kAccusation;
    }
  }
}

Instant offer_lease(Shared& shared, Peer& tap, Instant now) {
  const Instant stamp = tap.lease.stamp;
  raw::fence();
  const bool is_of_this_boot = raw::peek(tap.answering_boot) == raw::peek(tap.channel.boot);
  return is_of_this_boot && grant_lease(shared, tap, tap.answered, now) ? stamp : Instant{};
}

std::vector<uint16_t> seen_in_series(const Shared& shared) {
  std::vector<uint16_t> nodes{shared.self.id.node};
  for (const uint16_t place : shared.taps.view()) {
    nodes.push_back(shared.peers[place].id.node);
  }
  std::erase_if(nodes, [&](uint16_t node) { return !raw::peek(shared.series[node].was_seen); });
  return nodes;
}

}  // namespace refract::tap
