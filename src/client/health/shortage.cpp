#include "client/health/shortage.hpp"

namespace refract::client {
namespace {

using cover::Side;

struct Bounds {
  // A decoy has room if its mean visit brings this many bytes within a forecast.
  float room;
  // Beyond this many bytes of cover for each, a page of 10 KB up and 1 MB down costs over 100 MB.
  float price;
  // Under this many bytes a second, that page takes over three minutes.
  float rate;
  // The least backlog that counts.
  uint64_t backlog;
  // How long a client that has never had room keeps trying. Upward, no stream gets far enough to
  // cost much.
  Duration patience;
};
constexpr Bounds kUpward{4000, 10'000, 50, 1, kLongestStall};
constexpr Bounds kDownward{5000, 100, 5000, 16'000, 20s};

// A backlog has stood for this long before the state says so.
constexpr Duration kStarved = 8s;
// A longer silence is an outage, or the relay's absence.
constexpr Duration kSilence = 3s;
// What the decoys that work can carry may have changed.
constexpr Duration kTryAnew = 1h;
constexpr Duration kDemandLasts = 10s;
// Trials thin out as a shortage goes on.
constexpr Duration kLeastTrialPause = 2s;
constexpr Duration kLongestTrialPause = 30s;
constexpr int kTrialPauseShare = 8;
// Nothing is tried while nobody asks, so the first to ask again wait this long for a trial.
constexpr Duration kDoubt = 5s;

constexpr const Bounds& bounds_of(Side sender) {
  return sender == Side::kClient ? kUpward : kDownward;
}

bool has_room(const Decoy& decoy, Side sender) {
  return decoy.deck().mean([&](const Card& card) {
    return total(sender == Side::kClient ? card.forecast.up : card.forecast.down);
  }) >= bounds_of(sender).room;
}

bool is_affordable(const Decoy& decoy, Side sender) {
  const Deck& deck = decoy.deck();
  return deck.mean([](const Card& card) { return card.timeline.wire_bytes(); }) <=
         deck.mean([&](const Card& card) { return card.timeline.room(sender); }) *
             bounds_of(sender).price;
}

// No program waits for the profiles that the client fetches for itself.
uint64_t backlog(const tunnel::Tunnel& tunnel, Side sender) {
  return sender == Side::kClient ? tunnel.unsent() : tunnel.awaited_by_streams();
}

uint64_t carried(const tunnel::Tunnel& tunnel, Side sender) {
  return sender == Side::kClient ? tunnel.counters().acknowledged : tunnel.counters().received;
}

}  // namespace

bool can_load_a_page(const Decoys& decoys) {
  return std::ranges::all_of(std::array{Side::kClient, Side::kServer}, [&](Side sender) {
    return std::ranges::any_of(decoys,
                               [&](const auto& each) { return is_affordable(*each, sender); });
  });
}

bool Shortage::Way::is_helped_by(const Decoy& decoy) const {
  return has_room(decoy, sender) || (degree == Degree::kHopeless && is_affordable(decoy, sender));
}

void Shortage::Way::note_relief(const Decoys& decoys, Instant since) {
  for (const auto& decoy : decoys) {
    if (decoy->last_heard >= since && is_helped_by(*decoy)) {
      const bool roomy = has_room(*decoy, sender);
      had_room |= roomy;
      degree = roomy ? Degree::kNone : Degree::kSlow;
      starved_since = kNever;
    }
  }
}

void Shortage::Way::note_backlog(const Session* session, const Decoys& decoys, Instant now) {
  if (session == nullptr || backlog(*session->tunnel, sender) < bounds_of(sender).backlog ||
      (had_room && now - session->last_heard() > kSilence)) {
    starved_since = kNever;
  } else if (starved_since == kNever || tunnel != session->greeting.tunnel) {
    starved_since = now;
    tunnel = session->greeting.tunnel;
    carried_before = carried(*session->tunnel, sender);
  } else if (const Degree found = judge(*session, decoys, now); found > degree) {
    degree_since = now;
    degree = found;
  }
}

Shortage::Degree Shortage::Way::judge(const Session& session, const Decoys& decoys,
                                      Instant now) const {
  const Bounds& bounds = bounds_of(sender);
  const Duration stood = now - starved_since;
  const auto was_passed_over = [&](const auto& decoy) {
    return decoy->works() && has_room(*decoy, sender);
  };
  // Requests that get their turns in time are no cause for a page to fail.
  const bool keeps_up = sender == Side::kClient && !session.tunnel->is_congested();
  if (stood < kStarved || keeps_up || now - session.last_heard() > stood / 2 ||
      std::ranges::any_of(decoys, was_passed_over)) {
    return Degree::kNone;
  }
  const auto serves = [&](const auto& decoy) {
    return (decoy->works() || decoy->last_heard >= starved_since) && is_affordable(*decoy, sender);
  };
  const auto moved = static_cast<float>(carried(*session.tunnel, sender) - carried_before);
  return stood < (had_room ? kLongestStall : bounds.patience) ||
                 moved >= bounds.rate * ratio(stood, 1s) || std::ranges::any_of(decoys, serves)
             ? Degree::kSlow
             : Degree::kHopeless;
}

void Shortage::review(const Session* session, const Decoys& decoys, Instant now) {
  for (Way& way : ways_) {
    if (way.degree == Degree::kHopeless && now - way.degree_since > kTryAnew) {
      way.degree = Degree::kSlow;
      way.starved_since = kNever;
    }
    way.note_relief(decoys, reviewed_);
    way.note_backlog(session, decoys, now);
  }
  if (session != nullptr && !session->streams.empty() &&
      (session->tunnel->streams_aside() > 0 ||
       std::ranges::any_of(ways_, [](const Way& way) { return way.starved_since != kNever; }))) {
    handle_demand(now);
  }
  reviewed_ = now;
}

void Shortage::lift() {
  for (Way& way : ways_) {
    way.degree = Degree::kNone;
    way.starved_since = kNever;
  }
}

bool Shortage::starves(const tunnel::Tunnel& tunnel, tunnel::StreamId id) const {
  return std::ranges::any_of(ways_, [&](const Way& way) {
    return way.degree == Degree::kHopeless &&
           (way.sender == Side::kClient ? tunnel.unacknowledged(id) : tunnel.awaited(id)) >=
               bounds_of(way.sender).backlog;
  });
}

uint64_t Shortage::worth_awaiting(const tunnel::Tunnel& tunnel, Instant now) const {
  const uint64_t awaited = backlog(tunnel, Side::kServer);
  const bool on_trial = ways_[1].degree == Degree::kHopeless && now < in_doubt_until_;
  return on_trial && awaited >= kDownward.backlog ? 0 : awaited;
}

void Shortage::handle_demand(Instant now) {
  if (now - std::exchange(demanded_, now) > kLongestTrialPause ||
      now - in_doubt_until_ > kRecheck) {
    in_doubt_until_ = now + kDoubt;
  }
}

bool Shortage::is_in_demand(Instant now) const { return now - demanded_ < kDemandLasts; }

bool Shortage::is_bundle_in_demand(Instant now) const { return now - demanded_ < 4 * kDemandLasts; }

Instant Shortage::next_trial(Instant now) const {
  const Way& worst = *std::ranges::max_element(ways_, {}, &Way::degree);
  return worst.degree == Degree::kNone || !is_in_demand(now)
             ? kNever
             : tried_ + std::clamp((tried_ - worst.degree_since) / kTrialPauseShare,
                                   kLeastTrialPause, kLongestTrialPause);
}

Decoys Shortage::begin_trial(Decoys decoys, Instant now) {
  tried_ = now;
  const Way& worst = *std::ranges::max_element(ways_, {}, &Way::degree);
  // One whose flows have been cut short may have room again.
  std::erase_if(decoys, [&](const auto& decoy) {
    return !worst.is_helped_by(*decoy) && decoy->horizon() == UINT64_MAX;
  });
  return decoys;
}

}  // namespace refract::client
