#include "tcp/round_trip.hpp"

#include <cstdlib>

namespace refract::tcp {

void RoundTrip::sample(Micros oldest, Micros newest, int64_t acked, int64_t sent) {
  constexpr Micros kFloor = kMinTimeout / 1us;
  least_ = std::min(least_, std::max<Micros>(newest, 1));
  if (smoothed8_ == 0) {
    smoothed8_ = oldest << 3;
    deviation_ = 2 * oldest;
    flight_deviation_ = margin_ = std::max(deviation_, kFloor);
    flight_end_ = sent;
  } else {
    const Micros error = oldest - smoothed();
    smoothed8_ += error;
    const Micros surprise = std::abs(error) - (deviation_ >> 2);
    deviation_ += error < 0 && surprise > 0 ? surprise >> 3 : surprise;
    flight_deviation_ = std::max(flight_deviation_, deviation_);
    margin_ = std::max(margin_, flight_deviation_);
    if (acked > flight_end_) {
      margin_ -= (margin_ - flight_deviation_) >> 2;
      flight_end_ = sent;
      flight_deviation_ = kFloor;
    }
  }
  smoothed8_ = std::max<int64_t>(smoothed8_, 1);
  timeout_ = std::min(clock_.to_ticks(smoothed() + margin_), clock_.to_ticks(kMaxTimeout));
}

}  // namespace refract::tcp
