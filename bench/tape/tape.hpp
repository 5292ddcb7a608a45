#pragma once

#include "sim/world/station.hpp"

namespace refract::tape {

// A tape is a run of turns. A turn is this head, and then its inputs.
struct Turn {
  Instant time;
  uint64_t size = 0;
};

struct Input {
  enum class Kind : uint32_t { kDatagram, kResolved, kConnected, kArrived, kEnded };

  Kind kind{};
  // Lookups and sockets are numbered together, in the order in which the shard asks for them.
  uint32_t number = 0;
  // Of the datagram that follows, or of what has arrived from a destination.
  uint32_t size = 0;
};

// What a shard has done. A replay that does the same has met the inputs that it should have.
struct Totals {
  uint64_t handoffs = 0;
  uint64_t cover_bytes = 0;
  uint64_t useful_bytes = 0;
};

// A tape's file begins with this.
struct Label {
  Totals totals;
  // The turns before this time only fill the shard.
  Instant timed_from;
};

struct Recipe {
  uint64_t seed = 1;
  unsigned taps = 2;
  double pages_per_second = 240;
  double filling_seconds = 4;
  double timed_seconds = 1.5;
  std::vector<std::string> profiles;
};

// Adds a decoy for each of these files.
void list_decoys(sim::Station& station, const std::vector<std::string>& profiles);

// The simulator's station with one relay, and the lab's decoys in place of its own.
sim::Station make_station(const Recipe& recipe);

// Runs users, taps, decoys and a shard in virtual time, and returns the file's content.
Bytes record(const Recipe& recipe, const sim::Station& station);

}  // namespace refract::tape
