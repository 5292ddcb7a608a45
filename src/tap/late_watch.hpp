#pragma once

#include "tap/courier.hpp"

namespace refract::tap {

// Sends a relay the decoy's packets that passed before its watch (path/flights.hpp), as the gate
// would have copied them. If one has been overwritten, the relay's count falls short, and it cannot
// claim.
void send_flight(const Tables& tables, Courier& courier, const HelloCopy& late_watch);

}  // namespace refract::tap
