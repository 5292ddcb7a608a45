#pragma once

#include <deque>
#include <memory>

#include "cover/draw.hpp"
#include "cover/share.hpp"

namespace refract::cover {

// The shares that a client holds of one site. It plays each unplayed recording once and whole, and
// when it has none it remixes its newest share.
class Hand {
 public:
  // All that names a visit.
  struct Pick {
    std::shared_ptr<const Profile> profile;
    Seed seed;

    [[nodiscard]] bool is_dealt() const { return dealt_by(*profile, seed) != nullptr; }
  };

  explicit Hand(std::shared_ptr<const Profile> lasting);

  void take(std::shared_ptr<const Profile> share, ShareKind kind, Instant now);

  Pick next(crypto::Random& random);
  // This uses no recording up.
  [[nodiscard]] Pick remix(crypto::Random& random) const;

  void count_visit() { visits_left_ -= visits_left_ > 0 ? 1 : 0; }
  // What a new deck draws wears the share too, but is no reason to ask for another at once.
  void count_deck(size_t drawn);
  // Whether to ask for another share. If none comes, it holds again a share's worth of visits on.
  bool poll_worn();

  [[nodiscard]] const Profile& lasting() const { return *lasting_; }
  [[nodiscard]] bool plays_lasting() const { return newest_ == lasting_; }
  // Of that, and of the batches' shares that this or any Pick still holds.
  [[nodiscard]] std::vector<uint32_t> ids() const;

  // Drops the shares whose time is over. Returns whether any Pick may be of one.
  bool expire(Instant now);

 private:
  // The next share is asked for so many visits before it is needed.
  static constexpr size_t kAhead = 8;

  struct Loan {
    std::weak_ptr<const Profile> share;
    Instant ends;
  };
  struct Unplayed {
    std::shared_ptr<const Profile> share;
    size_t recording = 0;
  };

  std::shared_ptr<const Profile> lasting_;
  std::shared_ptr<const Profile> newest_;
  // Oldest first.
  std::deque<Loan> loans_;
  std::deque<Unplayed> unplayed_;
  size_t visits_left_ = kAhead;
};

}  // namespace refract::cover
