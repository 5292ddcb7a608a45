#pragma once

// Joins the censuses of a group's taps, and says which sites are worth a survey.

#include "census/census.hpp"

namespace refract::census {

struct Candidate {
  std::string name;
  std::vector<IpAddress> addresses;
  // Those that named it, at least.
  uint64_t connections = 0;
  // Of its connections that crossed any tap, the share that did so in both directions.
  double both_ways = 0;
  // From the taps to its nearest address and back. Nothing if no connection crossed both ways.
  std::optional<Duration> round_trip;
  // No tap saw both directions there, so the round trip is off by as much as two taps' clocks are.
  bool by_two_clocks = false;
  // Why a survey would be in vain. Empty if nothing speaks against it.
  std::string obstacle;
  // Of its addresses' connections, which other sites may share.
  Kinds kinds;
};

// Those with no obstacle come first, and among them those with the most connections that cross both
// ways. A decoy's round trip must be `least_round_trip` or longer.
std::vector<Candidate> find_candidates(std::span<const Census> censuses, Duration least_round_trip);

// The share of the whole time in which all were counting. In the rest, a connection whose
// directions cross different taps may have been seen only one way.
double overlap_of(std::span<const Census> censuses);

}  // namespace refract::census
