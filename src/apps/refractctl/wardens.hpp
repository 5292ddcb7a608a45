#pragma once

// What commands on other nodes must ask of wardens.

#include "apps/refractctl/survey.hpp"

namespace refract::ctl {

// Throws Error unless each name is a listed tap's, and every client of one can cross them all.
void require_one_route_group(const config::Fleet& fleet, const std::vector<std::string>& taps);

}  // namespace refract::ctl
