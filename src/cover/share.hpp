#pragma once

// No client needs all of a site's recordings. It holds a share: a small profile, with an id of its
// own, which it exchanges for another when it has played about as many visits as that has.

#include "cover/profile.hpp"

namespace refract::cover {

// The fewest that a share is cut to.
inline constexpr size_t kShareRecordings = 64;
// For so long a client may start visits from a share of a pool's batch.
inline constexpr std::chrono::minutes kShareLife{30};

// What a relay says of a share that it hands out.
enum class ShareKind : uint8_t {
  // Of the listed profile. Relays play it for as long as that, so it is worth storing.
  kLasting,
  // Of a batch. Other clients have had it, so it is only remixed.
  kPlayed,
  // Of a batch, and no client has had it.
  kUnplayed,
};

struct Share {
  // What a client is sent.
  Bytes stored;
  // That, and some of the whole's receptions, which only a relay needs.
  Profile profile;
};

// A stored excerpt, such as the starter, with some of the whole's receptions.
Profile as_relays_play(ByteView excerpt, const Profile& whole);

// These depend on the profile alone, so every relay cuts the same, and any can finish another's
// visit. Clients store shares, so a change to the cut needs a new version of the profile.
//
// None if it is too small to be cut.
std::vector<Share> shares_of_listed(const Profile& profile);
// At least one. Their recordings can be dealt.
std::vector<Share> shares_of_batch(const Profile& batch);

}  // namespace refract::cover
