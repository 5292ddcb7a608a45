#pragma once

#include "io/station/monitor.hpp"
#include "tap/checker.hpp"
#include "tap/housekeeping.hpp"

namespace refract::io {

void report_tap(std::span<const tap::Counters> processors,
                std::span<const tap::CheckerCounts> checkers,
                const tap::HousekeepingCounts& housekeeping, uint64_t card_drops, Metrics& metrics);

}  // namespace refract::io
