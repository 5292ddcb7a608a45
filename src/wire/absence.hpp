#pragma once

// How long a relay may be away before its tunnels are given up. Taps and clients must agree.

#include "wire/time.hpp"

namespace refract {

// A relay that is paused or cut off for no longer than this loses no stream.
inline constexpr Duration kLongestAbsence = 3s;
// After this long a tap gives the relay's flows to another, whose greeting tells each client.
inline constexpr Duration kRelayGone = 3300ms;
static_assert(kRelayGone > kLongestAbsence);

}  // namespace refract
