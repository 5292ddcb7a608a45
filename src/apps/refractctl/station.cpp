// Commands on the station as a whole.

#include "apps/refractctl/change.hpp"
#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/delivery.hpp"
#include "apps/refractctl/publish.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

constexpr std::string_view kNewFleet =
    R"(# Edit with refractctl, or by hand and then run `refractctl apply`.
version = 1

[station]
keys = [1]
)";

void make_station_key(const io::FleetFiles& files, unsigned id) {
  files.make_key(fmt::format("tag-{}", id));
  files.make_key(fmt::format("relay-{}", id));
}

void init(const io::FleetFiles& files) {
  if (exists(files.fleet_path())) {
    throw Error("{} exists already", files.fleet_path().string());
  }
  files.make_key("publisher");
  files.make_key("backplane");
  make_station_key(files, 1);
  io::write_file(files.fleet_path(), kNewFleet);
  fmt::print("Made {} and {}. Next: `refractctl tap add`, `relay add` and `decoy survey`.\n",
             files.fleet_path().string(), files.resolve("keys").string());
}

config::Bundle check(const io::FleetFiles& files) {
  const config::Fleet fleet = files.fleet();
  config::Bundle station = check_fleet(files, fleet);
  fmt::print("{} is valid: {} taps, {} relays, {} decoys.\n", files.fleet_path().string(),
             fleet.taps.size(), fleet.relays.size(), fleet.decoys.size());
  return station;
}

void apply(const io::FleetFiles& files) {
  const FolderLock lock(files);
  save_bundle(files, renewed_bundle(files, check(files)));
  require_delivered(deliver(files, files.fleet()));
}

void rotate(const io::FleetFiles& files) {
  const std::vector<uint8_t> keys = files.fleet().keys;
  if (keys.size() > 1) {
    throw Error("key {} is still live; run `refractctl key retire` first", keys[0]);
  }
  const unsigned next = keys[0] % UINT8_MAX + 1;
  make_station_key(files, next);
  change_setting(files, "station", {"keys", fmt::format("[{}, {}]", keys[0], next)});
  fmt::print("Keys {} and {} are live. Clients get key {} when they next connect.\n", keys[0], next,
             next);
}

void retire(const io::FleetFiles& files) {
  const std::vector<uint8_t> keys = files.fleet().keys;
  if (keys.size() < 2) {
    throw Error("key {} is the only one; run `refractctl key rotate` first", keys[0]);
  }
  change_setting(files, "station", {"keys", fmt::format("[{}]", keys[1])});
  fmt::print("Key {} is deleted. Bundles that hold it no longer work.\n", keys[0]);
}

// Nodes with different keys cannot hear each other, so no handoff may be under way.
void replace_backplane(const io::FleetFiles& files) {
  const FolderLock lock(files);
  const config::Fleet fleet = files.fleet();
  if (fleet.handoffs) {
    throw Error("handoffs are on; run `refractctl stop` first, and wait until no relay has a flow");
  }
  check_fleet(files, fleet, fleet);
  files.replace_key("backplane");
  require_delivered(deliver(files, fleet));
  fmt::print("Every node has the new key. Restart each, and then run `refractctl start`.\n");
}

void add_command(CLI::App& parent, const char* name, const char* help,
                 const std::function<void(const io::FleetFiles&)>& run) {
  parent.add_subcommand(name, help)->callback([&parent, run] { run(fleet_files(parent)); });
}

}  // namespace

void add_station(CLI::App& app) {
  add_command(app, "init", "Make a new station's keys and fleet file", init);
  add_command(app, "check", "Check the fleet file and every file that it names", check);
  add_command(app, "apply", "Send the fleet file, keys, profiles and bundle to the nodes", apply);
  add_command(app, "stop", "Stop new handoffs everywhere", stop_handoffs);
  add_command(app, "start", "Allow handoffs again", [](const io::FleetFiles& files) {
    change_setting(files, "station", {"handoffs", "true"});
  });

  CLI::App* key = app.add_subcommand("key", "Replace the station key or the backplane's")
                      ->require_subcommand(1);
  add_command(*key, "rotate", "Add a new key beside the old one, and put it in the bundle", rotate);
  add_command(*key, "replace-backplane", "Give a stopped station a new backplane key",
              replace_backplane);
  add_command(*key, "retire", "Delete the old key", retire);

  CLI::App* set = app.add_subcommand("set", "Change one setting of the fleet file");
  const CLI::Option* target =
      set->add_option("TARGET", "station, egress, limits, or a tap, relay or decoy")->required();
  const CLI::Option* setting = set->add_option("KEY")->required();
  const CLI::Option* value =
      set->add_option("VALUE", "Text, a number, true, false, or a TOML list")->required();
  set->callback([=] {
    change_setting(fleet_files(*set), target->as<std::string>(),
                   {setting->as<std::string>(), config::typed_value(value->results().at(0))});
  });
}

}  // namespace refract::ctl
