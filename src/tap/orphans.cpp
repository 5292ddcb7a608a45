#include "tap/orphans.hpp"

#include "tap/relay_choice.hpp"

namespace refract::tap {
namespace {

// The count goes in steps of the flow's age, and the relay may have been lost at the end of one.
Duration surely_orphaned_for(Shared& shared, Entry& entry, Instant now) {
  constexpr Duration kStep(1 << kPauseUnitBits);
  return review_owner(shared, entry, now) - kStep + (now - entry.born) % kStep;
}

}  // namespace

bool Orphans::is_orphan(const Entry& entry, Instant now) const {
  return entry.state().phase == Phase::kOwned && entry.is_live(now) && entry.emits &&
         has_lost_its_relay(shared_, entry, now);
}

void Orphans::note(Entry& entry, Instant now) {
  if (is_orphan(entry, now)) {
    orphans_.try_emplace(&entry, Offers{.due = now});
  }
}

// A tap that has lost sight of nearly all shards, and hears none of the rest, is itself the one
// that is away. The first shard to be heard again must not be given the flows of all the others.
bool Orphans::is_isolated(uint64_t shards_up, Instant now) {
  constexpr Duration kCalm = 1s;
  constexpr Duration kMemory = 30s;
  if (shards_up >= most_up_ || now - most_up_at_ > kMemory) {
    most_up_ = shards_up;
    most_up_at_ = now;
  }
  if (most_up_ > 1 && 4 * shards_up < most_up_ && !hears_relays(shared_, now)) {
    calm_at_ = now + kCalm;
  }
  return now < calm_at_;
}

// Rule C. No successor can come, but with no other tap nobody can have acted on an unused grant.
void Orphans::take_back_unused(Instant now) {
  const auto shares_clients = [&](uint16_t place) { return shared_.peer(place).overlaps; };
  if (now - shared_.shards_heard < backplane::kTakenBackAfter ||
      std::ranges::any_of(shared_.taps.view(), shares_clients)) {
    return;
  }
  for (const auto& [entry, offers] : orphans_) {
    // An owner's packet marks the grant as used before it adds to the word.
    const uint64_t word = raw::peek(entry->state_word);
    raw::fence();
    if (FlowState state = FlowState::of(word); state.epoch == 1 && entry->is_tentative()) {
      state.phase = Phase::kReleased;
      raw::swap_if(entry->state_word, word, state.word());
    }
  }
}

// Each offer goes to another shard and draws a claim, so on a slow backplane they must thin out.
void Orphans::offer(uint64_t shards_up, Instant now) {
  // A sweep calls at every slice, sooner than a busy shard's claim can be back.
  constexpr Duration kShortestWait = backplane::kPingInterval / 2;
  constexpr Duration kLongestWait = 250ms;
  // For a successor that has the visit. After that a reset is better than more silence.
  constexpr Duration kLongestSearch = 1s;
  take_back_unused(now);
  std::erase_if(orphans_, [&](const auto& each) { return !is_orphan(*each.first, now); });
  if (is_isolated(shards_up, now)) {
    return;
  }
  size_t sent = 0;
  for (auto& [entry, offers] : orphans_) {
    // A successor may claim it at any moment, and is then not to be succeeded itself.
    const uint16_t epoch = entry->state().epoch;
    if (now < offers.due || sent >= kMostDatagrams || !is_orphan(*entry, now)) {
      continue;
    }
    Peer* successor = choose_successor(shared_, ++offers_ * 0x9e3779b97f4a7c15, now);
    if (successor == nullptr) {
      return;
    }
    offers.first = std::min(offers.first, now);
    offers.due = now + std::clamp((now - offers.first) / 2, kShortestWait, kLongestWait);
    backplane::Orphan orphan;
    describe_entry(shared_, *entry, orphan, now);
    // A tentative grant too is succeeded at its epoch.
    orphan.is_unused = static_cast<uint8_t>(orphan.epoch == 0);
    orphan.epoch = epoch;
    // Another tap may have had the client reset by now, and be gone when the successor asks.
    orphan.closed = static_cast<uint8_t>(surely_orphaned_for(shared_, *entry, now) >
                                         backplane::kLastSuccession);
    if (now - offers.first < kLongestSearch && orphan.closed == 0) {
      orphan.will = entry->will;
    }
    entry->offered = Entry::offer_mark(epoch);
    courier_.send(*successor, orphan, now);
    ++sent;
  }
}

}  // namespace refract::tap
