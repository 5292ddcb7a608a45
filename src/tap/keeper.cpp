#include "tap/keeper.hpp"

#include <ranges>

#include "tap/path/gate.hpp"
#include "tap/relay_choice.hpp"

namespace refract::tap {
namespace {

// At each tick. The first stays inside a peer's replay window and socket buffer, and the second
// covers the default table in ten seconds.
constexpr size_t kMostDatagrams = 2048;
constexpr size_t kCensusBuckets = 128;
constexpr Duration kSpreadInterval = 500ms;
constexpr Duration kInquiryInterval = 250ms;

Instant claims_end(const Entry& entry) { return entry.born + backplane::kWatchLease / 2; }

}  // namespace

template <typename Visit>
void Keeper::visit_live(size_t first_bucket, size_t end_bucket, Instant now, Visit visit) const {
  for (size_t bucket = first_bucket; bucket < end_bucket; ++bucket) {
    for (size_t way = 0; way < Bucket::kWays; ++way) {
      const Entry& entry = tables_.flows[bucket * Bucket::kWays + way];
      if (tables_.flow_buckets[bucket].marks[way] != 0 && entry.is_live(now)) {
        visit(entry);
      }
    }
  }
}

void Keeper::handle_timer(Instant now) {
  const bool was_ready = shared_.ready;
  call_roll(now);
  const bool is_tick = now >= next_ping_;
  const bool lost = review_shards(now) || was_ready != shared_.ready;
  if (lost) {
    visit_live(0, tables_.flow_buckets.size(), now,
               [&](const Entry& entry) { note_if_orphan(entry, now); });
  }
  if (is_tick || now >= next_restore_) {
    restore(now);
  }
  if (is_tick) {
    next_ping_ = now + backplane::kPingInterval;
    ping_taps(now);
    if (!shared_.ready) {
      hail_shards(shared_.self.id.node, now);
    }
    take_census(now);
    choose_spare(now);
    spread_orphans(now);
    entrust(now);
    inquire(now);
  }
  if (is_tick || lost) {
    offer_orphans(now);
  }
}

uint64_t Keeper::count_live(const PeerList& peers, Instant now) {
  return std::ranges::count_if(peers.view(), [&](uint16_t index) {
    const Peer& peer = shared_.peer(index);
    if (peer.is_live(now) && !shared_.ready && peer.caught_up != shared_.self.boot) {
      counts_.awaited = peer.id.node;
    }
    return peer.is_live(now);
  });
}

void Keeper::call_roll(Instant now) {
  counts_.awaited = 0;
  counts_.taps_up = count_live(shared_.taps, now);
  counts_.relays_up = count_live(shared_.relays, now);
  // A fleet's only tap must not keep its link down just because no relay runs.
  if (counts_.taps_up + counts_.relays_up == 0 && !shared_.taps.view().empty()) {
    alone_at_ = now;
  }
  if (!shared_.ready && counts_.awaited == 0 && now - alone_at_ >= roll_call_length(now)) {
    raw::poke(shared_.ready, true);
  }
}

Duration Keeper::roll_call_length(Instant now) const {
  const auto taps = shared_.taps.view();
  const auto remembers = [&](uint16_t index) {
    const Peer& tap = shared_.peer(index);
    return tap.is_live(now) && tap.ready;
  };
  return counts_.taps_up == taps.size()         ? kRollCall
         : std::ranges::any_of(taps, remembers) ? kLongRollCall
                                                : kLongestRollCall;
}

// Says whether a shard may have left flows behind since the last call.
bool Keeper::review_shards(Instant now) {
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

void Keeper::note_if_orphan(const Entry& entry, Instant now) {
  if (is_ward(entry, now)) {
    wards_.try_emplace(&entry, now);
  }
  if (is_orphan(entry, now)) {
    if (entry.gate == shared_.self.id.node) {
      orphans_.try_emplace(&entry, Offers{.due = now});
    } else {
      // By then a successor has mostly come.
      foreign_orphans_.try_emplace(&entry,
                                   Spread{now + 2 * backplane::kSilence, entry.voice().epoch});
    }
  } else if (is_unsettled(entry, now) &&
             (has_lost_its_relay(entry, now) || claims_end(entry) < now)) {
    unsettled_.try_emplace(&entry, now + kInquiryInterval);
  }
}

// The first few taps in the list are our neighbours, and the others take turns.
void Keeper::ping_taps(Instant now) {
  const auto taps = shared_.taps.view();
  const Duration turn = backplane::kPingInterval * std::ssize(taps);
  for (size_t i = 0; i < taps.size(); ++i) {
    Peer& tap = shared_.peer(taps[i]);
    const uint64_t restored = restored_boots_[taps[i]];
    const bool rests = i >= kNeighbours && shared_.ready && tap.ready;
    if (i < kNeighbours) {
      watch_neighbour(neighbours_[i], tap, now);
    }
    const uint64_t seed = shared_.self.boot * tap.id.node;
    // A ping is repeated for a while, but not for good: the backplane may be congested.
    if (!rests || restored != tap.channel.boot ||
        backplane::is_new_turn(std::max(tap.channel.last_echo, now - backplane::kSilence), now,
                               turn, seed)) {
      const Duration patience = backplane::kSilence + (i < kNeighbours ? 0ms : turn);
      courier_.send(tap,
                    backplane::Ping{.boot = shared_.self.boot,
                                    .floor = tap.channel.window.highest(),
                                    .caught_up = restored,
                                    .patience_ms = static_cast<uint16_t>(patience / 1ms)},
                    now);
    }
  }
}

// A shard that waited for the tap's turn would lose the first flows that it asks it to watch.
void Keeper::watch_neighbour(Neighbour& neighbour, const Peer& tap, Instant now) {
  constexpr unsigned kMisses = 2;
  constexpr Duration kBetweenHails = 1s;
  neighbour.misses = tap.channel.last_echo >= neighbour.pinged ? 0 : neighbour.misses + 1;
  neighbour.pinged = now;
  if (neighbour.misses == kMisses && tap.channel.boot != 0 && neighbour.next_hail <= now) {
    neighbour.next_hail = now + kBetweenHails;
    hail_shards(tap.id.node, now);
  }
}

// Of our own start, only those that have yet to notice it.
void Keeper::hail_shards(uint16_t tap, Instant now) {
  for (const uint16_t index : shared_.relays.view()) {
    Peer& shard = shared_.peer(index);
    if (tap != shared_.self.id.node || !shard.is_live(now)) {
      courier_.send(shard, backplane::Hail{tap}, now);
    }
  }
}

// One tap at a time, because an entry has room for one acknowledgement. Every tap sends all that it
// has, since none can know which of the others the wiped one hears.
void Keeper::restore(Instant now) {
  constexpr Duration kStep = 1ms;
  next_restore_ = kNever;
  std::erase_if(restorations_, [](const auto& each) { return each.second.is_stale(); });
  for (const uint16_t index : shared_.taps.view()) {
    Peer& tap = shared_.peer(index);
    if (restored_boots_[index] == tap.channel.boot || !tap.is_live(now)) {
      continue;
    }
    if (!tap.ready) {
      if (next_restore_ != kNever) {
        continue;
      }
      auto job = restorations_.find(index);
      if (job == restorations_.end()) {
        std::vector<const Entry*> entries;
        visit_live(0, tables_.flow_buckets.size(), now,
                   [&](const Entry& entry) { entries.push_back(&entry); });
        job = restorations_.try_emplace(index, tap, std::move(entries)).first;
      }
      job->second.advance(courier_, shared_, now);
      if (!job->second.is_done()) {
        next_restore_ = now + kStep;
        continue;
      }
    }
    restored_boots_[index] = tap.channel.boot;
    restorations_.erase(index);
  }
}

void Keeper::take_census(Instant now) {
  const size_t end = std::min(census_bucket_ + kCensusBuckets, tables_.flow_buckets.size());
  visit_live(census_bucket_, end, now, [&](const Entry& entry) {
    ++census_[static_cast<size_t>(entry.voice().phase)];
    note_if_orphan(entry, now);
  });
  census_bucket_ = end % tables_.flow_buckets.size();
  if (census_bucket_ == 0) {
    const auto [watched, released, owned, closed] = std::exchange(census_, {});
    counts_.watched = watched;
    counts_.owned = owned;
    counts_.lingering = released + closed;
  }
}

bool Keeper::has_restarted_relay(const Entry& entry) const {
  return static_cast<uint32_t>(shared_.peer(entry.voice().owner).channel.boot) != entry.owner_boot;
}

bool Keeper::has_lost_its_relay(const Entry& entry, Instant now) const {
  return !shared_.peer(entry.voice().owner).is_live(now) || has_restarted_relay(entry);
}

// A live owner tells every tap of its flows itself. So a flow that only a copy names has ended or
// changed hands, and must not lie in wait until its ports have been used again.
bool Keeper::is_orphan(const Entry& entry, Instant now) const {
  return entry.voice().phase == Phase::kOwned && entry.is_live(now) &&
         (entry.hearsay || has_lost_its_relay(entry, now));
}

bool Keeper::is_ward(const Entry& entry, Instant now) const {
  const Phase phase = entry.voice().phase;
  // A closed entry lasts this long only if one end may still be trying.
  const bool is_in_use = phase == Phase::kOwned || (phase == Phase::kWatched && entry.witnessed) ||
                         (phase == Phase::kClosed && now + 1min < entry.expires);
  return entry.is_live(now) && is_in_use &&
         (has_lost_its_relay(entry, now) || (is_last_tap_ && phase == Phase::kOwned));
}

bool Keeper::is_plain(const Entry& entry, Instant now) const {
  // Read first: a claim that wins meanwhile also renews the entry.
  const bool is_past_claims = entry.gate == shared_.self.id.node && entry.is_live(now) &&
                              !takes_first_claim(entry, now - kInquiryInterval);
  raw::fence();
  const Phase phase = entry.voice().phase;
  return phase == Phase::kReleased || (phase == Phase::kWatched && is_past_claims);
}

bool Keeper::is_unsettled(const Entry& entry, Instant now) const {
  return entry.voice().phase == Phase::kWatched && entry.is_live(now) && !is_plain(entry, now);
}

// A tap that is not ready, or that lost sight of nearly all shards at once, is itself the one that
// was away. The first shard to be heard again must not be given the flows of all the others.
bool Keeper::is_isolated(Instant now) {
  constexpr Duration kCalm = 1s;
  constexpr Duration kMemory = 30s;
  const uint64_t up = counts_.relays_up;
  if (up >= most_up_ || now - most_up_at_ > kMemory) {
    most_up_ = up;
    most_up_at_ = now;
  }
  if (most_up_ > 1 && 4 * up < most_up_) {
    calm_at_ = now + kCalm;
  }
  return !shared_.ready || now < calm_at_;
}

void Keeper::choose_spare(Instant now) {
  if (const Peer* relay = choose_successor(shared_, now.time_since_epoch().count(), now)) {
    raw::poke(shared_.spare_relay, relay - shared_.peers.data());
  }
}

bool Keeper::is_in_touch(uint32_t index, Instant now) const {
  const Peer& tap = shared_.peer(index);
  return tap.is_live(now) && now - tap.channel.last_echo < tap.patience;
}

// While a flow's gate finds it no successor, no relay is left to tell a tap that missed the owner.
// Each is told a few times, and again whenever a tap comes back. If the owner lives, only the gate
// is told, which answers if the flow has ended: we may have missed a successor and its release.
void Keeper::spread_orphans(Instant now) {
  auto taps = shared_.taps.view() |
              std::views::filter([&](uint16_t index) { return is_in_touch(index, now); });
  const size_t before = std::exchange(taps_in_touch_, std::ranges::distance(taps));
  std::erase_if(foreign_orphans_, [&](const auto& each) {
    const auto& [entry, spread] = each;
    const Voice voice = entry->voice();
    const bool is_unchanged =
        entry->is_live(now) && voice.phase == Phase::kOwned && voice.epoch == spread.epoch;
    return !is_orphan(*entry, now) && !(is_unchanged && spread.left > 0);
  });
  const bool may_speak = counts_.relays_up != 0 && !is_isolated(now);
  size_t sent = 0;
  for (auto& [entry, spread] : foreign_orphans_) {
    spread.left = taps_in_touch_ > before ? Spread::kTimes : spread.left;
    if (may_speak && spread.left > 0 && spread.due <= now && sent < kMostDatagrams) {
      spread.due = now + kSpreadInterval;
      --spread.left;
      for (const uint16_t index : taps) {
        Peer& tap = shared_.peer(index);
        if (tap.id.node == entry->gate || has_lost_its_relay(*entry, now)) {
          send_restore(courier_, shared_, tap, *entry, now);
          ++sent;
        }
      }
    }
  }
}

// While a tap is away and few are left, a few relays remember the flows that have lost their own.
// If only this one is left, they remember every flow.
void Keeper::entrust(Instant now) {
  constexpr size_t kCustodians = 3;
  constexpr size_t kMostEntrusted = 256;
  const auto taps = shared_.taps.view();
  const size_t sound = std::ranges::count_if(
      taps, [&](uint16_t index) { return is_in_touch(index, now) && shared_.peer(index).ready; });
  is_last_tap_ = sound == 0 && !taps.empty();
  std::erase_if(wards_, [&](const auto& each) {
    const Entry& entry = *each.first;
    // A custodian must also hear of the end.
    return !is_ward(entry, now) &&
           !(is_last_tap_ && entry.is_live(now) && entry.voice().silences());
  });
  if (sound >= std::min(taps.size(), backplane::kEnoughTaps - 1)) {
    return;
  }
  const auto shards = shared_.relays.view();
  size_t sent = 0;
  for (auto& [entry, due] : wards_) {
    if (now < due || sent >= kMostEntrusted) {
      continue;
    }
    const size_t enough = sent + kCustodians;
    uint16_t last_node = 0;
    for (size_t i = 0; i < shards.size() && sent < enough; ++i) {
      Peer& shard = shared_.peer(shards[(entry->flow.client_isn + i) % shards.size()]);
      if (shard.is_live(now) && std::exchange(last_node, shard.id.node) != shard.id.node) {
        send_restore(courier_, shared_, shard, *entry, now);
        due = now + kSpreadInterval;
        ++sent;
      }
    }
  }
}

// A tap that cannot be heard cannot inquire, and would hold the decoy's packets back until it can.
void Keeper::tell_if_plain(const Entry& entry, Instant now) {
  if (!is_plain(entry, now)) {
    return;
  }
  const backplane::Inquiry answer{.flow = entry.flow, .answer = backplane::Inquiry::Answer::kPlain};
  for (const uint16_t index : shared_.taps.view()) {
    if (!is_in_touch(index, now)) {
      courier_.send(shared_.peer(index), backplane::Kind::kInquiryReply, now,
                    backplane::bytes_of(answer));
    }
  }
}

// Rule 10. This tap may have missed the end of a watch, or its relay died before it could tell.
void Keeper::inquire(Instant now) {
  std::erase_if(unsettled_, [&](const auto& watch) {
    note_if_orphan(*watch.first, now);
    if (is_unsettled(*watch.first, now)) {
      return false;
    }
    tell_if_plain(*watch.first, now);
    return true;
  });
  size_t sent = 0;
  for (auto& [entry, due] : unsettled_) {
    // A relay that is only silent may wake, and then make a gate of a tap that knew nothing. Until
    // it cannot, such answers are not counted.
    const bool may_go_on = now < claims_end(*entry) && !has_restarted_relay(*entry);
    if (entry->gate == shared_.self.id.node || now < due ||
        (may_go_on && !has_lost_its_relay(*entry, now)) || sent >= kMostDatagrams) {
      continue;
    }
    due = now + kInquiryInterval;
    // A tap that has been gone since before the flow began is not its gate, unless we were the one
    // gone.
    const auto may_know = [&, since = entry->born - 1s](uint16_t index) {
      const Peer& tap = shared_.peer(index);
      return since < std::max({tap.heard + tap.patience, tap.channel.last_echo, alone_at_});
    };
    auto taps = shared_.taps.view() | std::views::filter(may_know);
    const backplane::Inquiry inquiry{
        entry->flow, static_cast<uint32_t>(now.time_since_epoch() / 1ms),
        static_cast<uint16_t>(may_go_on ? 0 : std::ranges::distance(taps))};
    for (const uint16_t index : taps) {
      courier_.send(shared_.peer(index), inquiry, now);
      ++sent;
    }
  }
}

// Each offer goes to another shard and draws a claim, so on a slow backplane they must thin out.
void Keeper::offer_orphans(Instant now) {
  constexpr Duration kLongestWait = 250ms;
  std::erase_if(orphans_, [&](const auto& each) {
    return !is_orphan(*each.first, now) || each.first->gate != shared_.self.id.node;
  });
  counts_.orphans = orphans_.size();
  if (is_isolated(now)) {
    return;
  }
  size_t sent = 0;
  for (auto& [entry, offers] : orphans_) {
    if (now < offers.due || sent >= kMostDatagrams) {
      continue;
    }
    Peer* successor = choose_successor(shared_, ++offers_ * 0x9e3779b97f4a7c15, now);
    if (successor == nullptr) {
      return;
    }
    offers.first = std::min(offers.first, now);
    offers.due = now + std::min((now - offers.first) / 2, kLongestWait);
    backplane::Orphan orphan;
    describe_entry(shared_, *entry, orphan, now);
    courier_.send(*successor, orphan, now);
    ++sent;
  }
}

}  // namespace refract::tap
