#pragma once

#include "crypto/envelope.hpp"
#include "tcp/connection.hpp"
#include "tunnel/keys.hpp"

namespace refract::relay {

// What a successor needs to finish a flow, beside the gate's last headers. It holds no key that
// opens a user's data.
struct Will {
  uint32_t profile = 0;
  uint64_t seed = 0;
  tunnel::FillerKey filler_key{};
  tcp::Legacy legacy;
  // The least round trip from the taps to the decoy, and each direction's jitter.
  std::chrono::microseconds round_trip{};
  std::chrono::microseconds jitter{};
  // The client's bytes before its first record of the visit.
  uint32_t client_script_at = 0;
  // The decoy's own bytes before the handoff point, and the records of the visit among them.
  uint32_t handoff_at = 0;
  uint8_t decoy_records = 0;
  // When the visit began, on the gate's clock: the only one that both relays can read. It is moved
  // by up to 2 ms, to be the turn of the decoy's tcp::ClockPhase too.
  Instant began;

  void write(Writer& writer) const;
  static std::optional<Will> read(Reader& reader);

  // Sealed, it opens only for the same flow.
  backplane::Will seal(const crypto::Envelope& envelope, const FlowId& flow,
                       crypto::Random& random) const;
  static std::optional<Will> open(const backplane::Will& sealed, const crypto::Envelope& envelope,
                                  const FlowId& flow);

  bool operator==(const Will&) const = default;
};

// Whether a gate can be sent every packet of a flow with these terms.
inline bool fits_backplane(const tcp::Terms& terms, const FlowId& flow) {
  return terms.largest_packet(flow.key.client.address.is_v4()) <= backplane::kMaxPacket;
}

// The seed of a flow's tcp::ClockPhase.
inline uint64_t clock_seed(const tunnel::FillerKey& key) {
  return crypto::Random(Reader(key).u64()).u64();
}

}  // namespace refract::relay
