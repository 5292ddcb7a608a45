#include "tcp/mtu_search.hpp"

#include <bit>

#include "tcp/legacy.hpp"

namespace refract::tcp {

int32_t MtuSearch::fall_back() {
  constexpr int32_t kFloor = 48;
  least_ = least_ == 0 ? kFirstGuess : std::clamp(least_ / 2, kFloor, kFirstGuess);
  return std::min(least_, most_);
}

int32_t MtuSearch::succeed() {
  least_ = static_cast<int32_t>(std::exchange(trial, std::nullopt)->size());
  return std::min(least_, most_);
}

void MtuSearch::fail() {
  limit(static_cast<int32_t>(std::exchange(trial, std::nullopt)->size()) - 1);
}

std::optional<int32_t> MtuSearch::next_size() const {
  constexpr int32_t kNearEnough = 8;
  return least_ == 0 || trial || most_ - least_ < kNearEnough ? std::nullopt
                                                              : std::optional((least_ + most_) / 2);
}

// An ICMP error or a shrinking window also makes the decoy cut a segment anew, but to any size.
std::optional<uint16_t> fallback_mss(const Trace& trace) {
  constexpr unsigned kLeastSize = 64;
  const auto had_room_for = [&](const Sighting& old) {
    const uint8_t scale = Terms::offered(trace).client_scale;
    return std::ranges::all_of(trace.from_client, [&](const Sighting& client) {
      return uint32_t{client.header.window} << scale >= old.length;
    });
  };
  std::optional<uint16_t> mss;
  for (const Sighting& seen : trace.from_decoy) {
    const uint16_t filled = mss_filled_by(seen.header, seen.length);
    const unsigned size = filled - (seen.header.timestamps ? 12 : 0);
    const auto was_longer = [&](const Sighting& old) {
      return old.header.seq == seen.header.seq && old.length > seen.length &&
             seen.at - old.at >= MtuSearch::kPatience && had_room_for(old);
    };
    if (std::has_single_bit(size) && size >= kLeastSize && size <= MtuSearch::kFirstGuess &&
        filled < trace.most_mss && std::ranges::any_of(trace.from_decoy, was_longer)) {
      mss = std::min(mss.value_or(filled), filled);
    }
  }
  return mss;
}

}  // namespace refract::tcp
