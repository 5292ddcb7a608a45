#include "client/decoy.hpp"

namespace refract::client {
namespace {

constexpr size_t kMostTickets = 4;
constexpr unsigned kMostDoublings = 12;
constexpr float kLatestRace = 0.2F;

Duration rest(unsigned doublings) { return 125ms * (1 << std::min(doublings, kMostDoublings)); }

}  // namespace

Decoy::Decoy(config::Bundle::Decoy listing, crypto::Random random, bool likely,
             std::span<const Endpoint> withdrawn)
    : listing_(std::move(listing)),
      starter_(std::make_shared<const cover::Profile>(cover::Profile::parse(listing_.profile))),
      random_(std::move(random)),
      endpoints_(endpoints_of(listing_, withdrawn)),
      addresses_(endpoints_),
      likely_(likely) {
  set_profile(starter_);
}

void Decoy::set_profile(std::shared_ptr<const cover::Profile> profile) {
  profile_ = std::move(profile);
  deck_.emplace(profile_, path(), random_.fork());
}

Card Decoy::starter_card() {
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

void Decoy::raced(bool won, Instant started, Instant now) {
  if (started >= last_race_) {
    last_race_ = now;
    win_rate_ += kLatestRace * ((won ? 1.0F : 0.0F) - win_rate_);
  }
}

void Decoy::succeeded() {
  worked_ = true;
  forget_network();
}

void Decoy::failed(Instant started, Instant now) {
  if (started < last_failure_) {
    return;
  }
  last_failure_ = now;
  ++failures_;
  // One lost race says little about a decoy that has worked. One that never has is most likely on
  // an untapped route, and each try costs a whole visit.
  const unsigned doublings = worked_ ? failures_ : 3 + 2 * failures_;
  rests_until_ = doublings == 1 ? now : now + rest(doublings);
}

void Decoy::broke_down(Instant started, Instant now) {
  if (started >= last_breakdown_) {
    last_breakdown_ = now;
    ++breakdowns_;
    down_until_ = now + rest(worked_ ? breakdowns_ : 3 + 2 * breakdowns_);
  }
}

void Decoy::pardon() {
  failures_ = 0;
  rests_until_ = Instant::min();
}

void Decoy::wake(Instant now) {
  pardon();
  breakdowns_ = std::min(breakdowns_, 1U);
  last_breakdown_ = now;
  down_until_ = Instant::min();
}

void Decoy::forget_network() {
  pardon();
  breakdowns_ = 0;
  down_until_ = Instant::min();
}

}  // namespace refract::client
