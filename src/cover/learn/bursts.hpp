#pragma once

#include <set>

#include "cover/learn/transcript.hpp"

namespace refract::cover {

// A page's request and those of its objects, as indexes into Profile::texts.
struct PageLoad {
  uint32_t page = 0;
  std::set<uint32_t> objects;
};

// Whether a page that is loaded again mostly has other objects, as a feed or a gallery does.
bool objects_vary(std::span<const PageLoad> loads);

// `events` has one for each of the scene's beats. The burst has no congestion yet.
Burst find_burst(const Scene& scene, std::span<const Event* const> events);

// Finds how the server frames its answers, and how full its socket was in each burst. Drops all
// bursts if pages have objects of their own, or if the server writes in another way than the model.
void fit_bursts(Profile& profile);

}  // namespace refract::cover
