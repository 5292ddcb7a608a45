#include "apps/refractctl/draining.hpp"

#include <thread>

#include "apps/refractctl/change.hpp"
#include "apps/refractctl/wardens.hpp"
#include "io/system/clock.hpp"

namespace refract::ctl {

bool set_draining(const io::FleetFiles& files, const std::string& name, bool draining) {
  return try_change(files, [&](Change& change) {
    change.text.set(change.fleet.node(name).name, {"draining", fmt::to_string(draining)});
  });
}

void move_users_off(const io::FleetFiles& files, const config::Fleet& fleet,
                    const config::Tap& tap) {
  constexpr Duration kLongestClosing = 15s;
  constexpr Duration kLongestLull = 2s;
  const config::Warden* warden = fleet.warden_of(tap);
  const NodeStatus before = ask_between_changes(files, tap.name);
  const Instant deadline = io::now() + (warden != nullptr ? kLongestClosing : kLongestLull);
  std::optional<std::string> cause = "it has no warden";
  while (before.state != "down" && io::now() < deadline) {
    if (warden != nullptr) {
      cause = why_not_closed(ask_between_changes(files, warden->name), tap.name);
    }
    if (!cause) {
      fmt::print("{} keeps the link of {} closed.\n", warden->name, tap.name);
      return;
    }
    std::this_thread::sleep_for(100ms);
  }
  if (ask_between_changes(files, tap.name).tags > before.tags) {
    set_draining(files, tap.name, tap.draining);
    throw CannotDrain(
        "users still cross {}, and {}. Route traffic off its link, and drain it again", tap.name,
        *cause);
  }
}

}  // namespace refract::ctl
