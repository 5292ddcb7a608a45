#include "relay/taps/notices.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;

// Beyond the tap's round trip. A claim has only milliseconds to win, so the first retry is quick.
constexpr Duration kFirstPatience = 500us;
constexpr Duration kSlowest = 500ms;
constexpr unsigned kMaxDoublings = 10;

}  // namespace

void Notices::watch(const backplane::Passed& syn, Instant now) {
  const auto segment = tcp::parse_segment(syn.view());
  syn_timestamp_ = segment && segment->timestamps ? segment->timestamps->value : 0;
  watched_from_ = now;
  for (const Tap* tap : needed_taps()) {
    if (RouteGroup::has_stand_in(*tap, now)) {
      stand_ins_.push_back({tap->id});
    }
  }
  announce(Kind::kWatch, now);
}

// A gate that knows no detours takes this for a repeat of the watch.
void Notices::ask_for_detour(uint16_t from, Instant now) {
  context_.port.send(*context_.port.find(gate_),
                     backplane::Watch{.flow = flow_,
                                      .gate = gate_,
                                      .detour_from = from,
                                      .age = age(now),
                                      .syn_timestamp = syn_timestamp_},
                     now);
}

void Notices::claim(const backplane::Claim& claim, Instant in_time_until, Instant now) {
  in_time_until_ = in_time_until;
  claim_ = std::make_unique<backplane::Claim>(claim);
  path_ = claim.path;
  at_gate_.emplace(context_.port.claims_at(gate_));
  retries_ = 0;
  // A successor must know whether the gate's link has failed since its last turn.
  if (Tap* gate = context_.port.find(gate_);
      claim.epoch > 1 && gate != nullptr &&
      gate->pings.last_ping() < now - 2 * backplane::kPingInterval) {
    context_.port.ping(*gate, now);
  }
  send_claim(now);
}

void Notices::own(const backplane::ClaimReply& won, Instant now) {
  won_at_ = won.next_seq;
  epoch_ = std::exchange(claim_, nullptr)->epoch;
  announce(Kind::kOwn, now);
}

void Notices::release(bool time_wait, backplane::Release::Remains of_client, Instant now) {
  close_claim();
  at_gate_.reset();
  // If none of its data was silenced, the decoy has nothing to send again, and may not be reset.
  // Nor may it, if its retries vanish at a tap that has lost power.
  const auto may_swallow = [&](const Tap* tap) {
    return context_.group.is_silent(tap, now) && !is_stood_in(tap->id);
  };
  const bool decoy_is_gone = decoy_retries_ && context_.port.find(gate_) != nullptr &&
                             std::ranges::none_of(needed_taps(), may_swallow);
  release_ = {.flow = flow_,
              .epoch = epoch_,
              .remains = decoy_is_gone ? of_client : backplane::Release::Remains::kSocket,
              .time_wait = static_cast<uint8_t>(time_wait),
              .path = path_,
              .client_end = release_.client_end};
  announce(Kind::kRelease, now);
}

void Notices::disown(Instant now) {
  for (Tap* tap : needed_taps()) {
    context_.port.send(*tap, backplane::Disowned{flow_}, now);
  }
}

void Notices::announce(Kind notice, Instant now) {
  notice_ = notice;
  waiting_.clear();
  retries_ = 0;
  retry_at_ = kNever;
  renew_at_ = notice == Kind::kOwn ? now + backplane::kOwnRenewal : kNever;
  review_at_ = notice == Kind::kOwn ? renew_at_ - backplane::kTimeToLeave : kNever;
  for (Tap* tap : needed_taps()) {
    waiting_.push_back(tap->id);
    send_notice(*tap, now);
  }
  unanswered_ = waiting_.size();
}

bool Notices::acknowledge(Kind notice, uint16_t tap) {
  const auto found = std::ranges::find(waiting_, tap);
  if (notice != notice_ || found == waiting_.end()) {
    return false;
  }
  unanswered_ -= found - waiting_.begin() < unanswered_ ? 1 : 0;
  waiting_.erase(found);
  has_second_tap_ |= epoch_ != 0 && tap != gate_;
  if (waiting_.empty() && !claim_) {
    retry_at_ = kNever;
  }
  return true;
}

void Notices::note_stand_in(uint16_t tap) {
  std::ranges::find(stand_ins_, tap, &StandIn::tap)->has_answered = true;
  acknowledge(Kind::kWatch, tap);
}

void Notices::remind(const Tap& tap, Instant now) {
  if (std::ranges::count(needed_taps(), &tap) == 0) {
    return;
  }
  retries_ = 0;
  // From here on only the tap's own answer counts, unless the warden's has and the gate is known.
  const auto is_void = [&](const StandIn& each) {
    return each.tap == tap.id && (!each.has_answered || gate_ == 0);
  };
  stand_ins_.erase(std::ranges::remove_if(stand_ins_, is_void).begin(), stand_ins_.end());
  if (claim_ && tap.id == gate_) {
    send_claim(now);
  }
  if (notice_ != Kind{}) {
    if (std::ranges::count(waiting_, tap.id) == 0) {
      waiting_.push_back(tap.id);
    }
    send_notice(*context_.port.find(tap.id), now);
  }
}

void Notices::reassure(const Tap& tap, Instant now) {
  if (notice_ == Kind::kOwn && !awaits(tap.id)) {
    waiting_.push_back(tap.id);
    retry_at_ = std::min(retry_at_, now + backplane::kDoubtAnswer);
  }
}

void Notices::handle_timer(Instant now) {
  review_at_ = review_at_ <= now ? kNever : review_at_;
  if (renew_at_ <= now) {
    announce(notice_, now);
  } else if (retry_at_ <= now) {
    retry_at_ = kNever;
    retries_ = std::min<unsigned>(retries_ + 1, kMaxDoublings);
    // A tap that cannot be heard may still hear, and its owned entry would eat a new connection.
    const bool insists = notice_ == Kind::kRelease && epoch_ != 0 && owed();
    for (const uint16_t id : waiting_) {
      Tap* tap = context_.port.find(id);
      if (tap != nullptr && (insists || !leaves_alone(*tap, now))) {
        send_notice(*tap, now);
      }
    }
    if (Tap* gate = context_.port.find(gate_);
        claim_ && gate != nullptr && !leaves_alone(*gate, now)) {
      send_claim(now);
    }
  }
}

// Only a silence that the shard sees at a tick ends with remind(), so a new one is looked at again.
bool Notices::leaves_alone(const Tap& tap, Instant now) {
  constexpr Duration kSeen = 2 * backplane::kPingInterval;
  const bool is_silent = is_out_of_reach(tap.id, now);
  if (is_silent && tap.pings.live_until() > now - kSeen) {
    retry_at_ = std::min(retry_at_, now + kSeen);
  }
  return is_silent;
}

bool Notices::is_out_of_reach(uint16_t id, Instant now) const {
  const Tap* tap = context_.port.find(id);
  return tap != nullptr && asks_warden_for(id) ? !RouteGroup::has_stand_in(*tap, now)
                                               : context_.group.is_silent(tap, now);
}

bool Notices::is_stood_in(uint16_t tap) const {
  return std::ranges::count(stand_ins_, tap, &StandIn::tap) > 0;
}

bool Notices::asks_warden_for(uint16_t tap) const {
  return notice_ == Kind::kWatch && std::ranges::any_of(stand_ins_, [&](const StandIn& each) {
           return each.tap == tap && !each.has_answered;
         });
}

bool Notices::awaits(uint16_t tap) const {
  return std::ranges::count(waiting_, tap) > 0 || (claim_ && tap == gate_);
}

bool Notices::is_known_to_all() const {
  return std::ranges::none_of(waiting_,
                              [&](uint16_t tap) { return context_.port.find(tap) != nullptr; });
}

bool Notices::settled(Instant now) const {
  return std::ranges::all_of(waiting_, [&](uint16_t tap) { return is_out_of_reach(tap, now); });
}

bool Notices::is_about_to_outlive_an_entry(Instant now) const {
  const auto may_forget = [&](uint16_t id) {
    const Tap* tap = context_.port.find(id);
    return tap != nullptr && (id == gate_ || !RouteGroup::has_stand_in(*tap, now));
  };
  return std::min(review_at_, renew_at_) <= now &&
         std::max(renew_at_, now) - born() >= backplane::kOldestUnrenewed &&
         std::any_of(waiting_.begin(), waiting_.begin() + unanswered_, may_forget);
}

bool Notices::owed() const {
  return std::ranges::any_of(waiting_, [&](uint16_t id) {
    const Tap* tap = context_.port.find(id);
    return tap != nullptr && tap->pings.live_until() > watched_from_;
  });
}

bool Notices::lacks_second_tap() const {
  return epoch_ != 0 && !has_second_tap_ &&
         std::ranges::any_of(needed_taps(), [&](const Tap* tap) { return tap->id != gate_; });
}

void Notices::send_notice(Tap& tap, Instant now) {
  Port& port = context_.port;
  if (epoch_ != 0 && !port.can_tell_ages(tap, now)) {
    return expect_reply(tap, now);
  }
  const auto send_with_timestamp = [&](const auto& body) {
    port.send(tap, notice_, syn_timestamp_, backplane::bytes_of(body), now);
  };
  if (asks_warden_for(tap.id)) {
    retry_at_ = std::min(
        retry_at_, now + context_.wardens.ask(tap, flow_, now) + kFirstPatience * (4 << retries_));
    return;
  }
  if (notice_ == Kind::kWatch) {
    // With no gate named, or a second tap that saw the SYN-ACK would not say so (rule 2). But the
    // flow may have been claimed without a tap that was stood in for.
    port.send(tap,
              backplane::Watch{.flow = flow_,
                               .gate = is_stood_in(tap.id) ? gate_ : uint16_t{0},
                               .age = age(now),
                               .syn_timestamp = syn_timestamp_},
              now);
  } else if (notice_ == Kind::kOwn) {
    send_with_timestamp(backplane::Own{.flow = flow_,
                                       .epoch = epoch_,
                                       .gate = gate_,
                                       .age = age(now),
                                       .path = path_,
                                       .next_seq = won_at_});
  } else {
    release_.age = age(now);
    // A silent tap may still hear. It cannot ask again, and would keep its entry.
    constexpr int kForSilentTap = 3;
    for (int left = retries_ == 0 && context_.group.is_silent(&tap, now) ? kForSilentTap : 1;
         left > 0; --left) {
      send_with_timestamp(release_);
    }
  }
  expect_reply(tap, now);
}

void Notices::send_claim(Instant now) {
  if (Tap* gate = context_.port.find(gate_)) {
    claim_->is_late = static_cast<uint8_t>(now > in_time_until_);
    context_.port.send(*gate, *claim_, now);
    expect_reply(*gate, now);
  }
}

void Notices::expect_reply(const Tap& tap, Instant now) {
  // Only a claim is in a hurry, and only the first races the decoy. Any other repeat that overtakes
  // the answer is just load.
  const Duration patience = kFirstPatience * ((claim_ ? 1 : 4) << retries_);
  const Duration answer =
      claim_ && notice_ == Kind::kWatch ? tap.round_trip : std::min(tap.pings.latency(), kSlowest);
  retry_at_ = std::min(retry_at_, now + answer + patience);
}

}  // namespace refract::relay
