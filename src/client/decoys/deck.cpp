#include "client/decoys/deck.hpp"

namespace refract::client {
namespace {

// Draws for each stratum that find the cuts, and as many again that fill it.
constexpr size_t kSamples = 4;
// The debts may come to one visit in this many that have been played, and never to more than so
// many.
constexpr size_t kPlayedPerDebt = 24;
constexpr size_t kMostDebts = 24;
// Strata are cut on one path, whatever the real one turns out to be.
constexpr Duration kUsualRoundTrip = 80ms;
constexpr Duration kEarly = 1s;

}  // namespace

Card::Card(std::shared_ptr<const cover::Profile> from, cover::Seed drawn, Path path)
    : profile(std::move(from)),
      seed(drawn),
      timeline(draw(*profile, seed.with_round_trip(path.round_trip)), path.round_trip,
               path.horizon) {
  timeline.project({}, 0ms, forecast);
  forecast.slow_to(path.rate);
}

Deck::Deck(cover::Hand hand, Card::Path path, crypto::Random random)
    : hand_(std::move(hand)), path_(path), random_(std::move(random)) {
  std::array<Draw, kSizes * kPaces * kSamples> samples;
  std::ranges::generate(samples, [this] { return measure(hand_.remix(random_)); });
  std::ranges::sort(samples, {}, &Draw::bytes);
  for (size_t size = 0; size < kSizes; ++size) {
    const auto row = std::span(samples).subspan(size * kPaces * kSamples, kPaces * kSamples);
    if (size > 0) {
      sizes_[size - 1] = row.front().bytes;
    }
    std::ranges::sort(row, {}, &Draw::pace);
    for (size_t pace = 1; pace < kPaces; ++pace) {
      paces_[size][pace - 1] = row[pace * kSamples].pace;
    }
  }
  for (size_t count = 0; count < samples.size(); ++count) {
    add(draw());
  }
  ++add(draw()).owed;
  hand_.count_deck(samples.size());
}

void Deck::replan(Card::Path path) {
  path_ = path;
  for (Stratum& stratum : strata_) {
    show(stratum);
  }
}

// The blind draw that stands for the coming play has been made already, so playing a stratum that
// is owed adds no debt.
bool Deck::may_play(const Stratum& stratum) const {
  size_t overplayed = 0;
  for (const Stratum& each : strata_) {
    overplayed += std::max(-each.owed, 0);
  }
  return !stratum.seeds.empty() &&
         (stratum.owed > 0 || overplayed < std::min(played_ / kPlayedPerDebt, kMostDebts));
}

size_t Deck::most_owed() const {
  return std::ranges::max_element(strata_, {}, &Stratum::owed) - strata_.begin();
}

float Deck::mean_of(const PerStratum& figures) const {
  float sum = 0;
  float count = 0;
  for (size_t index = 0; index < figures.size(); ++index) {
    if (!strata_[index].seeds.empty()) {
      sum += figures[index];
      ++count;
    }
  }
  return sum / count;
}

Card Deck::play(size_t stratum) {
  Stratum& played = strata_.at(stratum);
  Card card = std::move(played.card);
  played.seeds.pop_front();
  --played.owed;
  ++played_;
  hand_.count_visit();
  show(played);
  ++add(draw()).owed;
  return card;
}

Deck::Draw Deck::measure(cover::Hand::Pick pick) {
  const Card card(pick.profile, pick.seed, {kUsualRoundTrip});
  const float bytes = card.timeline.wire_bytes();
  mean_wire_bytes_ += (bytes - mean_wire_bytes_) / static_cast<float>(++drawn_);
  mean_life_ += (ratio(card.timeline.end(), 1s) - mean_life_) / static_cast<float>(drawn_);
  return {std::move(pick), bytes,
          (total(card.forecast.up, kEarly) - card.timeline.cookie_room() +
           total(card.forecast.down, kEarly)) /
              bytes};
}

Deck::Stratum& Deck::add(const Draw& drawn) {
  const size_t size = std::ranges::upper_bound(sizes_, drawn.bytes) - sizes_.begin();
  const size_t pace = std::ranges::upper_bound(paces_[size], drawn.pace) - paces_[size].begin();
  Stratum& stratum = strata_[size * kPaces + pace];
  // An unplayed recording passes the remixes that wait. It never displaces the card, or one that
  // nobody wants to play would be buried.
  auto place = stratum.seeds.end();
  if (drawn.pick.is_dealt() && !stratum.seeds.empty()) {
    place =
        std::ranges::find_if_not(stratum.seeds.begin() + 1, place, &cover::Hand::Pick::is_dealt);
  }
  stratum.seeds.insert(place, drawn.pick);
  if (stratum.seeds.size() == 1) {
    show(stratum);
  }
  return stratum;
}

void Deck::show(Stratum& stratum) const {
  stratum.card = stratum.seeds.empty()
                     ? Card()
                     : Card(stratum.seeds.front().profile, stratum.seeds.front().seed, path_);
}

}  // namespace refract::client
