#include "cover/visit.hpp"

namespace refract::cover {

uint64_t Visit::offset(Side side, size_t count) const {
  uint64_t total = 0;
  for (const Step& step : std::span(steps[side]).first(std::min(count, steps[side].size()))) {
    total += step.size;
  }
  return total;
}

Duration Visit::duration() const {
  return std::max(steps.client.back().nominal, steps.server.back().nominal);
}

Duration Visit::longest_gap() const {
  return std::max(std::ranges::max(steps.client, {}, &Step::gap).gap,
                  std::ranges::max(steps.server, {}, &Step::gap).gap);
}

uint32_t Visit::first_request() const {
  const auto found = std::ranges::find(parts, Part::Kind::kHead, &Part::kind);
  return found == parts.end() ? 0 : found->step;
}

}  // namespace refract::cover
