#include "relay/stats.hpp"

#include <algorithm>
#include <functional>

namespace refract::relay {
namespace {

template <size_t N>
void add_each(std::array<uint64_t, N>& sums, const std::array<uint64_t, N>& more) {
  std::ranges::transform(sums, more, sums.begin(), std::plus());
}

}  // namespace

void Histogram::add(Duration sample) {
  const double seconds = sample / 1.0s;
  ++counts[std::ranges::lower_bound(kBounds, seconds) - kBounds.begin()];
  sum += seconds;
}

Histogram& Histogram::operator+=(const Histogram& other) {
  add_each(counts, other.counts);
  sum += other.sum;
  return *this;
}

// A stream may always hold 32 KB each way. The other sizes are measured, and rounded up.
size_t Stats::reserved() const {
  constexpr size_t kPerTunnel = 8 << 10;
  constexpr size_t kPerDesertedStream = 2 << 10;
  return reserved_by_flows() + tunnels * kPerTunnel +
         reserved_by_streams(streams - deserted_streams, buffered) + deserted_bytes +
         deserted_streams * kPerDesertedStream;
}

size_t Stats::reserved_by_streams(size_t count, size_t bytes) {
  constexpr size_t kPerStream = 34 << 10;
  constexpr size_t kSendBuffer = 32 << 10;
  return count * kPerStream + std::max(count * kSendBuffer, bytes);
}

size_t Stats::reserved_by_flows() const {
  constexpr size_t kPerFlow = 14 << 10;
  constexpr size_t kPerEntry = 2 << 10;
  return flows * kPerFlow + entries * kPerEntry + in_flight;
}

Stats& Stats::operator+=(const Stats& other) {
  add_each(outcomes, other.outcomes);
  add_each(endings, other.endings);
  claim_time += other.claim_time;
  lateness += other.lateness;
  cover_bytes += other.cover_bytes;
  sent_away += other.sent_away;
  decoy_reactions += other.decoy_reactions;
  queue_readings += other.queue_readings;
  useful_bytes += other.useful_bytes;
  bad_datagrams += other.bad_datagrams;
  own_failures += other.own_failures;
  flows += other.flows;
  entries += other.entries;
  tunnels += other.tunnels;
  users += other.users;
  streams += other.streams;
  rationing += other.rationing;
  large_seats += other.large_seats;
  in_line += other.in_line;
  buffered += other.buffered;
  deserted_streams += other.deserted_streams;
  deserted_bytes += other.deserted_bytes;
  in_flight += other.in_flight;
  taps_up = std::min(taps_up, other.taps_up);
  load = std::max(load, other.load);
  pressure = std::max(pressure, other.pressure);
  silent_taps.insert(other.silent_taps.begin(), other.silent_taps.end());
  narrow_taps.insert(other.narrow_taps.begin(), other.narrow_taps.end());
  is_cut_off |= other.is_cut_off;
  outage = std::max(outage, other.outage);
  return *this;
}

}  // namespace refract::relay
