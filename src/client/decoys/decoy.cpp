#include "client/decoys/decoy.hpp"

namespace refract::client {
namespace {

constexpr size_t kMostTickets = 4;
// A horizon lasts 2 s after the first round of breaks, and 64 s after the sixth.
constexpr Duration kHorizonStep = 1s;
constexpr unsigned kMostRounds = 6;
constexpr Duration kLongUnused = 1min;
// A decoy that has only ever been further may be nearer by now.
constexpr Duration kFarRoundTrip = 250ms;

}  // namespace

Decoy::Decoy(DecoyId id, config::Bundle::Decoy listing, crypto::Random random, bool likely,
             std::span<const Endpoint> withdrawn)
    : id_(id),
      listing_(std::move(listing)),
      starter_(std::make_shared<const cover::Profile>(cover::Profile::parse(listing_.profile))),
      random_(std::move(random)),
      endpoints_(endpoints_of(listing_, withdrawn)),
      addresses_(endpoints_),
      likely_(likely) {
  set_profile(starter_);
}

void Decoy::set_profile(std::shared_ptr<const cover::Profile> profile) {
  deck_.emplace(cover::Hand(std::move(profile)), path(), random_.fork());
}

// Every client has the listed profile's recordings, so none of those waits for its turn once there
// are others.
void Decoy::take_share(std::shared_ptr<const cover::Profile> share, cover::ShareKind kind,
                       Instant now) {
  const bool played_lasting = hand().plays_lasting();
  hand().take(std::move(share), kind, now);
  if (played_lasting && !hand().plays_lasting()) {
    deck_ = Deck(std::move(hand()), path(), random_.fork());
  }
}

void Decoy::expire_shares(Instant at) {
  if (hand().expire(at)) {
    deck_ = Deck(std::move(hand()), path(), random_.fork());
  }
}

Card Decoy::starter_card() {
  // If relays lack the batch, this one visit is too short to fetch another share.
  expire_shares(kNever);
  return {starter_, cover::Seed::fresh(*starter_, true, random_), path()};
}

void Decoy::keep(tls::Ticket ticket) {
  if (tickets_.size() == kMostTickets) {
    tickets_.pop_front();
  }
  tickets_.push_back(std::move(ticket));
}

std::optional<tls::Ticket> Decoy::take_ticket(Instant now) {
  std::erase_if(tickets_, [&](const tls::Ticket& ticket) { return ticket.expires <= now; });
  if (tickets_.empty()) {
    return std::nullopt;
  }
  tls::Ticket ticket = std::move(tickets_.back());
  tickets_.pop_back();
  return ticket;
}

void Decoy::measured(Duration round_trip) {
  round_trip = std::clamp<Duration>(round_trip, 1ms, 2s);
  least_round_trip_ = std::min(least_round_trip_.value_or(kFarRoundTrip), round_trip);
  if (!round_trip_) {
    round_trip_ = round_trip;
    deck_->replan(path());
  }
  // Our own queues and lost packets only ever lengthen a sample.
  *round_trip_ += (round_trip - *round_trip_) / (round_trip < *round_trip_ ? 2 : 32);
}

void Decoy::answered_within(Duration time) {
  if (round_trip_ > 2 * time) {
    round_trip_.reset();
    measured(time);
  }
}

void Decoy::change_horizon(absl::FunctionRef<void()> change) {
  const uint64_t before = horizon();
  change();
  if (horizon() != before) {
    deck_->replan(path());
  }
}

void Decoy::reached(uint64_t end) {
  change_horizon([&] { break_rounds_ = horizon_.reached(end) ? 0 : break_rounds_; });
}

void Decoy::broke(uint64_t end, Instant started, Instant now) {
  if (started >= last_round_ || break_rounds_ == 0) {
    last_round_ = now;
    break_rounds_ = std::min(break_rounds_ + 1, kMostRounds);
  }
  change_horizon([&] { horizon_.broke(end); });
}

void Decoy::expire_verdicts(Instant now) {
  if (last_started < now - kLongUnused) {
    addresses_.forget_round();
    if (round_trip_ > 2 * likely_round_trip()) {
      round_trip_.reset();
      deck_->replan(path());
    }
  }
  if (last_round_ < now - kHorizonStep * (1 << break_rounds_)) {
    change_horizon([&] { horizon_.doubt(); });
  }
}

void Decoy::set_rate(float rate, Instant until) {
  rate_ = rate;
  rate_holds_until_ = until;
  deck_->replan(path());
}

void Decoy::set_standing(const Standing& standing) {
  standing_ = standing;
  worked_ |= standing.last_takeover != Instant::min();
}

}  // namespace refract::client
