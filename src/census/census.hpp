#pragma once

// What one tap has seen of the HTTPS servers beyond it. docs/reference/formats.md describes the
// file.

#include <map>

#include "census/usage.hpp"
#include "wire/address.hpp"
#include "wire/time.hpp"

namespace refract::census {

// A few of a server's connections: those with the lowest marks. A mark is a hash of numbers that
// both directions bear, so taps choose the same connections without a word between them.
class Sample {
 public:
  static constexpr size_t kSize = 32;
  // Times are kept within this cycle: enough to subtract two, and too little to tell when.
  static constexpr std::chrono::microseconds kCycle = 4s;

  struct Sighting {
    uint32_t mark = 0;
    uint32_t microseconds = 0;

    bool operator==(const Sighting&) const = default;
  };

  // A packet that is sent again keeps its first time.
  void add(Sighting sighting);

  // In the order of their marks.
  [[nodiscard]] std::span<const Sighting> sightings() const { return sightings_; }
  // It holds every connection that the tap saw with a mark up to this.
  [[nodiscard]] uint32_t complete_to() const {
    return sightings_.size() < kSize ? UINT32_MAX : sightings_.back().mark;
  }

  bool operator==(const Sample&) const = default;

 private:
  std::vector<Sighting> sightings_;
};

struct Server {
  uint64_t client_hellos = 0;
  uint64_t server_hellos = 0;
  // Of the server's hellos.
  uint64_t tls13 = 0;
  // Those that clients ask for, each with its connections.
  std::map<std::string, uint64_t> names;
  Sample syns;
  Sample syn_acks;
  // Of the connections that were followed.
  Kinds kinds;

  bool operator==(const Server&) const = default;
};

struct Census {
  WallTime from;
  WallTime to;
  std::map<IpAddress, Server> servers;

  [[nodiscard]] std::string to_text() const;
  // Throws Error.
  static Census parse(std::string_view text);

  bool operator==(const Census&) const = default;
};

}  // namespace refract::census
