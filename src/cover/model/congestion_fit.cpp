#include "cover/model/congestion_fit.hpp"

#include <cmath>

namespace refract::cover {

CongestionFit::CongestionFit(uint32_t frame) : frame_(frame) {
  for (uint32_t room = 20'000; room < 1'200'000; room += std::max(room / 24, 6000U)) {
    for (const uint32_t refill : {20'000, 36'000, 60'000, 90'000, 140'000, 250'000}) {
      for (const uint32_t refills : {0, 1, 3, 12}) {
        grid_.push_back({room, refill, refills});
      }
    }
  }
  grid_.emplace_back();
}

bool CongestionFit::add(std::span<const Answer> answers, std::span<const uint16_t> records,
                        size_t age) {
  if (!depends_on_chance(answers)) {
    return std::ranges::equal(write_answers(answers, frame_, {}), records);
  }
  std::vector<uint16_t>& suspects = suspects_[age].emplace_back();
  size_t most = 0;
  for (size_t i = 0; i < grid_.size(); ++i) {
    const std::vector<uint16_t> written = write_answers(answers, frame_, grid_[i]);
    const size_t right = std::ranges::mismatch(records, written).in1 - records.begin();
    if (right > most) {
      most = right;
      suspects.clear();
    }
    if (right == most) {
      suspects.push_back(i);
    }
  }
  return most == records.size();
}

// Expectation maximisation. It stops early, which keeps the odds smooth.
void CongestionFit::teach(SiteModel& model) const {
  constexpr int kRounds = 12;
  constexpr double kPrecision = 1 << 20;
  model.congestions = grid_;
  for (size_t age = 0; age < SiteModel::kAges; ++age) {
    std::vector<double> odds(grid_.size(), 1);
    for (int round = 0; round < kRounds && !suspects_[age].empty(); ++round) {
      std::vector<double> blame(grid_.size());
      for (const std::vector<uint16_t>& suspects : suspects_[age]) {
        double sum = 0;
        for (const uint16_t each : suspects) {
          sum += odds[each];
        }
        for (const uint16_t each : suspects) {
          blame[each] += odds[each] / sum;
        }
      }
      odds = std::move(blame);
    }
    for (size_t i = 0; i < grid_.size(); ++i) {
      model.congestion_odds[age].add(i, std::llround(odds[i] * kPrecision));
    }
  }
}

}  // namespace refract::cover
