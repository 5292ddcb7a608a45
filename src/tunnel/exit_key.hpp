#pragma once

// Sites tie logins to an address, so a user should keep one exit address from tunnel to tunnel. A
// relay chooses it by 15 bits of the tunnel's id. A tunnel that replaces another inherits those,
// so the relay need remember nothing.

#include <cstdint>

namespace refract::tunnel {

enum class ExitKey : uint16_t {};

inline constexpr uint64_t kExitKeyBits = 0xfffe;

constexpr ExitKey exit_key(uint64_t tunnel) { return static_cast<ExitKey>(tunnel & kExitKeyBits); }

// `offered` is the id in the flow's offer, which the relay does not know, or 0.
constexpr uint64_t new_tunnel_id(uint64_t offered, uint64_t random) {
  const uint64_t inherited = offered == 0 ? 0 : kExitKeyBits;
  return (offered & inherited) | (random & ~inherited) | 1;
}

// What a client offers for a tunnel with the same key. It is even, so it is no tunnel's id.
constexpr uint64_t id_to_follow(uint64_t tunnel) { return (tunnel & kExitKeyBits) | 0x1'0000; }

}  // namespace refract::tunnel
