#pragma once

#include "client/decoys/deck.hpp"
#include "client/planning/demand.hpp"

namespace refract::client {

// The seconds that a demand is expected to cost its user, if so much room comes. Bytes left at the
// end cost `later` each, since a visit that takes them now spares one then.
//
// Each bin depends on the one before, so a deck's cards are weighed side by side, in vectors.
class ExpectedWait {
 public:
  // A queue that stands later than this costs nothing.
  static constexpr Duration kSpan = 3200ms;

  ExpectedWait(const Demand& demand, const Forecast& supply, float later);

  [[nodiscard]] float with_no_visit() const;
  [[nodiscard]] Deck::PerStratum with_each_card(const Deck& deck) const;

 private:
  // The room in each bin, for each card.
  using Rooms = std::array<Deck::PerStratum, kBins>;

  struct Queue {
    float known;
    const Series& expected;
    float link;
    const Worth::Queueing& worth;
  };

  [[nodiscard]] Deck::PerStratum with(std::span<const Deck::Stratum> strata) const;
  [[nodiscard]] Deck::PerStratum queueing(const Queue& queue, const Rooms& rooms) const;
  [[nodiscard]] Deck::PerStratum slot_wait(const Worth::Message& worth, const Rooms& rooms) const;

  const Demand& demand_;
  const Forecast& supply_;
  float later_;
  // How much of each bin counts toward a queue's cost.
  Series counted_;
};

}  // namespace refract::client
