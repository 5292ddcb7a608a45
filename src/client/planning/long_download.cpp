#include "client/planning/long_download.hpp"

namespace refract::client {
namespace {

// A mean visit brings this much, and is no stream or poll that trickles on for minutes.
constexpr float kLongestLife = 30;
constexpr float kLargeVisit = 1e6;
// Those under way at the end are wasted, so the download must have had room for so many.
constexpr float kLeastVisits = 4;
// With less in sight its source is slow, or its end is near.
constexpr float kLeastBacklog = 1e6;
constexpr Duration kSpan = 2120ms;

}  // namespace

std::optional<Need> need_of_long_download(const goal::Carry& carry, Decoys decoys) {
  const Demand& demand = carry.demand;
  std::erase_if(decoys, [&](const auto& each) {
    const Deck& deck = each->deck();
    return each->only_failed() || kLeastVisits * deck.mean_wire_bytes() > demand.downloaded ||
           deck.mean([](const Card& card) {
             return card.timeline.wire_bytes() < kLargeVisit ? 1.0F : 0.0F;
           }) > 0.5F ||
           deck.mean_life() > kLongestLife;
  });
  if (decoys.empty() || demand.down < kLeastBacklog) {
    return std::nullopt;
  }
  const float lack = 0.7F * demand.link_down * ratio(kSpan, 1s) - total(carry.supply.down, kSpan);
  return Need{goal::Room{.down = lack > 0 ? demand.downloaded : 0, .within = Duration::max()},
              std::move(decoys)};
}

}  // namespace refract::client
