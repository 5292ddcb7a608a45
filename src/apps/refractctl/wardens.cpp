#include "apps/refractctl/wardens.hpp"

#include "config/route_groups.hpp"
#include "wire/error.hpp"

namespace refract::ctl {

void require_one_route_group(const config::Fleet& fleet, const std::vector<std::string>& taps) {
  for (const std::string& one : taps) {
    for (const std::string& other : taps) {
      if (!covers(fleet.tap(one), fleet.tap(other))) {
        throw Error("{} cannot carry all clients of {}, and a warden's taps need the same clients",
                    one, other);
      }
    }
  }
}

void require_no_link_held(const NodeStatus& warden) {
  for (const auto& [tap, state] : warden.links) {
    if (state != "open" && state != "unknown") {
      throw Error(
          "{0} may have missed flows, and only {1} can make it catch up; wait until its link is "
          "open, or remove {0} first",
          tap, warden.name);
    }
  }
}

std::optional<std::string> why_not_closed(const NodeStatus& warden, const std::string& tap) {
  if (const auto link = warden.links.find(tap);
      link != warden.links.end() && link->second == "closed") {
    return std::nullopt;
  }
  if (warden.state != "ready") {
    return fmt::format("{} is {}{}{}", warden.name, warden.state, warden.detail.empty() ? "" : ": ",
                       warden.detail);
  }
  return fmt::format("{} finds no other link that works, or has drained one already", warden.name);
}

}  // namespace refract::ctl
