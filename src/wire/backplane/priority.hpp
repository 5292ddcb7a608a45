#pragma once

#include "wire/backplane/messages.hpp"

namespace refract::backplane {

// Whether a full link should pass the message ahead of flows' packets. Claims race the decoy, and
// pings show that a relay lives. A Release must not overtake its flow's last packets, and a Measure
// times their queue.
// An urgent datagram also has no UDP checksum, which its MAC makes needless. On a port with a
// `gro_flush_timeout`, Linux keeps a datagram that has one until its next tick, to join others to
// it.
constexpr bool is_urgent(Kind kind) {
  constexpr auto kBit = [](Kind each) { return uint64_t{1} << static_cast<unsigned>(each) % 64; };
  constexpr uint64_t kPatient = kBit(Kind::kEmit) | kBit(Kind::kDiverted) | kBit(Kind::kRelease) |
                                kBit(Kind::kCollect) | kBit(Kind::kCollected) |
                                kBit(Kind::kMeasure) | kBit(Kind::kMeasured) | kBit(Kind::kReset) |
                                kBit(Kind::kQueues);
  return (kPatient >> static_cast<unsigned>(kind) % 64 & 1) == 0;
}

// The IP header's second byte: DSCP 46, "expedited forwarding".
inline constexpr uint8_t kUrgentService = 46 << 2;

// Without a branch, for the verifier's sake.
constexpr uint8_t service_of(Kind kind) {
  return kUrgentService * static_cast<uint8_t>(is_urgent(kind));
}

}  // namespace refract::backplane
