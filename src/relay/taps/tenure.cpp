#include "relay/taps/tenure.hpp"

namespace refract::relay {

using backplane::Ping;

// Clients may have gone from any tap to any other.
void Tenure::set_taps(const std::map<uint16_t, Place>& places) {
  if (std::exchange(places_, places) == places) {
    return;
  }
  of_all_ = taps_.empty() ? of_all_ : taps_.begin()->second.start;
  for (const auto& [id, tap] : taps_) {
    of_all_ = tap.start == of_all_ ? of_all_ : Start::kMissed;
  }
  std::erase_if(taps_, [&](const auto& tap) { return !places.contains(tap.first); });
  for (const auto& [id, place] : places) {
    taps_[id].start = of_all_;
  }
}

// We saw the start if every tap of the region was new when we first heard it, and the first to be
// ready still knew of no earlier service.
void Tenure::note_pong(uint16_t id, const backplane::Pong& pong) {
  Tap& tap = taps_.at(id);
  const bool is_first = !std::exchange(tap.has_answered, true);
  if (tap.start != Start::kToCome || (pong.ready == 0 && !(is_first && pong.has_served != 0))) {
    return;
  }
  const auto is_near = [&](uint16_t other) {
    return places_.at(other).region == places_.at(id).region;
  };
  const bool saw_it =
      !is_first && pong.has_served == 0 && std::ranges::all_of(taps_, [&](const auto& other) {
        return other.second.has_answered || !is_near(other.first);
      });
  for (auto& [other, each] : taps_) {
    if (is_near(other)) {
      each.start = saw_it ? Start::kSeen : Start::kMissed;
    }
  }
}

void Tenure::note_unlisted_relay() {
  began_ = kNever;
  of_all_ = Start::kMissed;
  for (auto& [id, tap] : taps_) {
    tap.start = Start::kMissed;
  }
}

uint8_t Tenure::describe(uint16_t id, Instant now) {
  began_ = std::min(began_, now);
  const auto tap = taps_.find(id);
  const Start start = tap != taps_.end() ? tap->second.start : Start::kMissed;
  const bool is_whole = start == Start::kSeen || now - began_ >= backplane::kLongLinger;
  return (is_whole ? Ping::kWhole : 0) | (start != Start::kToCome ? Ping::kHasServed : 0);
}

}  // namespace refract::relay
