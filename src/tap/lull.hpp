#pragma once

#include "tap/courier.hpp"

namespace refract::tap {

// A tap takes a gap in all shards' pings for an absence of its own. Shards take turns by how many
// are listed, so when few run they leave such gaps. Called at every tick, this fills them: in a
// lull it asks a shard for a ping, and if the lull goes on, one of each relay.
void ask_for_pings_in_a_lull(Shared& shared, Courier& courier, Instant now);

}  // namespace refract::tap
