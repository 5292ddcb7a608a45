#pragma once

#include <cmath>
#include <deque>
#include <memory>

#include "client/planning/forecast.hpp"
#include "cover/hand.hpp"

namespace refract::client {

// A visit that has been drawn and not yet played.
struct Card {
  // What a flow is expected to meet on its way.
  struct Path {
    Duration round_trip{};
    uint64_t horizon = UINT64_MAX;
    // The most bytes a second that it can bring.
    float rate = INFINITY;
  };

  Card() = default;
  Card(std::shared_ptr<const cover::Profile> from, cover::Seed drawn, Path path);

  std::shared_ptr<const cover::Profile> profile;
  cover::Seed seed;
  Timeline timeline;
  // Of a flow that starts now.
  Forecast forecast;
};

// Offers a choice of visits to one decoy, and keeps those that are played to its distribution.
//
// Visits are cut into strata, and each stratum shows one. For every visit that is played, another
// is drawn blindly, and its stratum is owed one. Debts are bounded by a share of the visits played,
// so the strata's shares never differ by more than that from those of blind draws.
class Deck {
  static constexpr size_t kSizes = 4;
  static constexpr size_t kPaces = 3;

 public:
  using PerStratum = std::array<float, kSizes * kPaces>;

  struct Stratum {
    Card card;
    // Blind draws less plays.
    int owed = 0;
    // Of the card, and of those behind it.
    std::deque<cover::Hand::Pick> seeds;
  };

  Deck(cover::Hand hand, Card::Path path, crypto::Random random);

  // Where the visits that are yet to be drawn come from.
  cover::Hand& hand() { return hand_; }
  [[nodiscard]] const cover::Hand& hand() const { return hand_; }

  void replan(Card::Path path);

  [[nodiscard]] std::span<const Stratum> strata() const { return strata_; }
  // At least one stratum always may.
  [[nodiscard]] bool may_play(const Stratum& stratum) const;
  // The one that may be played when any will do.
  [[nodiscard]] size_t most_owed() const;
  Card play(size_t stratum);

  [[nodiscard]] float mean_wire_bytes() const { return mean_wire_bytes_; }
  // For how many seconds a connection stays open.
  [[nodiscard]] float mean_life() const { return mean_life_; }
  // Of what `measure` gives for each card that is shown.
  template <typename Measure>
  [[nodiscard]] float mean(Measure measure) const {
    PerStratum figures{};
    for (size_t index = 0; index < figures.size(); ++index) {
      figures[index] = strata_[index].seeds.empty() ? 0 : measure(strata_[index].card);
    }
    return mean_of(figures);
  }
  // Over the strata that show a card.
  [[nodiscard]] float mean_of(const PerStratum& figures) const;

 private:
  struct Draw {
    cover::Hand::Pick pick;
    float bytes = 0;
    // The share of them that comes early.
    float pace = 0;
  };

  Draw measure(cover::Hand::Pick pick);
  Draw draw() { return measure(hand_.next(random_)); }
  Stratum& add(const Draw& drawn);
  void show(Stratum& stratum) const;

  cover::Hand hand_;
  Card::Path path_;
  crypto::Random random_;
  // Where each size but the first begins, and each pace within it.
  std::array<float, kSizes - 1> sizes_{};
  std::array<std::array<float, kPaces - 1>, kSizes> paces_{};
  std::array<Stratum, kSizes * kPaces> strata_;
  size_t played_ = 0;
  size_t drawn_ = 0;
  float mean_wire_bytes_ = 0;
  float mean_life_ = 0;
};

}  // namespace refract::client
