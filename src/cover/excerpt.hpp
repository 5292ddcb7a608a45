#pragma once

#include "cover/profile.hpp"

namespace refract::cover {

enum class Detail : uint8_t {
  // A few points of each distribution, and no paces.
  kCoarse,
  kFull,
};

// Whether it takes the site's stock, of up to about 15 bytes for each object.
enum class Counts : uint8_t { kLeftOut, kKept };

// A profile of just these recordings, with the gaps and texts that they use. It has no receptions
// and no vetting, and must be stored and parsed before it is drawn from.
Profile excerpt(const Profile& profile, std::span<const Recording* const> recordings, Detail detail,
                Counts counts = Counts::kLeftOut);

}  // namespace refract::cover
