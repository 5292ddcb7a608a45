#include "tap/housekeeping.hpp"

#include "tap/lull.hpp"
#include "tap/relay_choice.hpp"
#include "tap/setup.hpp"
#include "tap/wardship.hpp"

namespace refract::tap {

void Housekeeping::handle_timer(Instant now) {
  const bool was_informed = shared_.is_informed();
  obey_recall(tables_);
  review_roster(shared_);
  static_cast<RollCall::Counts&>(counts_) = roll_call_.count(now);
  const bool shard_was_lost = review_shards(now);
  if (copies_.review_taps(now) || shard_was_lost || was_informed != shared_.is_informed()) {
    unswept_ = tables_.flow_buckets.size();
  }
  const bool sweeps = unswept_ > 0;
  if (sweeps) {
    // A sweep that is under way goes on from where it is, so that no run of losses starves its end.
    const size_t from = swept_to_ %= tables_.flow_buckets.size();
    sweep(tables_, swept_to_, [&](Entry& entry) {
      if (entry.is_live(now)) {
        note(entry, now);
      }
    });
    unswept_ -= std::min(unswept_, swept_to_ - from);
  }
  next_sweep_ = unswept_ > 0 ? now : kNever;
  copies_.send(now);
  const bool is_tick = now >= next_tick_;
  if (is_tick) {
    next_tick_ = now + backplane::kPingInterval;
    roll_call_.note_unlisted(now);
    roll_call_.ping(copies_, now);
    ask_for_pings_in_a_lull(shared_, courier_, now);
    take_census(now);
    sample_budget_.renew(now);
    choose_spare(now);
    tell_of_room(now);
    inquiries_.send(roll_call_.alone_at(), now);
  }
  if (is_tick || sweeps) {
    orphans_.offer(counts_.relays_up, now);
    counts_.orphans = orphans_.size();
  }
}

// Says whether a shard may have left flows behind since the last call.
bool Housekeeping::review_shards(Instant now) {
  bool lost = live_boots_.empty();
  for (const uint16_t index : shared_.relays.view()) {
    live_boots_.try_emplace(index);
  }
  for (auto& [index, known_boot] : live_boots_) {
    const Peer& shard = shared_.peer(index);
    const uint64_t boot = shard.is_live(now) ? raw::peek(shard.channel.boot) : 0;
    lost |= known_boot != 0 && known_boot != boot;
    known_boot = boot;
  }
  return lost && !live_boots_.empty();
}

void Housekeeping::note(Entry& entry, Instant now) {
  review_owner(shared_, entry, now);
  inquiries_.note(entry, now);
  orphans_.note(entry, now);
}

void Housekeeping::take_census(Instant now) {
  // That covers the default table in ten seconds.
  constexpr size_t kCensusBuckets = 128;
  const size_t end = std::min(census_bucket_ + kCensusBuckets, tables_.flow_buckets.size());
  visit_live(tables_, census_bucket_, end, now, [&](Entry& entry) {
    ++census_[static_cast<size_t>(entry.state().phase)];
    note(entry, now);
  });
  census_bucket_ = end % tables_.flow_buckets.size();
  if (census_bucket_ == 0) {
    const auto [watched, released, owned, closed] = std::exchange(census_, {});
    counts_.watched = watched;
    counts_.owned = owned;
    counts_.lingering = released + closed;
  }
}

void Housekeeping::tell_of_room(Instant now) {
  if (now >= room_told_ + backplane::kRoomInterval) {
    room_told_ = now;
    for (Peer* shard : shards_to_relieve(shared_, now.time_since_epoch().count(), now)) {
      courier_.send(*shard, backplane::Kind::kRoom, now, {});
    }
  }
}

void Housekeeping::choose_spare(Instant now) {
  if (const Peer* relay = choose_successor(shared_, now.time_since_epoch().count(), now)) {
    raw::poke(shared_.spare_relay, relay - shared_.peers.data());
  }
}

}  // namespace refract::tap
