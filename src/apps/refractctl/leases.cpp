#include "apps/refractctl/leases.hpp"

#include <thread>

#include "config/route_groups.hpp"
#include "wire/backplane/durations.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using config::Lease;
using config::Tap;
using io::FleetFiles;

const Tap* find_tap(const config::Fleet& fleet, const std::string& name) {
  const auto found = std::ranges::find(fleet.taps, name, &Tap::name);
  return found == fleet.taps.end() ? nullptr : &*found;
}

bool has_same_place(const Tap& a, const Tap& b) {
  return a.id == b.id && a.address == b.address && a.clients == b.clients;
}

// Whether both fleets list the tap, among the same others.
bool has_same_region(const config::Fleet& a, const config::Fleet& b, const Tap& tap) {
  return find_tap(a, tap.name) != nullptr && find_tap(b, tap.name) != nullptr &&
         std::ranges::is_permutation(region_of(a.taps, tap), region_of(b.taps, tap),
                                     has_same_place);
}

bool could_be_left_out(const config::Fleet& fleet, const Tap& tap) {
  const size_t taps = tap.not_in_series ? region_of(fleet.taps, tap).size() : 0;
  return taps >= 3 && taps <= config::kMaxLeasingTaps;
}

void set_stage(config::FleetText& text, const Tap& tap, Lease stage) {
  text.set(tap.name,
           {"lease", config::quoted_value(config::kLeaseNames.at(static_cast<size_t>(stage)))});
}

Lease next_stage(Lease stage) {
  return stage == Lease::kNone ? Lease::kFencing : Lease::kLeavingOut;
}

// Null unless it has answered.
const Holding* holding_of(const std::vector<Holding>& nodes, const config::Node& node) {
  const auto found = std::ranges::find_if(nodes, [&](const Holding& held) {
    return held.node.name == node.name && !held.failure && held.fleet;
  });
  return found == nodes.end() ? nullptr : &*found;
}

config::Fleet fleet_in_use(const FleetFiles& files, const Change& change) {
  config::Fleet fleet = last_sent(files);
  for (const Holding& held : change.nodes) {
    fleet = fleet.taps.empty() && held.fleet ? *held.fleet : fleet;
  }
  return fleet;
}

// Handoffs would wait for a silent tap from then on. Its removal must not, though another is
// silent.
void require_answers(const FleetFiles& files, const Change& change, const config::Fleet& used,
                     const config::Fleet& wanted, const Tap& tap) {
  const auto is_as_it_was = [&](const Tap& each) {
    const Tap* was = find_tap(used, each.name);
    return was != nullptr && has_same_place(*was, each);
  };
  const Tap* stays = find_tap(wanted, tap.name);
  if (stays != nullptr && stays->not_in_series && is_as_it_was(*stays) && files.exported(tap) &&
      holding_of(change.nodes, tap) == nullptr &&
      !std::ranges::all_of(region_of(wanted.taps, tap), is_as_it_was)) {
    throw Error(
        "{0} does not answer, and after this change handoffs would wait for it; bring it back, or "
        "run `refractctl tap remove {0}` first",
        tap.name);
  }
}

// To leave a tap out takes a relay, and the word of over half of the taps.
bool are_enough(const config::Fleet& used, const Tap& tap, const std::vector<Holding>& nodes) {
  const auto is_among = [&](const config::Node& node) {
    return holding_of(nodes, node) != nullptr;
  };
  const std::vector<Tap> region = region_of(used.taps, tap);
  return 2 * std::ranges::count_if(region, is_among) >= std::ssize(region) ||
         std::ranges::all_of(used.relays, is_among);
}

}  // namespace

std::vector<Tap> lower_leases(const FleetFiles& files, Change& change) {
  const config::Fleet used = fleet_in_use(files, change);
  const config::Fleet wanted = config::parse_fleet(change.text.text(), files.fleet_path().string());
  std::vector<Tap> ending;
  std::ranges::copy_if(used.taps, std::back_inserter(ending), &Tap::may_be_left_out);
  for (const Tap& tap : wanted.taps) {
    Lease most = Lease::kNone;
    if (tap.lease != most && could_be_left_out(wanted, tap) && has_same_region(used, wanted, tap)) {
      // The operator who copies a tap's files takes its steps, too.
      const Lease was = used.tap(tap.name).lease;
      most = files.exported(tap) ? was : next_stage(was);
    }
    if (tap.lease > most) {
      set_stage(change.text, tap, most);
    } else if (tap.may_be_left_out()) {
      std::erase_if(ending, [&](const Tap& each) { return each.name == tap.name; });
    }
  }
  std::erase_if(ending, [&](const Tap& tap) {
    require_answers(files, change, used, wanted, tap);
    return !files.exported(tap) && has_same_region(used, wanted, tap) &&
           wanted.tap(tap.name).not_in_series && wanted.tap(tap.name).lease == Lease::kFencing;
  });
  return ending;
}

void stop_leaving_out(const FleetFiles& files, const Change& change, const std::vector<Tap>& taps) {
  const config::Fleet used = fleet_in_use(files, change);
  const auto require_enough = [&](const std::vector<Holding>& nodes, std::string_view advice) {
    for (const Tap& tap : taps) {
      if (!are_enough(used, tap, nodes)) {
        throw Error(
            "relays must first stop leaving {} out, which takes an answer from half of its group's "
            "taps or from every relay; {}",
            tap.name,
            files.exported(tap) ? advice
                                : R"(set its lease to "fencing", and copy that to all nodes)");
      }
    }
  };
  require_enough(change.nodes, "bring them back, or remove the relays that are gone");
  std::vector<config::Node> answering;
  for (const Holding& held : change.nodes) {
    if (held.fleet) {
      answering.push_back(held.node);
    }
  }
  const auto lower = [&](const Holding& held) {
    config::FleetText text(held.fleet_text, "its fleet file");
    for (const Tap& tap : taps) {
      const Tap* own = held.fleet ? find_tap(*held.fleet, tap.name) : nullptr;
      if (own != nullptr && own->lease == Lease::kLeavingOut) {
        set_stage(text, tap, Lease::kFencing);
      }
    }
    send_fleet_file(files, held, text.text());
  };
  require_enough(visit(files, answering, lower), "run `refractctl apply`, and try again");
  std::this_thread::sleep_for(backplane::with_drift(backplane::kLapseWord));
}

bool has_leases_to_raise(const config::Fleet& fleet) {
  return std::ranges::any_of(fleet.taps, [&](const Tap& tap) {
    return !tap.may_be_left_out() && could_be_left_out(fleet, tap);
  });
}

bool raise_leases(Change& change) {
  const config::Fleet& fleet = change.fleet;
  const auto runs_it = [&](const Tap& tap) {
    const Holding* held = holding_of(change.nodes, tap);
    return held != nullptr && held->fleet->taps == fleet.taps &&
           held->in_force.contains(FleetFiles::kFleetName) &&
           held->in_force.at(FleetFiles::kFleetName) == io::content_hash(held->fleet_text);
  };
  bool has_raised = false;
  for (const Tap& tap : fleet.taps) {
    if (!tap.may_be_left_out() && could_be_left_out(fleet, tap) &&
        std::ranges::all_of(region_of(fleet.taps, tap), runs_it)) {
      set_stage(change.text, tap, next_stage(tap.lease));
      has_raised = true;
    }
  }
  return has_raised;
}

std::optional<std::string> why_awaited(const config::Fleet& fleet, const Tap& tap) {
  const size_t taps = region_of(fleet.taps, tap).size();
  if (taps < 3) {
    return "its group has under three taps";
  }
  if (taps > config::kMaxLeasingTaps) {
    return fmt::format("its group has over {} taps", config::kMaxLeasingTaps);
  }
  if (!tap.not_in_series) {
    return "it lacks `refractctl tap confirm --not-in-series`";
  }
  if (!tap.may_be_left_out()) {
    return "run `refractctl apply` when all taps of its group are up";
  }
  return std::nullopt;
}

}  // namespace refract::ctl
