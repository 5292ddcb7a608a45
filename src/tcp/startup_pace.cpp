#include "tcp/startup_pace.hpp"

#include <cmath>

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

}  // namespace refract::tcp
