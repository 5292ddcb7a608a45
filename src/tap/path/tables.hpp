#pragma once

// The flow table, its remnants and the handshake cache. All are set-associative and never grow.
//
// A new watch needs room in its flow's home bucket. Flows that a wiped tap is told of fall
// differently among its buckets, so some would find none: those go to a fifth of the table that is
// kept spare.

#include "tap/path/host.hpp"

namespace refract::tap {

// Where a flow lies in a table.
struct Hash {
  uint64_t value = 0;

  static Hash of(const FlowKey& key, uint64_t seed) {
    uint64_t hash = seed;
    const auto mix = [&](uint64_t word) {
      hash = (hash ^ word) * (seed | 1);
      hash ^= hash >> 32;
    };
    mix(raw::word(&key, 0));
    mix(raw::word(&key, 1));
    mix(raw::word(&key, 2));
    mix(raw::word(&key, 3));
    mix(raw::load<uint32_t>(&key.decoy.address.bytes[14]));
    mix(0);
    return {hash};
  }

  [[nodiscard]] uint32_t among(uint32_t count) const { return (value >> 32) * count >> 32; }
  [[nodiscard]] uint16_t mark() const { return static_cast<uint16_t>(value | 1); }
  [[nodiscard]] uint16_t check() const { return static_cast<uint16_t>(value >> 16); }
};

inline Hash hash_of(Host& host, const FlowId& flow) {
  return Hash::of(flow.key, host.shared.hash_seed);
}

inline bool same_key(const FlowId& a, const FlowId& b) {
  uint64_t difference = static_cast<uint32_t>(raw::word(&a, 4) ^ raw::word(&b, 4));
#pragma GCC unroll 4
  for (size_t i = 0; i < 4; ++i) {
    difference |= raw::word(&a, i) ^ raw::word(&b, i);
  }
  return difference == 0;
}

// The first item with the hash's mark that `get` returns.
template <typename Get>
auto search(const Bucket* bucket, uint32_t index, Hash hash, Get get) -> decltype(get(0)) {
  if (bucket == nullptr || !bucket->may_hold(hash.mark())) {
    return nullptr;
  }
#pragma GCC unroll 1
  for (uint32_t way = 0; way < Bucket::kWays; ++way) {
    if (raw::peek(bucket->marks[way]) == hash.mark()) {
      if (auto* item = get(index * Bucket::kWays + way)) {
        return item;
      }
    }
  }
  return nullptr;
}

inline uint32_t spare_bucket(const Shared& shared, Hash hash) {
  const Hash other{hash.value << 32};
  return shared.home_buckets + other.among(shared.flow_buckets - shared.home_buckets);
}

// The one entry with these addresses and ports. It may have expired, or be another connection's.
inline Entry* find_entry(Host& host, const FlowId& flow, Hash hash) {
  if (!host.shared.decoys_used.contains(flow.key.decoy)) {
    return nullptr;
  }
  const auto get = [&](uint32_t at) {
    Entry* entry = host.flow(at);
    return entry != nullptr && same_key(entry->flow, flow) ? entry : nullptr;
  };
  const uint32_t home = hash.among(host.shared.home_buckets);
  const Bucket* bucket = host.flow_bucket(home);
  Entry* entry = search(bucket, home, hash, get);
  if (entry != nullptr || bucket == nullptr || !bucket->has_spilled()) {
    return entry;
  }
  const uint32_t spare = spare_bucket(host.shared, hash);
  return search(host.flow_bucket(spare), spare, hash, get);
}

inline bool holds(const Entry* entry, const FlowId& flow, Instant now) {
  return entry != nullptr && entry->is_live(now) && entry->flow.client_isn == flow.client_isn;
}

// The verifier does not know the bounds of a remainder.
inline uint16_t& mark_at(Bucket& bucket, uint64_t way) {
  way = raw::opaque(way);
  return bucket.marks[way < Bucket::kWays ? way : 0];
}

// Serialises the making of entries in one bucket. Packets never take it, and nobody waits for it:
// a message that finds it taken is dropped, and repeated by its sender.
class BucketLock {
 public:
  BucketLock() = default;
  BucketLock(const BucketLock&) = delete;
  ~BucketLock() {
    if (bucket_ != nullptr) {
      raw::fetch_add(bucket_->turn, 1);
    }
  }

  bool take(Host& host, uint32_t index) {
    Bucket* bucket = bucket_ == nullptr ? host.flow_bucket(index) : nullptr;
    if (bucket != nullptr) {
      const uint64_t turn = raw::peek(bucket->turn) & ~uint64_t{1};
      bucket_ = raw::swap_if(bucket->turn, turn, turn | 1) ? bucket : nullptr;
    }
    return bucket_ != nullptr;
  }

  // Null unless it is held.
  [[nodiscard]] Bucket* bucket() const { return bucket_; }

 private:
  Bucket* bucket_ = nullptr;
};

inline Shelf* shelf_of(Host& host, Hash hash) {
  return host.shelf(hash.among(host.shared.flow_buckets * Shelf::kPerBucket));
}

inline Remnant& remnant_at(Shelf& shelf, uint64_t way) {
  way = raw::opaque(way);
  return shelf.remnants[way < Bucket::kWays ? way : 0];
}

// Whether a flow with the hash's addresses and ports has left such a remnant.
template <typename Wanted>
bool has_remnant(Host& host, Hash hash, Wanted wanted) {
  Shelf* shelf = host.shared.has_remnants ? shelf_of(host, hash) : nullptr;
  const auto get = [&](uint32_t way) {
    Remnant& each = remnant_at(*shelf, way);
    return each.check == hash.check() && wanted(each) ? &each : nullptr;
  };
  return shelf != nullptr && search(&shelf->index, 0, hash, get) != nullptr;
}

inline bool has_room(Shelf& shelf, Instant now) {
  return !remnant_at(shelf, raw::peek(shelf.index.turn) % Bucket::kWays).is_needed(now);
}

// Whether the expired entry of a flow that was taken over can give up its place, and no flow is
// forgotten before it is kLongLinger old.
inline bool may_go(Host& host, const Entry& entry, Instant now) {
  if (now - entry.born >= backplane::kLongLinger) {
    return true;
  }
  Shelf* shelf = shelf_of(host, hash_of(host, entry.flow));
  return shelf != nullptr && has_room(*shelf, now);
}

inline void leave_remnant(Host& host, Hash hash, Remnant left, Instant now) {
  Shelf* shelf = shelf_of(host, hash);
  if (shelf == nullptr || !(left.is_needed(now) || has_room(*shelf, now))) {
    return;
  }
  const uint64_t way = raw::fetch_add(shelf->index.turn, 1) % Bucket::kWays;
  Remnant& remnant = remnant_at(*shelf, way);
  remnant = left;
  remnant.check = hash.check();
  raw::poke(mark_at(shelf->index, way), hash.mark());
  raw::poke(host.shared.has_remnants, true);
  raw::fence();
}

// The way of an expired entry, or kWays or more if none may go. Those that may yet have to silence
// a decoy go last and oldest first. Unless the need is `urgent`, only if that forgets no flow
// before its time.
inline uint32_t choose_way(Host& host, uint32_t index, bool urgent, Instant now) {
  // A birth, with the way in its low bits. It lies in scratch, which the verifier does not track.
  constexpr int64_t kWayBits = 31;
  int64_t& oldest = host.scratch.oldest_way;
  oldest = now.time_since_epoch().count() | kWayBits;
#pragma GCC unroll 1
  for (uint32_t way = 0; way < Bucket::kWays; ++way) {
    const Entry* entry = host.flow(index * Bucket::kWays + way);
    if (entry == nullptr || entry->is_live(now)) {
      continue;
    }
    if (!entry->was_taken()) {
      raw::poke(oldest, way);
      break;
    }
    const int64_t birth = (entry->born.time_since_epoch().count() & ~kWayBits) | way;
    if (birth < raw::peek(oldest) && (urgent || may_go(host, *entry, now))) {
      raw::poke(oldest, birth);
    }
  }
  return raw::peek(oldest) & kWayBits;
}

REFRACT_VERIFIED_ONCE uint32_t free_way(Context context, uint32_t index, uint32_t urgent,
                                        int64_t now) {
  return with_host(context, [&](Host& host) {
    return choose_way(host, index, urgent != 0, Instant(Duration(now)));
  });
}

// An expired entry of a locked bucket that now bears the hash's mark, or null if none may go.
inline Entry* take_free_way(Host& host, Bucket& bucket, uint32_t index, Hash hash, bool urgent,
                            Instant now) {
  const uint64_t way = free_way(host, index, urgent, now.time_since_epoch().count());
  if (way >= Bucket::kWays) {
    return nullptr;
  }
  Entry* entry = host.flow(index * Bucket::kWays + way);
  if (entry != nullptr && entry->was_taken()) {
    leave_remnant(host, hash_of(host, entry->flow), Remnant::of(*entry), now);
  }
  raw::poke(mark_at(bucket, way), hash.mark());
  return entry;
}

// Holds every bucket in which a flow's entry may lie.
class FlowLock {
 public:
  FlowLock(Host& host, Hash hash)
      : host_(host),
        hash_(hash),
        held_(home_.take(host, home()) &&
              (!home_.bucket()->has_spilled() || spare_.take(host, spare()))) {}

  [[nodiscard]] bool held() const { return held_; }

  Entry* take_free_entry(bool may_spill, Instant now) {
    Entry* entry = take_free_way(host_, *home_.bucket(), home(), hash_, may_spill, now);
    if (entry != nullptr || !may_spill || !spare_.take(host_, spare())) {
      return entry;
    }
    raw::poke(home_.bucket()->turn, home_.bucket()->turn | Bucket::kHasSpilled);
    return take_free_way(host_, *spare_.bucket(), spare(), hash_, may_spill, now);
  }

 private:
  [[nodiscard]] uint32_t home() const { return hash_.among(host_.shared.home_buckets); }
  [[nodiscard]] uint32_t spare() const { return spare_bucket(host_.shared, hash_); }

  Host& host_;
  Hash hash_;
  BucketLock home_;
  BucketLock spare_;
  bool held_;
};

template <typename Wanted>
Handshake* find_handshake_if(Host& host, const FlowId& flow, Hash hash, Wanted wanted) {
  const uint32_t index = hash.among(host.shared.handshake_buckets);
  return search(host.handshake_bucket(index), index, hash, [&](uint32_t at) {
    Handshake* found = host.handshake(at);
    return found != nullptr && wanted(*found) && same_key(found->flow, flow) ? found : nullptr;
  });
}

inline Handshake* find_handshake(Host& host, const FlowId& flow, Hash hash, Side side) {
  return find_handshake_if(host, flow, hash,
                           [&](const Handshake& each) { return each.side == side; });
}

// Whether the decoy has accepted another connection on the ports of the notice in scratch since
// then.
REFRACT_VERIFIED_ONCE uint32_t has_accepted_other(Context context, uint64_t hash, int64_t since) {
  return with_host(context, [&](Host& host) {
    const FlowId& flow = host.scratch.notice.flow;
    const auto is_later = [&](const Handshake& each) {
      return each.side == Side::kDecoy && each.flow.client_isn != flow.client_isn &&
             Instant(Duration(since)) < each.packet.time;
    };
    return find_handshake_if(host, flow, Hash{hash}, is_later) != nullptr;
  });
}

// The oldest in the bucket, given to the hash's flow.
inline Handshake* evict_handshake(Host& host, Hash hash) {
  const uint32_t index = hash.among(host.shared.handshake_buckets);
  Bucket* bucket = host.handshake_bucket(index);
  if (bucket == nullptr) {
    return nullptr;
  }
  const uint64_t way = raw::fetch_add(bucket->turn, 1) % Bucket::kWays;
  raw::poke(mark_at(*bucket, way), hash.mark());
  return host.handshake(index * Bucket::kWays + way);
}

}  // namespace refract::tap
