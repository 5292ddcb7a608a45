#include "cover/dealer.hpp"

namespace refract::cover {

// By the id, so that with more relays than shares each has some now and then.
Dealer::Batch::Batch(const Profile& profile, std::optional<Place> place)
    : shares_(shares_of_batch(profile)),
      stride_(place.value_or(Place()).count),
      next_(place ? (place->index + profile.id) % stride_ : shares_.size()) {}

const Share* Dealer::Batch::take_unplayed() {
  const size_t index = next_.fetch_add(stride_);
  return index < shares_.size() ? &shares_[index] : nullptr;
}

void Dealer::add(Deal deal) {
  std::vector<Deal>& deals = deal.kind == ShareKind::kLasting ? lasting_ : pooled_;
  deals.push_back(std::move(deal));
}

std::optional<Dealer::Deal> Dealer::lasting() { return in_turn(lasting_); }

std::optional<Dealer::Deal> Dealer::next() {
  for (const auto& batch : batches_) {
    if (const Share* unplayed = batch->take_unplayed()) {
      const auto added =
          std::ranges::find(pooled_, unplayed, [](const Deal& deal) { return deal.share.get(); });
      if (added != pooled_.end()) {
        return Deal{ShareKind::kUnplayed, added->share};
      }
    }
  }
  // The pool is the fresher, and so takes over once it is as large.
  return in_turn(pooled_.size() >= lasting_.size() ? pooled_ : lasting_);
}

std::optional<Dealer::Deal> Dealer::in_turn(const std::vector<Deal>& deals) {
  return deals.empty() ? std::nullopt : std::optional(deals[turn_++ % deals.size()]);
}

}  // namespace refract::cover
