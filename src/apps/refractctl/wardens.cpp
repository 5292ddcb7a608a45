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

}  // namespace refract::ctl
