#pragma once

#include <map>

#include "cover/profile.hpp"

namespace refract::cover {

// Adds to the counts of a profile's stock what a tap has seen: how often each size of record came
// from the site. An answer's last record mostly tells which object it was. Where it does not, the
// counts so far decide. Returns about how many fetches that were.
uint64_t add_tallied(Profile& profile, const std::map<uint16_t, uint64_t>& records);

}  // namespace refract::cover
