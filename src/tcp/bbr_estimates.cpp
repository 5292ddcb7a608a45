#include "tcp/bbr_estimates.hpp"

#include <cstdlib>

namespace refract::tcp {

void BestRate::add(int64_t round, Bandwidth rate) {
  constexpr int kRounds = 10;
  const auto replace_from = [&](size_t place) {
    std::fill(kept_.begin() + place, kept_.end(), Candidate{round, rate});
  };
  const auto is_stale = [&](const Candidate& old) { return round - old.round > kRounds; };
  replace_from(is_stale(kept_[2]) ? 0 : std::ranges::count_if(kept_, [&](const Candidate& old) {
    return old.rate > rate;
  }));
  const int64_t age = round - kept_[0].round;
  if (age > kRounds) {
    while (is_stale(kept_[0])) {
      kept_ = {kept_[1], kept_[2], {round, rate}};
    }
  } else if (kept_[1].round == kept_[0].round && age > kRounds / 4) {
    replace_from(1);
  } else if (kept_[2].round == kept_[1].round && age > kRounds / 2) {
    replace_from(2);
  }
}

void AckSurplus::restart(Micros now) {
  since_ = now;
  delivered_ = 0;
}

void AckSurplus::next_round() {
  constexpr int kRounds = 5;
  if (++rounds_ == kRounds) {
    rounds_ = 0;
    earlier_ = std::exchange(recent_, 0);
  }
}

void AckSurplus::add(int delivered, Micros now, Bandwidth rate, int window) {
  int64_t expected = rate * std::max<Micros>(now - since_, 0) >> kBandwidthShift;
  if (delivered_ <= expected) {
    restart(now);
    expected = 0;
  }
  delivered_ += delivered;
  recent_ = std::max(recent_, static_cast<int>(std::min<int64_t>(delivered_ - expected, window)));
}

void PolicerWatch::observe(const Tally& tally, bool new_round, bool new_loss, bool starved) {
  constexpr int kShortestSpell = 4, kLongestSpell = 16;
  constexpr int64_t kLossesIn256 = 50;
  if (found_ || (!spell_began_ && !new_loss)) {
    return;
  }
  const Tally began = spell_began_.emplace(spell_began_.value_or(tally));
  rounds_ += new_round;
  if (starved || rounds_ > kLongestSpell) {
    *this = {};
    return;
  }
  const int64_t delivered = tally.delivered - began.delivered;
  const Micros span = (tally.at / 1000 - began.at / 1000) * 1000;
  // A spell ends with a loss, when the policer's bucket is as empty as it was at the start.
  if (rounds_ < kShortestSpell || !new_loss || delivered == 0 || span <= 0 ||
      256 * (tally.lost - began.lost) < kLossesIn256 * delivered) {
    return;
  }
  const Bandwidth rate = (delivered << kBandwidthShift) / span;
  found_ = rate_ != 0 && 8 * std::abs(rate - rate_) <= rate_;
  rate_ = found_ ? (rate + rate_) / 2 : rate;
  spell_began_ = tally;
  rounds_ = 0;
}

bool PolicerWatch::count_round() {
  constexpr int kRounds = 48;
  return ++rounds_ >= kRounds;
}

}  // namespace refract::tcp
