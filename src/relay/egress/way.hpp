#pragma once

#include <atomic>

#include "wire/address.hpp"
#include "wire/time.hpp"

namespace refract::relay {

// A relay's way out in one address family, or in whichever works.
enum class Way : uint8_t { kIpv4, kIpv6, kAny };

inline Way way_to(const IpAddress& address) { return address.is_v4() ? Way::kIpv4 : Way::kIpv6; }

// What a relay's shards tell each other of one way.
struct WayNews {
  // When a shard last found it dead. Every shard then tries it.
  std::atomic<Instant> last_outage = Instant::min();
  // When a destination last sent a shard bytes.
  std::atomic<Instant> last_bytes = Instant::min();
};

}  // namespace refract::relay
