#include "relay/taps/route_group.hpp"

#include "config/route_groups.hpp"

namespace refract::relay {
namespace {

// The operator is not told of a few late pongs.
constexpr Duration kWorthTelling = 1s;
// A tap that is late for over a fifth of the time comes to that too.
constexpr Duration kForgiven = backplane::kPingInterval / 4;

}  // namespace

std::vector<RouteGroup::Member> RouteGroup::Member::of(std::span<const config::Tap> taps) {
  const std::map<std::string, size_t> regions = config::regions(taps);
  std::vector<Member> members;
  for (const config::Tap& tap : taps) {
    members.push_back({tap, config::roster_part(tap), regions.at(tap.name)});
  }
  return members;
}

void RouteGroup::set_members(std::vector<Member> members) {
  const bool is_running = !taps_.empty();
  members_ = std::move(members);
  by_id_.clear();
  for (Member& member : members_) {
    const uint16_t id = member.listed.id;
    const auto [place, is_added] = taps_.try_emplace(id);
    by_id_.resize(std::max<size_t>(by_id_.size(), id + 1));
    by_id_[id] = member.tap = &place->second;
    member.tap->id = id;
    member.tap->is_new_ |= is_running && is_added;
  }
  std::erase_if(taps_, [&](const auto& known) { return find(known.first) == nullptr; });
  review_roster();
}

void RouteGroup::review_roster() {
  uint32_t roster = 0;
  std::map<size_t, uint32_t> by_region;
  for (const Member& member : members_) {
    const uint32_t part = member.tap->is_new() ? 0 : member.roster_part;
    roster += part;
    by_region[member.region] += part;
  }
  const bool has_changed = std::exchange(roster_, roster) != roster;
  epoch_ += has_changed ? 1 : 0;
  for (const Member& member : members_) {
    member.tap->roster_ = by_region[member.region];
    // What a tap was told under another roster may lack flows.
    if (has_changed) {
      member.tap->caught_up_ = 0;
    }
  }
}

void RouteGroup::note_pong(Tap& tap, const backplane::Pong& pong, Instant now) {
  tap.mark_ = pong.boot + pong.generation;
  if (std::exchange(tap.is_new_, false)) {
    review_roster();
  }
  if (std::exchange(tap.boot_, pong.boot) != pong.boot) {
    // Its link may have failed at any time before we first heard it.
    tap.unlinked_until_ = now;
    add_news(tap, GateNews::kGone);
  }
  const bool had_link = std::exchange(tap.has_link_, pong.link_is_down == 0);
  if (tap.has_link_) {
    tap.away_at_ = kNever;
    if (std::exchange(tap.is_away_, false)) {
      tap.unlinked_until_ = now;
      add_news(tap, GateNews::kBack);
    }
    return;
  }
  tap.unlinked_until_ = now;
  if (had_link) {
    tap.unlinked_from_ = now;
    add_news(tap, GateNews::kLinkDown);
  }
}

void RouteGroup::set_wardens(const config::Fleet& fleet) {
  for (const Member& member : members_) {
    const config::Warden* warden = fleet.warden_of(member.listed);
    const uint16_t id = warden != nullptr ? warden->id : 0;
    if (std::exchange(member.tap->warden_, id) != id) {
      member.tap->stood_in_until_ = Instant::min();
    }
  }
}

void RouteGroup::keep_word_in(std::shared_ptr<KeptWord> kept) {
  kept_word_ = std::move(kept);
  for (auto& [id, tap] : taps_) {
    tap.word_ = (*kept_word_)[id] == 1 ? Membership::Word::kVouched : tap.word_;
  }
}

void RouteGroup::keep_word(uint16_t tap, bool vouches) {
  if (kept_word_) {
    (*kept_word_)[tap] = vouches ? 1 : 0;
  }
}

void RouteGroup::note_briefing(uint16_t warden, const backplane::Briefing& briefing, Instant now) {
  for (auto& [id, tap] : taps_) {
    if (tap.warden_ != warden) {
      continue;
    }
    if (briefing.doubted.has(id)) {
      tap.word_ = Membership::Word::kDoubted;
      keep_word(id, false);
    } else if (briefing.vouched.has(id)) {
      tap.word_ = Membership::Word::kVouched;
    }
    tap.stood_in_until_ = briefing.stood_in.has(id) ? now + backplane::kReportLife : Instant::min();
    if (briefing.taken_back.has(id) && is_silent(&tap, now)) {
      add_news(tap, GateNews::kTakenBack);
    }
  }
}

bool RouteGroup::has_stand_in(const Tap& tap, Instant now) {
  return now < tap.stood_in_until_ && (tap.standing(now) >= Standing::kLate || tap.late_for_ > 0s);
}

bool RouteGroup::has_lost_stand_in(const IpAddress& client, Instant now) const {
  return std::ranges::any_of(members_, [&](const Member& member) {
    const Tap& tap = *member.tap;
    return tap.is_doubted() && counts_on(member, client) && is_silent(&tap, now) &&
           !has_stand_in(tap, now);
  });
}

bool RouteGroup::vouches_for(const Tap& tap, bool is_whole) {
  const bool vouches = tap.warden_ != 0 && (tap.word_ == Membership::Word::kVouched ||
                                            (tap.word_ == Membership::Word::kNone && is_whole));
  keep_word(tap.id, vouches);
  return vouches;
}

void RouteGroup::note_pause(Duration span, Instant now) {
  for (auto& [id, tap] : taps_) {
    tap.away_at_ += tap.away_at_ == kNever ? 0s : span;
  }
  if (span > backplane::kSilence) {
    running_since_ = now;
  }
}

void RouteGroup::review(Instant now) {
  for (auto& [id, tap] : taps_) {
    const bool is_late = tap.standing(now) >= Standing::kLate;
    tap.late_for_ = std::clamp<Duration>(
        tap.late_for_ + (is_late ? backplane::kPingInterval : -kForgiven), 0s, kWorthTelling);
    tap.is_refused_ = false;
  }
  for (const Member& lacking : members_) {
    if (const Standing standing = lacking.tap->standing(now); standing != Standing::kPrompt &&
                                                              standing != Standing::kNew &&
                                                              !has_stand_in(*lacking.tap, now)) {
      for (const Member& member : members_) {
        member.tap->is_refused_ |= config::overlap(member.listed, lacking.listed);
      }
    }
  }
}

void RouteGroup::review_absence(Tap& tap, Instant now) const {
  // A tap that is deaf may still be heard, so only a pong counts.
  if (!tap.is_live(now) || tap.pings.has_backed_off() || !tap.has_link_) {
    tap.away_at_ = std::min(tap.away_at_, now + backplane::kGateSilence);
  }
  if (tap.away_at_ <= now && !has_just_woken(now) && !std::exchange(tap.is_away_, true)) {
    add_news(tap, GateNews::kAway);
  }
}

void RouteGroup::add_news(Tap& tap, GateNews news) { tap.news_ |= 1 << static_cast<int>(news); }

absl::InlinedVector<GateNews, 4> RouteGroup::take_news(Tap& tap) {
  absl::InlinedVector<GateNews, 4> news;
  for (uint8_t kind = 0; tap.news_ != 0; ++kind, tap.news_ >>= 1) {
    if ((tap.news_ & 1) != 0) {
      news.push_back(static_cast<GateNews>(kind));
    }
  }
  return news;
}

bool RouteGroup::may_claim(const IpAddress& client, Instant now) const {
  return std::ranges::none_of(members_, [&](const Member& member) {
    return counts_on(member, client) && is_silent(member.tap, now) &&
           !has_stand_in(*member.tap, now);
  });
}

bool RouteGroup::stays_late(const Tap& tap, Instant now) {
  return tap.standing(now) >= Standing::kLate && (tap.late_for_ >= kWorthTelling || tap.boot_ == 0);
}

}  // namespace refract::relay
