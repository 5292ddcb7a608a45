#include "client/decoy.hpp"

namespace refract::client {
namespace {

// A larger hand gives more choice, but the cards left in it are those least wanted, and are missing
// from what a censor has seen so far. So a hand is kept to a small share of the visits made.
constexpr size_t kLargestHand = 8;
constexpr size_t kPlayedPerCard = 12;
constexpr size_t kTypicalVisits = 8;
constexpr size_t kMostTickets = 4;
constexpr size_t kMeanMemory = 128;
constexpr unsigned kMostDoublings = 12;

Duration rest(unsigned doublings) { return 125ms * (1 << std::min(doublings, kMostDoublings)); }

}  // namespace

Decoy::Decoy(config::Bundle::Decoy listing, crypto::Random random)
    : listing_(std::move(listing)),
      starter_(std::make_shared<const cover::Profile>(cover::Profile::parse(listing_.profile))),
      random_(std::move(random)),
      addresses_(listing_.addresses) {
  set_profile(starter_);
}

void Decoy::set_profile(std::shared_ptr<const cover::Profile> profile) {
  profile_ = std::move(profile);
  sampled_ = 0;
  typical_.resize(kTypicalVisits);
  std::ranges::generate(typical_, [this] { return sample(); });
  hand_ = {deal(profile_)};
}

Card Decoy::deal(std::shared_ptr<const cover::Profile> profile) {
  const cover::Seed seed = cover::Seed::fresh(*profile, true, random_);
  Card card{std::move(profile), seed};
  plan(card);
  return card;
}

Card Decoy::sample() {
  Card card = deal(profile_);
  sampled_ = std::min(sampled_ + 1, kMeanMemory);
  mean_wire_bytes_ += (card.timeline.wire_bytes() - mean_wire_bytes_) / sampled_;
  return card;
}

void Decoy::plan(Card& card) const {
  card.timeline = Timeline(draw(*card.profile, card.seed.with_round_trip(round_trip())),
                           round_trip(), horizon());
  card.forecast = {};
  card.timeline.project({}, 0ms, card.forecast);
}

void Decoy::plan_all() {
  for (auto* cards : {&typical_, &hand_}) {
    std::ranges::for_each(*cards, [this](Card& card) { plan(card); });
  }
}

Card Decoy::play(size_t index) {
  Card card = std::move(hand_[index]);
  hand_.erase(hand_.begin() + static_cast<ptrdiff_t>(index));
  typical_[played_++ % kTypicalVisits] = sample();
  if (hand_.empty()) {
    hand_.resize(std::min(1 + played_ / kPlayedPerCard, kLargestHand));
    std::ranges::generate(hand_, [this] { return deal(profile_); });
  }
  return card;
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
    plan_all();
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
    plan_all();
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

// The first may have been a pause of the relay's.
void Decoy::raised_false_alarm(Instant now) {
  if (++false_alarms_ > 1) {
    shunned_until_ = now + rest(3 + 2 * false_alarms_);
  }
}

void Decoy::pardon() {
  failures_ = 0;
  rests_until_ = Instant::min();
}

void Decoy::forget_failures() {
  pardon();
  false_alarms_ = 0;
  shunned_until_ = Instant::min();
}

void Decoy::forget_network() {
  forget_failures();
  breakdowns_ = 0;
  down_until_ = Instant::min();
}

}  // namespace refract::client
