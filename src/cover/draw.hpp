#pragma once

#include "cover/profile.hpp"
#include "crypto/random.hpp"

namespace refract::cover {

// All that a draw depends on beside the profile. The offer carries `bits`; any value is valid.
struct Seed {
  uint64_t bits = 0;

  // Resumes as often as the profile's visitors do, if the client has a ticket. Passes over a draw
  // that no visitor would make.
  static Seed fresh(const Profile& profile, bool has_ticket, crypto::Random& random);
  // Plays one of the first kMostDealt recordings, of a profile that deals.
  static Seed dealing(const Profile& profile, size_t recording, crypto::Random& random);

  // Whether the handshake resumes, which decides the tickets that follow it.
  [[nodiscard]] bool resumed() const { return (bits & 1) != 0; }
  // From client to decoy. It orders steps that do not depend on each other.
  [[nodiscard]] Duration round_trip() const { return (bits >> 1 & 0xff) * kRoundTripUnit; }
  // The relay's choice among the profile's receptions, from 1. A client draws with none.
  [[nodiscard]] size_t reception() const { return bits >> kReceptionAt; }

  [[nodiscard]] Seed with_resumed(bool resumed) const {
    return {(bits & ~uint64_t{1}) | uint64_t{resumed}};
  }
  [[nodiscard]] Seed with_round_trip(Duration round_trip) const {
    const uint64_t units = std::clamp<int64_t>(round_trip / kRoundTripUnit, 0, 0xff);
    return {(bits & ~uint64_t{0x1fe}) | units << 1};
  }
  [[nodiscard]] Seed with_reception(uint64_t number) const {
    return {(bits & ((uint64_t{1} << kReceptionAt) - 1)) | number << kReceptionAt};
  }

  static constexpr Duration kRoundTripUnit = 2ms;
  static constexpr int kReceptionAt = 54;
  static constexpr size_t kMostDealt = 511;
};

// The recording that the seed plays whole, or null if it remixes. It also remixes where the
// handshake has resumed and the recording's did not, or the other way round.
const Recording* dealt_by(const Profile& profile, Seed seed);

// Whether the visit is a WebSocket. A hello shows that, so it does not depend on what the handshake
// then puts into the seed.
bool opens_socket(const Profile& profile, Seed seed);

// A new visit, the same on every machine. In a remix one recording gives the number of scenes, the
// pauses and the ending; each scene comes from another. Free sizes and gaps are always drawn
// afresh.
//
// A server's short gap is work and a wait for a core, and its rank in its distribution says how
// long that wait was. `load` is such a rank that the real server has just shown. Some of its gaps
// then take that in place of the recorded one. Nothing else changes, so a client need not know it.
Visit draw(const Profile& profile, Seed seed, std::optional<uint16_t> load = std::nullopt);

// The recording whose first scene opens that visit.
const Recording& opening_of(const Profile& profile, Seed seed);

// The one that gives its number of scenes.
const Recording& outline_of(const Profile& profile, Seed seed);

// From the arrival of what a flight answers to its sending: the real client program's computing
// time, which ours waits out.
Duration gap_before(const Profile& profile, Flight flight, uint16_t rank);

// A place in any Quantiles.
inline uint16_t any_rank(crypto::Random& random) { return Reader(random.bytes<2>()).u16(); }

}  // namespace refract::cover
