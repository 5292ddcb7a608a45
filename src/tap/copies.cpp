#include "tap/copies.hpp"

#include "config/route_groups.hpp"
#include "tap/wardship.hpp"

namespace refract::tap {
namespace {

// All the other taps send at once, and share the first of these.
constexpr size_t kWindowOfAll = 512;
constexpr size_t kLeastWindow = 32;
constexpr Duration kMostPatience = 500ms;

// Only the tap that hears a decoy try keeps its entry alive, and that may be the one that has lost
// it. So expired entries count too.
bool is_worth_a_copy(const Entry& entry, Instant now) {
  return entry.is_live(now) ? entry.state().phase != Phase::kReleased
                            : entry.was_taken() && now - entry.born < backplane::kLastRetry;
}

// The data path may be giving the place to another flow, and half of each must not be sent.
void send_copy(Courier& courier, Shared& shared, Peer& peer, const Entry& entry, Instant now) {
  const Instant expires = entry.expires;
  raw::fence();
  backplane::Restore copy;
  describe_entry(shared, entry, copy, now);
  const backplane::Header header{
      .kind = backplane::Kind::kRestore, .number = entry.syn_timestamp, .time = now};
  backplane::GateLink link{copy.flow};
  std::ranges::copy_n(entry.will.bytes.begin(), sizeof link.link, link.link.begin());
  const bool has_its_link = copy.gate == peer.id.node && keeps_gates_link(entry);
  const bool is_due = is_worth_a_copy(entry, now);
  raw::fence();
  if (is_due && expires != Instant{} && expires == entry.expires) {
    courier.send(peer, header, backplane::bytes_of(copy));
    if (has_its_link) {
      courier.send(peer, {.kind = backplane::Kind::kGateLink, .number = copy.gate, .time = now},
                   backplane::bytes_of(link));
    }
  }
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
                  .told = receiver.told,
                  .in_touch = in_touch,
                  .list_at = receiver.boot == tap.channel.boot ? receiver.list_at
                                                               : now + backplane::kWitnessWait,
                  .away_since = std::min(receiver.away_since, away_since),
                  .mark = receiver.mark,
                  .vouch_from = receiver.vouch_from};
    }
    if (std::exchange(receiver.mark, tap.mark()) != tap.mark()) {
      receiver.vouch_from = std::max(now, receiver.list_at);
    }
  }
  return changed;
}

// One tap at a time, because an entry has room for one acknowledgement. Every tap sends what it
// has, since none can know which of the others the wiped one hears.
void Copies::send(Instant now) {
  constexpr Duration kStep = 1ms;
  next_step_ = kNever;
  Shared& shared = *tables_.shared;
  for (const uint16_t place : shared.taps.view()) {
    Peer& tap = shared.peer(place);
    Receiver& receiver = taps_[place];
    if (!tap.ready && receiver.vouch_from != Instant::min() &&
        is_vouched_for(shared, receiver.vouch_from)) {
      receiver.vouch_from = Instant::min();
    }
    const Told wanted{receiver.mark, shared.roster,
                      receiver.vouch_from == Instant::min() && shared.is_informed()};
    const bool lacks_all = !tap.ready && receiver.told != wanted;
    if (!receiver.in_touch || !tap.overlaps || next_step_ != kNever || now < receiver.list_at ||
        (!lacks_all && receiver.away_since == kNever)) {
      continue;
    }
    const Told telling = lacks_all ? wanted : receiver.told;
    if (std::exchange(receiver.telling, telling) != telling) {
      receiver.listed_to = 0;
      receiver.untold.clear();
    }
    const bool is_listed = list_entries(receiver, tap, lacks_all, now);
    if (advance(receiver, tap, now) && is_listed) {
      receiver = {.boot = receiver.boot,
                  .told = telling,
                  .in_touch = true,
                  .mark = receiver.mark,
                  .vouch_from = receiver.vouch_from};
    } else {
      next_step_ = now + kStep;
    }
  }
}

bool Copies::list_entries(Receiver& receiver, const Peer& tap, bool lacks_all, Instant now) {
  // In the middle of a reload it may not be there, and is then sent everything.
  const auto listed = listed_.load();
  const auto found = std::ranges::find_if(*listed, [&](const config::Tap& each) {
    return each.id == tap.id.node && roster_part(each) == tap.roster_part;
  });
  return sweep(tables_, receiver.listed_to, [&](const Entry& entry) {
    if (!is_worth_a_copy(entry, now) ||
        (found != listed->end() && !found->carries(entry.flow.key.client.address))) {
      return;
    }
    // We may have had the client reset for want of an owner whom its gate still hears.
    const bool was_given_up =
        entry.state().silences() && entry.orphaned != 0 && entry.gate == tap.id.node;
    const bool may_be_news =
        was_given_up || entry.state().phase == Phase::kOwned ||
        (entry.state().silences() && entry.born + backplane::kClaimWindow > receiver.away_since);
    const bool was_reused = entry.reused && entry.was_taken() && has_ended(entry, now);
    if (lacks_all || was_reused ||
        (may_be_news && entry.is_live(now) && has_lost_its_relay(*tables_.shared, entry, now))) {
      receiver.untold.push_back(&entry);
    }
  });
}

bool Copies::advance(Receiver& receiver, Peer& tap, Instant now) {
  auto& untold = receiver.untold;
  auto& unanswered = receiver.unanswered;
  const auto is_needless = [&](const Entry* entry) {
    return !is_worth_a_copy(*entry, now) ||
           entry->restored_to == static_cast<uint32_t>(receiver.mark);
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

}  // namespace refract::tap
