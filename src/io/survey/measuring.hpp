#pragma once

#include "cover/learn/stocking.hpp"
#include "io/survey/tls_link.hpp"

namespace refract::io {

// Fetches each target once, over a few connections, and starts at most one request in each `pause`.
// It leaves out those that the site does not answer with a file. Throws Error if the site cannot be
// visited, fails or limits our rate, since the rest would be no fair sample.
cover::Inventory measure(const Site& site, const cover::Profile& profile,
                         std::span<const std::string> targets, Duration pause);

}  // namespace refract::io
