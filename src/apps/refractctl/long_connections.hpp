#pragma once

// Which kinds of long connection a station's decoys have.

#include "census/usage.hpp"
#include "cover/profile.hpp"

namespace refract::ctl {

// Among a few hundred of its visits.
census::Kinds kinds_of(const cover::Profile& profile);

// Such as "40% talks, 5% downloads". Empty if it has none.
std::string shares_of(const census::Kinds& kinds);

// What users gain from a census::Kind, and where it is found.
std::string_view use_of(size_t kind);

}  // namespace refract::ctl
