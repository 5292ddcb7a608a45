#pragma once

// How long one end of a tunnel may be away before the other gives it up. Clients, taps and relays
// must agree.

#include "wire/time.hpp"

namespace refract {

// A relay that is cut off for no longer than this loses no stream. One that is only paused is not
// absent, since its kernel answers the taps.
inline constexpr Duration kLongestAbsence = 3s;
// After this long a tap gives the relay's flows to another, whose greeting tells each client.
inline constexpr Duration kRelayGone = 3300ms;
static_assert(kRelayGone > kLongestAbsence);

// Silence is no evidence of a crash: a censor, a sleeping laptop, a cut tap and a full relay all
// cause it. So a confirmed stream outlives this much of it, as one of TCP's does.
inline constexpr Duration kLongestOutage = 15min;
// A client with streams asks for its relay at least this often, whatever that costs.
inline constexpr Duration kLongestDeafness = 10s;
// A relay waits for its client longer than the client waits for it.
inline constexpr Duration kLongestDesertion = kLongestOutage + 2 * kLongestDeafness;

}  // namespace refract
