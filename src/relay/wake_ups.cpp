#include "relay/wake_ups.hpp"

namespace refract::relay {
namespace {

constexpr size_t kFewestSamples = 16;
constexpr double kMemory = 256;
// A censor who floods the decoy slows its ordinary flows as well, but no stall is copied past this.
constexpr Duration kLongestStall = 8ms;

double share_of_slow_reads(const tcp::Habits& habits) {
  constexpr int kSteps = 200;
  int slow = 0;
  while (slow < kSteps && habits.read_delay(1 - (slow + 0.5) / kSteps) > tcp::Stalls::kShortest) {
    ++slow;
  }
  return static_cast<double>(slow) / kSteps;
}

}  // namespace

void WakeUps::add(const tcp::Trace& full_handshake) {
  const std::vector<tcp::Sighting>& seen = full_handshake.from_decoy;
  const auto answer = std::ranges::find_if(seen, &tcp::Sighting::length);
  if (answer == seen.end() || answer - seen.begin() < 2) {
    return;
  }
  const Duration took = answer->at - (answer - 1)->at;
  usual_.add(took);
  if (usual_.size() < kFewestSamples) {
    return;
  }
  // The work of a handshake varies too, by up to a quarter.
  const Duration excess = took - usual_.value() * 5 / 4 - tcp::Stalls::kShortest;
  samples_ = std::min(samples_ + 1, kMemory);
  share_ += ((excess > 0ns ? 1 : 0) - share_) / samples_;
  lost_ += (std::clamp(excess, 0ns, kLongestStall) - lost_) / samples_;
}

tcp::Stalls WakeUps::stalls(const tcp::Habits& recorded) const {
  const double share = share_ - share_of_slow_reads(recorded);
  return share > 0 ? tcp::Stalls{share, duration_cast<Duration>(lost_ / share_)} : tcp::Stalls{};
}

}  // namespace refract::relay
