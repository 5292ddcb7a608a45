// Commands on the station as a whole.

#include "apps/refractctl/change.hpp"
#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/draining.hpp"
#include "apps/refractctl/handoffs.hpp"
#include "apps/refractctl/new_profiles.hpp"
#include "apps/refractctl/publish.hpp"
#include "apps/refractctl/tried_addresses.hpp"
#include "config/section.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

constexpr std::string_view kNewFleet =
    R"(# Edit with refractctl, or by hand and then run `refractctl apply`.
version = 1

[station]
keys = [1]
)";

void init(const io::FleetFiles& files) {
  if (exists(files.fleet_path())) {
    throw Error("{} exists already", files.fleet_path().string());
  }
  if (exists(files.resolve(kSentName))) {
    throw Error("a station was here, and only {} is gone; copy {} to it",
                files.fleet_path().string(), files.resolve(kSentName).string());
  }
  files.make_key("publisher");
  files.make_key("backplane");
  files.make_station_key(1);
  io::write_file(files.fleet_path(), kNewFleet);
  fmt::print("Made {} and {}. Next: `refractctl tap add`, `relay add` and `decoy survey`.\n",
             files.fleet_path().string(), files.resolve("keys").string());
}

void report_valid(const io::FleetFiles& files, const config::Fleet& fleet) {
  warn_of_old_profiles(files, fleet);
  fmt::print("{} is valid: {} taps, {} relays, {} decoys.\n", files.fleet_path().string(),
             fleet.taps.size(), fleet.relays.size(), fleet.decoys.size());
}

void check(const io::FleetFiles& files) {
  const config::Fleet fleet = files.fleet();
  const State last = read_unchecked_state(files);
  check_fleet(files, fleet, last);
  check_new_addresses(files, fleet, last, {});
  report_valid(files, fleet);
}

void apply_folder(const io::FleetFiles& files, const std::vector<std::string>& given_up) {
  std::set<std::string> forgone;
  std::ranges::transform(given_up, std::inserter(forgone, forgone.end()), config::tidy);
  const auto edit = [&](Change& change) {
    check_fleet(files, change.fleet, change.state);
    check_new_addresses(files, change.fleet, change.last, change.nodes);
    report_valid(files, change.fleet);
  };
  require_delivered(try_change(files, edit, "", forgone));
}

void set_value(const io::FleetFiles& files, const std::string& target, const std::string& key,
               const std::string& value) {
  if (config::tidy(target) == "station" && config::tidy(key) == "handoffs" && value == "true") {
    start_handoffs(files);
  } else if (config::tidy(key) == "draining" && (value == "true" || value == "false")) {
    require_delivered(set_draining(files, {target}, value == "true"));
  } else {
    change_fleet(files, [&](Change& change) {
      change.text.set(target, {key, value});
      // Also if a survey had unlisted it, and the file stays as it is.
      if (config::tidy(key) == "unlisted" && value == "true") {
        change.state.refusals.say(No::kListing, config::host_name(target), change.intent.mark);
      }
    });
  }
}

void add_command(CLI::App& parent, const char* name, const char* help,
                 const std::function<void(const io::FleetFiles&)>& run) {
  parent.add_subcommand(name, help)->callback([&parent, run] { run(fleet_files(parent)); });
}

}  // namespace

void add_station(CLI::App& app) {
  add_command(app, "init", "Make a new station's keys and fleet file", init);
  add_command(app, "check", "Check the fleet file and every file that it names", check);
  CLI::App* applying =
      app.add_subcommand("apply", "Send the fleet file, keys, profiles and bundle to the nodes");
  // It ends a refusal after `recover --from`; there is no gain to measure. Off, since it can lock
  // users out. Give it when a refusal names it, and the relay or its port is gone for good. See
  // journal/bugs/fixed/0247-chosen-branch-wins-a-shared-decoy.md.
  const CLI::Option* forgone =
      applying
          ->add_option("--give-up",
                       "Lose what cannot be taken in from these after `recover --from`")
          ->type_name("RELAY")
          ->expected(1, 1024)
          ->take_all();
  // The last release's help named this, so scripts may give it. It has no effect.
  applying->add_flag("--copied")->group("");
  applying->callback([=] { apply_folder(fleet_files(*applying), forgone->results()); });
  add_command(app, "stop", "Stop new handoffs everywhere", stop_handoffs);
  add_command(app, "start", "Allow handoffs again", start_handoffs);

  CLI::App* set = app.add_subcommand("set", "Change one setting of the fleet file");
  const CLI::Option* target =
      set->add_option("TARGET", "station, egress, limits, or a tap, relay or decoy")->required();
  const CLI::Option* setting = set->add_option("KEY")->required();
  const CLI::Option* value =
      set->add_option("VALUE", "Text, a number, true, false, or a TOML list")->required();
  set->callback([=] {
    set_value(fleet_files(*set), target->as<std::string>(), setting->as<std::string>(),
              config::typed_value(value->results().at(0)));
  });
}

}  // namespace refract::ctl
