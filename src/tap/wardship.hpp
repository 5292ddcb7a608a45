#pragma once

// What it means for a tap to have a warden. While the tap's link is closed, the warden may answer
// watches in its place, and the tap then lacks flows without knowing it.

#include "tap/path/native_host.hpp"

namespace refract::tap {

// If the warden has recalled the tap, it holds back and catches up as if it had started empty.
void obey_recall(const Tables& tables);

// Whether the warden, or else half of the relays, have said that up to `when` or later the tap had
// missed no flow but those of a recall. True if it has no warden.
bool is_vouched_for(Shared& shared, Instant when);

}  // namespace refract::tap
