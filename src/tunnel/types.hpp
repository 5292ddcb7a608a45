#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "wire/bytes.hpp"

namespace refract::tunnel {

enum class Role : uint8_t { kClient, kRelay };

constexpr Role peer_of(Role role) { return role == Role::kClient ? Role::kRelay : Role::kClient; }

// The client numbers its streams from 1. Stream 0 carries control messages.
using StreamId = uint64_t;
inline constexpr StreamId kControlStream = 0;

// Names a flow within its tunnel. Both ends derive it from the flow's tag.
using FlowId = uint32_t;

using Secret = ByteArray<32>;

// How one direction of a stream ended. Every value but kFinished is an error.
enum class Ending : uint8_t {
  kFinished = 0,
  kReset = 1,
  kRefused = 2,
  kUnreachable = 3,
  kUnknownHost = 4,
  kForbidden = 5,
  kOverLimit = 6,
  kTunnelLost = 7,
  // The relay cannot look names up, and expects no other to do better.
  kNoResolver = 8,
  // It has no port left toward that destination. Another relay may have one.
  kNoPort = 9,
};

struct Destination {
  // A name or an address literal, of 1 to 255 printable ASCII characters.
  std::string host;
  uint16_t port = 0;

  // A stream to this is an *association*: it carries no bytes, and stands for a UDP socket at the
  // relay. Port 0 is never dialled, so a relay that knows of no datagrams refuses it.
  static Destination association() { return {"*udp", 0}; }
  [[nodiscard]] bool is_association() const { return port == 0 && *this == association(); }

  static Destination read(Reader& in) { return {std::string(as_text(in.prefixed(1))), in.u16()}; }
  [[nodiscard]] Bytes encode() const {
    return Writer().prefixed(1, as_bytes(host)).u16(port).take();
  }

  [[nodiscard]] bool valid() const {
    return !host.empty() && host.size() <= 255 &&
           std::ranges::all_of(host, [](char letter) { return letter > ' ' && letter <= '~'; });
  }
  bool operator==(const Destination&) const = default;
};

// What either end may send on a new stream before it hears of any credit.
constexpr size_t initial_window(Role receiver) {
  return receiver == Role::kRelay ? 32 << 10 : 256 << 10;
}

// The largest body of a control message.
constexpr size_t max_message(Role receiver) { return receiver == Role::kRelay ? 1 << 10 : 8 << 20; }

// One end's bounds. Each stream has a small allowance of its own, so that a stuck one cannot starve
// the rest, and all share the two budgets beyond it.
struct Limits {
  // The default is what each end assumes of the other, until it is told.
  size_t streams = 512;
  size_t send_budget = 16 << 20;
  size_t receive_budget = 8 << 20;
  // Each stream may hold a little beyond the send budget, until all together hold this much.
  size_t send_ceiling = SIZE_MAX;
};

}  // namespace refract::tunnel
