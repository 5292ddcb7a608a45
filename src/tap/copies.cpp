#include "tap/copies.hpp"

namespace refract::tap {
namespace {

// All the other taps send at once, and share the first of these.
constexpr size_t kWindowOfAll = 512;
constexpr size_t kLeastWindow = 32;
constexpr Duration kMostPatience = 500ms;

void send_copy(Courier& courier, Shared& shared, Peer& peer, const Entry& entry, Instant now) {
  backplane::Restore copy;
  describe_entry(shared, entry, copy, now);
  courier.send(peer, copy, now);
}

}  // namespace

bool Copies::review_taps(Instant now) {
  Shared& shared = *tables_.shared;
  bool changed = false;
  for (const uint16_t place : shared.taps.view()) {
    const Peer& tap = shared.peer(place);
    Receiver& receiver = taps_[place];
    const bool in_touch = is_in_touch(shared, tap, now);
    if (receiver.boot != tap.channel.boot || receiver.in_touch != in_touch) {
      changed = true;
      const Instant away_since = in_touch ? kNever : tap.channel.last_echo;
      receiver = {.boot = tap.channel.boot,
                  .caught_up = receiver.caught_up,
                  .in_touch = in_touch,
                  .away_since = std::min(receiver.away_since, away_since)};
    }
  }
  return changed;
}

// One tap at a time, because an entry has room for one acknowledgement. Every tap sends all that it
// has, since none can know which of the others the wiped one hears.
void Copies::send(Instant now) {
  constexpr Duration kStep = 1ms;
  next_step_ = kNever;
  for (const uint16_t place : tables_.shared->taps.view()) {
    Peer& tap = tables_.shared->peer(place);
    Receiver& receiver = taps_[place];
    const bool is_empty = receiver.caught_up != receiver.boot && !tap.ready;
    if (!receiver.in_touch) {
      continue;
    }
    if (is_empty || receiver.away_since != kNever) {
      if (next_step_ != kNever) {
        continue;
      }
      if (!receiver.is_listed) {
        list_entries(receiver, is_empty, now);
      }
      if (!advance(receiver, tap, now)) {
        next_step_ = now + kStep;
        continue;
      }
    }
    receiver = {.boot = receiver.boot, .caught_up = receiver.boot, .in_touch = true};
  }
}

void Copies::list_entries(Receiver& receiver, bool is_empty, Instant now) {
  receiver.is_listed = true;
  visit_live(tables_, now, [&](const Entry& entry) {
    const bool may_be_news =
        entry.state().phase == Phase::kOwned ||
        (entry.state().silences() && entry.born + backplane::kOldestSyn > receiver.away_since);
    if (is_empty || (may_be_news && has_lost_its_relay(*tables_.shared, entry, now))) {
      receiver.untold.push_back(&entry);
    }
  });
}

bool Copies::advance(Receiver& receiver, Peer& tap, Instant now) {
  auto& untold = receiver.untold;
  auto& unanswered = receiver.unanswered;
  const auto is_needless = [&](const Entry* entry) {
    return !entry->is_live(now) || entry->restored_to == static_cast<uint32_t>(receiver.boot) ||
           entry->state().phase == Phase::kReleased;
  };
  std::erase_if(unanswered, [&](const Sent& sent) { return is_needless(sent.entry); });
  const size_t window = std::max(kLeastWindow, kWindowOfAll / tables_.shared->taps.view().size());
  for (; !untold.empty() && unanswered.size() < window; untold.pop_back()) {
    if (!is_needless(untold.back())) {
      unanswered.push_back({untold.back(), now});
    }
  }
  for (Sent& sent : unanswered) {
    if (sent.repeat_at <= now) {
      sent.repeat_at = now + sent.patience;
      sent.patience = std::min(2 * sent.patience, kMostPatience);
      send_copy(courier_, *tables_.shared, tap, *sent.entry, now);
    }
  }
  return unanswered.empty();
}

void Custody::count_sound_taps(Instant now) {
  sound_ = std::ranges::count_if(shared_.taps.view(), [&](uint16_t place) {
    return shared_.peer(place).ready && is_in_touch(shared_, shared_.peer(place), now);
  });
}

bool Custody::is_at_risk(const Entry& entry, Instant now) const {
  constexpr size_t kEnoughOthers = 2;
  const size_t others = shared_.taps.view().size();
  if (sound_ >= std::clamp<size_t>(others, 1, kEnoughOthers) || !entry.is_live(now) ||
      !entry.used) {
    return false;
  }
  if (entry.state().phase == Phase::kOwned) {
    // The last tap's daemon may not be there when the owner dies.
    return has_lost_its_relay(shared_, entry, now) || sound_ == 0;
  }
  // A closed entry lasts longer only if one end may still be trying.
  return now + backplane::kLinger < entry.expires && has_lost_its_relay(shared_, entry, now);
}

void Custody::note(const Entry& entry, Instant now) {
  if (is_at_risk(entry, now)) {
    // The decoy of a closed flow has mostly been reset, so owned flows go first.
    due_.try_emplace(&entry, entry.state().phase == Phase::kOwned ? Instant::min() : now);
  }
}

void Custody::send(Instant now) {
  constexpr ptrdiff_t kMostAtATick = 16;
  std::erase_if(due_, [&](const auto& each) { return !is_at_risk(*each.first, now); });
  std::vector<std::pair<const Entry*, Instant>> first(std::min(kMostAtATick, std::ssize(due_)));
  const auto time = [](const auto& each) { return each.second; };
  std::ranges::partial_sort_copy(due_, first, {}, time, time);
  for (const auto& [entry, due] : first) {
    if (due <= now && entrust(*entry, now)) {
      due_[entry] = now + backplane::kCustodyInterval;
    }
  }
}

bool Custody::entrust(const Entry& entry, Instant now) {
  constexpr size_t kCustodians = 2;
  const auto shards = shared_.relays.view();
  size_t sent = 0;
  uint16_t last_node = 0;
  // A copy beside its owner would die with it.
  const uint16_t owner =
      has_lost_its_relay(shared_, entry, now) ? 0 : shared_.peer(entry.state().owner).id.node;
  for (size_t i = 0; i < shards.size() && sent < kCustodians; ++i) {
    Peer& shard = shared_.peer(shards[(entry.flow.client_isn + i) % shards.size()]);
    if (shard.is_prompt(now) && shard.id.node != owner &&
        std::exchange(last_node, shard.id.node) != shard.id.node) {
      send_copy(courier_, shared_, shard, entry, now);
      ++sent;
    }
  }
  return sent > 0;
}

}  // namespace refract::tap
