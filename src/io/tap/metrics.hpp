#pragma once

#include "io/station/monitor.hpp"
#include "tap/checker.hpp"
#include "tap/keeper.hpp"

namespace refract::io {

void report_tap(const tap::Counters& path, std::span<const tap::CheckerCounts> checkers,
                const tap::KeeperCounts& keeper, uint64_t card_drops, Metrics& metrics);

}  // namespace refract::io
