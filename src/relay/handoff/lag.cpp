#include "relay/handoff/lag.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace refract::relay {
namespace {

constexpr Duration kMemory = 500ms;
constexpr Duration kLongMemory = 3s;
// A shard that is so late loses every race, so more counts for no more.
constexpr Duration kMostLag = 10ms;
// One long stall says little about the next second, so it counts as no longer than this.
constexpr Duration kLongestStall = 250ms;
// No piece of a shard's own work takes so long.
constexpr Duration kLongestWork = 50ms;

void add_to_mean(Duration& mean, Duration lag, Duration lasting, Duration memory) {
  const double weight = 1 - std::exp(-lasting / (1.0 * memory));
  mean += std::chrono::duration_cast<Duration>(weight * (lag - mean));
}

// The part of `span` in which stalls that add so much lag let the shard run.
Duration running_part(Duration span, Duration stalls) {
  return std::chrono::duration_cast<Duration>(span * (1 - stalls / (1.0 * kMostLag)));
}

}  // namespace

void Lag::Sum::add(Duration lag, Duration lasting) {
  weighted += static_cast<double>(lag.count()) * static_cast<double>(lasting.count());
  span += lasting;
}

Duration Lag::Sum::mean() const {
  return Duration(span > 0s ? std::llround(weighted / static_cast<double>(span.count())) : 0);
}

void Lag::look(Duration late, Instant now) {
  const Instant before = std::exchange(looked_at_, now);
  if (before >= now) {
    return;
  }
  const Duration gap = now - before;
  const Duration lag = std::min(late, kMostLag);
  const Duration own = std::min(lag, std::exchange(late_, late));
  // Until its timer fell due, the shard may have slept by choice.
  const Duration wait = std::min(late, gap);
  new_stalls_.add(lag - own, std::min(wait, kLongestStall));
  new_stalls_.add(0s, gap - wait);
  new_own_.add(own, std::min(running_part(wait, lag - own) + gap - wait, kLongestWork));
}

Duration Lag::with_stalls() const { return stalls_ + running_part(own_, stalls_); }

void Lag::review(Duration backlog) {
  const Duration standing = std::min({backlog, std::exchange(backlog_, backlog), kMostLag});
  const Sum own = std::exchange(new_own_, {});
  add_to_mean(own_, std::max(own.mean(), standing), own.span, kMemory);
  const Sum stalls = std::exchange(new_stalls_, {});
  add_to_mean(stalls_, stalls.mean(), stalls.span, kMemory);
  add_to_mean(lasting_stalls_, stalls.mean(), stalls.span, kLongMemory);
}

}  // namespace refract::relay
