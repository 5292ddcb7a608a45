#pragma once

// How long one end of a tunnel may be away before the other gives it up. Clients, taps and relays
// must agree.

#include "wire/time.hpp"

namespace refract {

// No word of a relay's death is believed until it has been silent for longer than this.
inline constexpr Duration kLongestAbsence = 3s;
// After this long, if the relay's kernel says that its process is gone, a tap gives its flows to
// another relay, whose greeting tells each client.
inline constexpr Duration kRelayGone = 3300ms;
static_assert(kRelayGone > kLongestAbsence);

// Silence is no evidence of a crash: a censor, a sleeping laptop, a cut tap and a full relay all
// cause it. So a confirmed stream outlives this much of it, as one of TCP's does.
inline constexpr Duration kLongestOutage = 15min;
// Silence may be our own uplink's, so a stream outlasts as long an outage as any. Afterwards the
// kernel's next try may be two minutes away.
inline constexpr Duration kLongestSilenceOfADestination = kLongestOutage + 2min + 10s;
// A client with streams asks for its relay at least this often, whatever that costs.
inline constexpr Duration kLongestDeafness = 10s;
// A relay that its client has not heard for so long resets the destinations.
inline constexpr Duration kLongestDesertion = kLongestOutage + 2 * kLongestDeafness;
// Only after that does a client reset its programs, so that no byte follows their errors. A relay
// may have heard its client for one flow longer than the client has heard it.
inline constexpr Duration kHorizon = kLongestDesertion + 40s;

}  // namespace refract
