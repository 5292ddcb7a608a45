#include "cover/hand.hpp"

namespace refract::cover {

Hand::Hand(std::shared_ptr<const Profile> lasting)
    : lasting_(std::move(lasting)), newest_(lasting_) {}

void Hand::take(std::shared_ptr<const Profile> share, ShareKind kind, Instant now) {
  newest_ = std::move(share);
  visits_left_ = newest_->recordings.size();
  std::erase_if(loans_, [](const Loan& loan) { return loan.share.expired(); });
  if (kind == ShareKind::kLasting) {
    lasting_ = newest_;
    return;
  }
  loans_.push_back({newest_, now + kShareLife});
  if (kind == ShareKind::kUnplayed) {
    // More are left only if it was not asked for, and those must not pile up.
    unplayed_.resize(std::min(unplayed_.size(), kAhead));
    for (size_t i = 0; i < std::min(newest_->recordings.size(), Seed::kMostDealt); ++i) {
      unplayed_.push_back({newest_, i});
    }
    visits_left_ = std::max(unplayed_.size(), 2 * kAhead) - kAhead;
  }
}

Hand::Pick Hand::next(crypto::Random& random) {
  if (unplayed_.empty()) {
    return remix(random);
  }
  const Unplayed first = std::move(unplayed_.front());
  unplayed_.pop_front();
  return {first.share, Seed::dealing(*first.share, first.recording, random)};
}

Hand::Pick Hand::remix(crypto::Random& random) const {
  return {newest_, Seed::fresh(*newest_, true, random)};
}

void Hand::count_deck(size_t drawn) {
  visits_left_ -= std::min(drawn, visits_left_ - std::min(visits_left_, kAhead));
}

bool Hand::poll_worn() {
  if (visits_left_ > 0) {
    return false;
  }
  visits_left_ = kShareRecordings;
  return true;
}

std::vector<uint32_t> Hand::ids() const {
  std::vector<uint32_t> ids{lasting_->id};
  for (const Loan& loan : loans_) {
    if (const auto share = loan.share.lock()) {
      ids.push_back(share->id);
    }
  }
  return ids;
}

bool Hand::expire(Instant now) {
  bool was_held = false;
  for (; !loans_.empty() && loans_.front().ends <= now; loans_.pop_front()) {
    if (const auto share = loans_.front().share.lock()) {
      was_held = true;
      std::erase_if(unplayed_, [&](const Unplayed& each) { return each.share == share; });
      if (newest_ == share) {
        newest_ = lasting_;
        visits_left_ = 1;
      }
    }
  }
  return was_held;
}

}  // namespace refract::cover
