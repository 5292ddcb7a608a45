#include "tap/wardship.hpp"

namespace refract::tap {

void obey_recall(const Tables& tables) {
  Shared& shared = *tables.shared;
  const uint64_t recall = raw::peek(shared.recall);
  if (recall == shared.recalled) {
    return;
  }
  // A connection that an earlier catching up noted may have been taken over since.
  for (Notes& line : tables.notes) {
    line.marks = {};
  }
  raw::poke(shared.ready, false);
  raw::fence();
  raw::fetch_add(shared.generation, 1);
  raw::poke(shared.recalled, recall);
}

bool is_vouched_for(Shared& shared, Instant when) {
  const uint16_t warden = raw::peek(shared.warden);
  if (warden == 0) {
    return true;
  }
  const auto vouches = [&](uint32_t place) {
    return place != Shared::kNoPeer && shared.peer(place).vouched_through >= when;
  };
  if (vouches(shared.find_peer({warden}))) {
    return true;
  }
  size_t relays = 0;
  size_t vouching = 0;
  for (const uint16_t place : shared.relays.view()) {
    if (shared.peer(place).id.shard == 0) {
      ++relays;
      vouching += vouches(place) ? 1 : 0;
    }
  }
  return vouching > 0 && 2 * vouching >= relays;
}

}  // namespace refract::tap
