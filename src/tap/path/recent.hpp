#pragma once

#include <array>

#include "wire/raw.hpp"
#include "wire/time.hpp"

namespace refract::tap {

// A set of hashes, each kept until its time is up or another takes its place.
template <size_t Size>
class Recent {
 public:
  void keep(uint64_t hash, Instant until) { place_of(hash) = {hash, until}; }

  void forget(uint64_t hash) {
    if (place_of(hash).hash == hash) {
      place_of(hash).until = Instant{};
    }
  }

  [[nodiscard]] bool has(uint64_t hash, Instant now) {
    return place_of(hash).hash == hash && now < place_of(hash).until;
  }

 private:
  struct Place {
    uint64_t hash = 0;
    Instant until;
  };

  Place& place_of(uint64_t hash) { return places_[raw::opaque(hash >> 32) % Size]; }

  std::array<Place, Size> places_{};
};

}  // namespace refract::tap
