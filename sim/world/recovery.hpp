#pragma once

#include "sim/world/world.hpp"

namespace refract::sim {

// No fault and no load may leave a mark on a node. Call this once users are offline and idle. As
// soon as the last fault has ended, the fleet must serve a new user. When even a deserted tunnel is
// over, each node must hold nothing and be in no mode, as at its start, and serve one again.
void judge_recovery(World& world);

}  // namespace refract::sim
