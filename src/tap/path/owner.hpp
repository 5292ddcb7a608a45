#pragma once

// Whether an entry's relay is still there, and since when it has not been.

#include "tap/path/shared.hpp"

namespace refract::tap {

inline bool has_restarted_relay(Shared& shared, const Entry& entry) {
  // A tap that has started empty may never have heard it, or not yet when it made the entry.
  const uint64_t boot = shared.peer(entry.state().owner).channel.boot;
  return boot != 0 && entry.owner_boot != 0 && static_cast<uint32_t>(boot) != entry.owner_boot;
}

// By the very process that had the flow, which would know if it had spoken.
inline bool is_disowned(Shared& shared, const Entry& entry) {
  return entry.owner_boot == static_cast<uint32_t>(~shared.peer(entry.state().owner).channel.boot);
}

inline bool has_lost_its_relay(Shared& shared, const Entry& entry, Instant now) {
  return !shared.peer(entry.state().owner).is_live(now) || has_restarted_relay(shared, entry);
}

// Less than an owner's silence, so that a cut does not pass for the death of every relay.
inline bool hears_relays(const Shared& shared, Instant now) {
  return now - shared.shards_heard <= 3 * backplane::kPingInterval;
}

// For how long the flow has had no relay. That is the flow's own time, the same at every tap and in
// every copy, so its end does not depend on where the client's packets have passed.
inline Duration review_owner(Shared& shared, Entry& entry, Instant now) {
  if (!has_lost_its_relay(shared, entry, now)) {
    entry.orphaned = 0;
    return 0s;
  }
  const uint16_t age = (now - entry.born).count() >> kPauseUnitBits;
  if (entry.orphaned == 0) {
    // A tap that is away cannot know of a successor. The others tell it the time when it is back.
    if (!hears_relays(shared, now)) {
      return 0s;
    }
    entry.orphaned = std::max<uint16_t>(age, 1);
  }
  const int64_t units = static_cast<int16_t>(age - entry.orphaned);
  return Duration(units << kPauseUnitBits);
}

}  // namespace refract::tap
