#pragma once

#include "cover/model/site_model.hpp"

namespace refract::cover {

// No capture shows when a server's socket was full. So this tries a grid of congestions on each
// recorded turn, and finds the odds among them that best explain the records that were seen.
class CongestionFit {
 public:
  explicit CongestionFit(uint32_t frame);

  // `age` is as in SiteModel. Returns whether any congestion gives exactly those records.
  bool add(std::span<const Answer> answers, std::span<const uint16_t> records, size_t age);
  void teach(SiteModel& model) const;

 private:
  uint32_t frame_;
  std::vector<Congestion> grid_;
  // By age and turn: the congestions that get most of its first records right.
  std::array<std::vector<std::vector<uint16_t>>, SiteModel::kAges> suspects_;
};

}  // namespace refract::cover
