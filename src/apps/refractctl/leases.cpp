#include "apps/refractctl/leases.hpp"

#include <fmt/ranges.h>

#include <thread>

#include "apps/refractctl/change.hpp"
#include "wire/error.hpp"
#include "wire/time.hpp"

namespace refract::ctl {
namespace {

// By then a tap's word that another's lease has run out has lapsed.
constexpr Duration kWordLife = 1s;

// Returns how many taps had that value.
size_t replace(const config::Fleet& fleet, config::FleetText& text, const char* key,
               const char* value, const char* next) {
  return std::ranges::count_if(fleet.taps, [&](const config::Tap& tap) {
    const bool has_it = text.get("tap", tap.name, key) == value;
    if (has_it) {
      text.set(tap.name, {key, next});
    }
    return has_it;
  });
}

bool end_leaving_out(const config::Fleet& fleet, config::FleetText& text) {
  return replace(fleet, text, "lease", R"("leaving_out")", R"("fencing")") > 0;
}

bool end_fencing(const config::Fleet& fleet, config::FleetText& text) {
  const size_t fencing = replace(fleet, text, "lease", R"("fencing")", R"("none")");
  return fencing + replace(fleet, text, "not_in_series", "true", "false") > 0;
}

// No tap may stop fencing while it can be left out. That takes a relay, and the word of two taps or
// more.
void require_none_left_out(const Change& change) {
  std::vector<std::string> taps;
  std::vector<std::string> relays;
  for (const Holding& held : change.nodes) {
    if (!change.last.describes(held.fleet_text)) {
      (change.fleet.is_relay(held.node) ? relays : taps).push_back(held.node.name);
    }
  }
  if (taps.size() >= 2 && !relays.empty()) {
    throw Error(
        "the leases of 0.5.0 are still on, so upgrade no node yet; copy {} to {} and {}, and run "
        "`refractctl apply --copied`",
        io::FleetFiles::kFleetName, fmt::join(taps, ", "), fmt::join(relays, ", "));
  }
}

}  // namespace

void end_leases(const io::FleetFiles& files, bool copied) {
  const config::Fleet fleet = files.fleet();
  config::FleetText trial(io::read_text(files.fleet_path()), files.fleet_path().string());
  if (end_leaving_out(fleet, trial)) {
    change_fleet(files, [](Change& change) { end_leaving_out(change.fleet, change.text); });
    // Nobody has copied a file that is only now written.
    copied = false;
  }
  if (end_fencing(fleet, trial)) {
    change_fleet(files, [&](Change& change) {
      if (!copied) {
        require_none_left_out(change);
      }
      std::this_thread::sleep_for(kWordLife);
      end_fencing(change.fleet, change.text);
    });
    fmt::print("The leases of 0.5.0 are off. Copy {} to any node that takes no orders.\n",
               io::FleetFiles::kFleetName);
  }
}

}  // namespace refract::ctl
