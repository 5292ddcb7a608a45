#include "relay/timing/shortest_trip.hpp"

namespace refract::relay {

ShortestTrip::ShortestTrip(const tcp::Trace& trace) {
  // A cookie keeps the client's window scale in these bits, or all ones if it has none.
  constexpr uint32_t kScaleBits = 0xf;
  for (const tcp::Sighting& seen : trace.from_client) {
    if (seen.end() != seen.header.seq && seen.header.timestamps) {
      passages_.push_back({seen.end(), seen.header.timestamps->value, seen.at});
    }
  }
  first_stamp_ = trace.from_decoy.front().header.timestamps.value_or(tcp::Timestamps{}).value;
  may_be_cookie_ =
      (first_stamp_ & kScaleBits) ==
      std::min<uint32_t>(trace.from_client.front().header.window_scale.value_or(kScaleBits),
                         kScaleBits);
  for (const tcp::Sighting& seen : trace.from_decoy) {
    add(seen.header, seen.at);
  }
}

void ShortestTrip::add(const tcp::Header& answer, Instant at) {
  // An answer echoes the first of the segments that it acknowledges. No repeat follows so soon.
  constexpr uint32_t kStampsOfOneFlight = 4;
  if (!answer.timestamps) {
    return;
  }
  const Duration clock = 1ms * static_cast<int32_t>(answer.timestamps->value - first_stamp_);
  by_gate_ = std::min(by_gate_, at - clock);
  const auto cause = std::ranges::find(passages_, answer.ack, &Passage::end);
  // We may have missed its first copy, and then hold a repeat that the decoy had not yet seen.
  if (cause == passages_.end() || cause->stamp - answer.timestamps->echo > kStampsOfOneFlight ||
      at <= cause->at) {
    return;
  }
  whole_ = std::min(whole_, at - cause->at);
  if (!answer.has(tcp::kSyn) || !may_be_cookie_) {
    by_up_tap_ = std::max(by_up_tap_, cause->at - clock);
  }
}

Duration ShortestTrip::value() const {
  // Two timestamps may have been rounded by that much in opposite ways.
  constexpr Duration kTick = 1ms;
  return by_up_tap_ == Instant::min() ? whole_ : std::min(whole_, by_gate_ - by_up_tap_ + kTick);
}

}  // namespace refract::relay
