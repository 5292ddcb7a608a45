#pragma once

#include "cover/profile.hpp"

namespace refract::cover {

// The means of a profile's visits.
struct Summary {
  PerSide<uint64_t> bytes;
  // Without the time to carry the bytes.
  Duration duration{};
  uint32_t requests = 0;
};

Summary summarise(const Profile& profile, uint32_t draws);

}  // namespace refract::cover
