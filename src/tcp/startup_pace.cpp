#include "tcp/startup_pace.hpp"

#include <cmath>
#include <utility>
#include <vector>

namespace refract::tcp {

int StartupPace::percent() const {
  constexpr double kWindowsInARoundTrip = 2.858;
  const double segments = round_trip / (1.0 * std::max<Duration>(gap, 1us));
  return static_cast<int>(std::lround(100 * segments / (kWindowsInARoundTrip * initial_window)));
}

std::optional<Control> StartupPace::control() const {
  if (std::abs(percent() - 100) > 1 || stale_segments < 1 || stale_segments > 3) {
    return std::nullopt;
  }
  return stale_segments == 1 ? Control::kBbr : Control::kBbrBehindFq;
}

// The first segment of a bunch is never early. So the sender's schedule is the line under all of
// those that lies nearest to them: the edge of their lower hull that spans their middle. If a stall
// has lasted past the middle, that edge begins at a late one, and hardly any others lie on it. The
// schedule is then a later edge.
std::optional<Duration> paced_gap(std::span<const Duration> arrivals) {
  constexpr Duration kBunched = 300us;
  constexpr size_t kLeastBunches = 4;
  std::vector<std::ptrdiff_t> firsts;
  // After a silence the first gap is shorter.
  for (std::ptrdiff_t place = 1; place < std::ssize(arrivals); ++place) {
    if (arrivals[place] - arrivals[place - 1] > kBunched) {
      firsts.push_back(place);
    }
  }
  if (firsts.size() < kLeastBunches) {
    return std::nullopt;
  }
  for (auto from = firsts.begin(); from + 1 != firsts.end();) {
    const auto gap_to = [&](std::ptrdiff_t place) {
      return (arrivals[place] - arrivals[*from]) / (place - *from);
    };
    const auto to = std::ranges::min_element(from + 1, firsts.end(), {}, gap_to);
    const Duration gap = gap_to(*to);
    const auto is_on_time = [&](std::ptrdiff_t place) {
      return arrivals[place] - arrivals[*from] - (place - *from) * gap < gap / 8;
    };
    if (2 * *to > firsts.front() + firsts.back() &&
        std::cmp_greater_equal(std::ranges::count_if(firsts, is_on_time), kLeastBunches)) {
      return gap;
    }
    from = to;
  }
  return std::nullopt;
}

}  // namespace refract::tcp
