#include "apps/refractctl/wardens.hpp"

#include "apps/refractctl/survey.hpp"
#include "config/route_groups.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

bool lists(const config::Fleet& fleet, const std::string& tap) {
  return std::ranges::count(fleet.taps, tap, &config::Node::name) > 0;
}

// A name that is not listed is passed over by the warden, as after that tap's removal.
std::set<std::string> flaws_of_wardens(const config::Fleet& fleet, const config::Fleet& earlier) {
  std::set<std::string> flaws;
  for (const config::Warden& warden : fleet.wardens) {
    for (const std::string& one : warden.taps) {
      if (!lists(fleet, one) && earlier.warden_of({one}) == nullptr) {
        flaws.insert(fmt::format("the fleet file lists no tap named \"{}\"", one));
      }
      for (const std::string& other : warden.taps) {
        if (lists(fleet, one) && lists(fleet, other) && !covers(fleet.tap(one), fleet.tap(other))) {
          flaws.insert(
              fmt::format("{} cannot carry all clients of {}, and a warden's taps need the same "
                          "clients; to change those, edit all its taps in {} at once",
                          one, other, io::FleetFiles::kFleetName));
        }
      }
    }
  }
  return flaws;
}

}  // namespace

void require_sound_wardens(const io::FleetFiles& files, const Change& change,
                           const config::Fleet& proposed) {
  const config::Fleet& in_force = change.in_force;
  // A flaw that is in force already holds up no other change.
  const std::set<std::string> old = flaws_of_wardens(in_force, in_force);
  for (const std::string& flaw : flaws_of_wardens(proposed, in_force)) {
    if (!old.contains(flaw)) {
      throw Error("{}", flaw);
    }
  }
  for (const config::Warden& warden : in_force.wardens) {
    std::optional<NodeStatus> status;
    for (const std::string& tap : warden.taps) {
      const config::Warden* next = lists(proposed, tap) ? proposed.warden_of({tap}) : nullptr;
      if (!lists(in_force, tap) || (next != nullptr && next->name == warden.name) ||
          (change.intent.forces && warden.name == change.intent.removes)) {
        continue;
      }
      if (!status) {
        status = ask_counters(files, warden, config::Role::kWarden).value_or(NodeStatus());
      }
      if (const auto cause = status->why_needed(tap); cause && lists(proposed, tap)) {
        throw Error("{}", *cause);
      } else if (cause) {
        fmt::print(
            "The link of {} stays closed, and {} is not ready until the carrier has deleted that "
            "link from its router and from the hook's file.\n",
            tap, warden.name);
      }
    }
  }
}

}  // namespace refract::ctl
