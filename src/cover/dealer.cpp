#include "cover/dealer.hpp"

namespace refract::cover {
namespace {

// A client asks before it has played its share through.
constexpr size_t kFlowsPerShare = kShareRecordings / 2;
// Of what nobody had taken when the next batch came, a tunnel may have so many unearned: about one
// for each decoy that a client uses.
constexpr size_t kAdvance = 8;

}  // namespace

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

std::optional<Dealer::Deal> Dealer::next(Account& account) {
  for (const auto& batch : batches_) {
    const size_t due = account.flows / kFlowsPerShare + (batch == batches_.front() ? 0 : kAdvance);
    if (const Share* unplayed = account.unplayed < due ? batch->take_unplayed() : nullptr) {
      const auto added =
          std::ranges::find(pooled_, unplayed, [](const Deal& deal) { return deal.share.get(); });
      if (added != pooled_.end()) {
        ++account.unplayed;
        return Deal{ShareKind::kUnplayed, added->share};
      }
    }
  }
  return in_turn(prefers_pool() ? pooled_ : lasting_);
}

std::optional<Dealer::Deal> Dealer::in_turn(const std::vector<Deal>& deals) {
  const size_t first = place_.index * deals.size() / place_.count;
  return deals.empty() ? std::nullopt : std::optional(deals[(first + turn_++) % deals.size()]);
}

}  // namespace refract::cover
