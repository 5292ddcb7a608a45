#pragma once

// What a page waits for. The files named waits.cpp are compiled without access control, and only
// read. That way the product needs no accessors for this, and an older commit can be measured too.

#include <array>
#include <nlohmann/json_fwd.hpp>

#include "crowd/proxy.hpp"

namespace refract::crowd {

// At one instant. The first that holds counts.
enum class Wait : uint8_t {
  kTunnel,
  // The user's link is full.
  kLink,
  // The relay rations, and it is another user's turn.
  kTurn,
  // The relay has bytes for the user, while a new flow is on its way or none is.
  kHandoff,
  kRoomDown,
  // The client has bytes and no room for them.
  kRoomUp,
  // Neither has any: they are on a path, in a stalled machine's queue, or at the origin.
  kFlight,
};

// How long one page has waited for each.
class Waits {
 public:
  void add(Wait wait, Duration time) { times_[static_cast<size_t>(wait)] += time; }
  // Seconds by name.
  [[nodiscard]] nlohmann::json to_json() const;

 private:
  std::array<Duration, static_cast<size_t>(Wait::kFlight) + 1> times_{};
};

// Never kLink. Unless it is told whether the relay has bytes, it goes by the client's belief, which
// counts announced bytes as the relay's until they arrive.
Wait wait_of(const Proxy& proxy, std::optional<bool> relay_has_bytes = {});

}  // namespace refract::crowd
