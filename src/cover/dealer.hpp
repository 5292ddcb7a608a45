#pragma once

#include <atomic>
#include <memory>

#include "cover/share.hpp"

namespace refract::cover {

// Chooses which share of a site a relay hands out next: each unplayed one once, newest first, and
// then all in turn. Once it is filled, any thread may deal.
class Dealer {
 public:
  // A relay's place among the fleet's. Each deals other shares as unplayed, so none asks another.
  struct Place {
    size_t index = 0;
    size_t count = 1;
  };

  // It outlasts a dealer, and with it the count of what has been dealt.
  class Batch {
   public:
    // With no place, all its shares count as played.
    Batch(const Profile& profile, std::optional<Place> place);

    [[nodiscard]] const std::vector<Share>& shares() const { return shares_; }
    // Null if this relay has no more.
    const Share* take_unplayed();

   private:
    std::vector<Share> shares_;
    size_t stride_;
    std::atomic<size_t> next_;
  };

  struct Deal {
    ShareKind kind = ShareKind::kLasting;
    std::shared_ptr<const Share> share;
  };

  // A tunnel earns unplayed shares by its flows, so that no client can take all by asking.
  struct Account {
    size_t flows = 0;
    size_t unplayed = 0;
  };

  // The turns go on from `turn`. Each relay begins them at another share.
  Dealer(Place place, size_t turn) : place_(place), turn_(turn) {}

  // Only the shares that are added are dealt.
  void add(Deal deal);
  // Newest first.
  void add_unplayed(std::shared_ptr<Batch> batch) { batches_.push_back(std::move(batch)); }

  // Nothing if there is no such share.
  std::optional<Deal> lasting();
  std::optional<Deal> next(Account& account);

  // The pool is the fresher, and so takes over from the listed profile once it is as large.
  [[nodiscard]] bool prefers_pool() const {
    return !pooled_.empty() && pooled_.size() >= lasting_.size();
  }
  [[nodiscard]] size_t turn() const { return turn_; }

 private:
  std::optional<Deal> in_turn(const std::vector<Deal>& deals);

  Place place_;
  std::vector<Deal> lasting_;
  std::vector<Deal> pooled_;
  std::vector<std::shared_ptr<Batch>> batches_;
  std::atomic<size_t> turn_;
};

}  // namespace refract::cover
