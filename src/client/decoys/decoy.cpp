#include "client/decoys/decoy.hpp"

namespace refract::client {
namespace {

constexpr size_t kMostTickets = 4;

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

void Decoy::awaited(uint64_t end, bool came) {
  const uint64_t before = horizon();
  if (came) {
    horizon_.reached(end);
  } else {
    horizon_.broke(end);
  }
  if (horizon() != before) {
    deck_->replan(path());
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
