#pragma once

// What commands on other nodes must ask of wardens.

#include "apps/refractctl/survey.hpp"

namespace refract::ctl {

// Throws Error unless each name is a listed tap's, and every client of one can cross them all.
void require_one_route_group(const config::Fleet& fleet, const std::vector<std::string>& taps);

// Throws Error if the warden answers, and says that it holds a link.
void require_no_link_held(const NodeStatus& warden);

// Why the warden has not closed that tap's link, or nothing if it has.
std::optional<std::string> why_not_closed(const NodeStatus& warden, const std::string& tap);

}  // namespace refract::ctl
