#include "apps/refractctl/commands.hpp"
#include "io/system/program.hpp"

namespace refract::ctl {

io::FleetFiles fleet_files(const CLI::App& command) {
  if (const CLI::App* parent = command.get_parent()) {
    return fleet_files(*parent);
  }
  return io::FleetFiles(command.get_option("--fleet")->as<std::string>());
}

io::FleetFiles fleet_files_by_path(const CLI::App& command) {
  return io::FleetFiles(absolute(fleet_files(command).fleet_path()));
}

}  // namespace refract::ctl

int main(int argc, char** argv) {
  using namespace refract;
  CLI::App app("Sets up, changes and watches a Refraction Relay station.");
  app.require_subcommand(1)->fallthrough();
  app.add_option("--fleet", "The fleet file; keys, profiles and the bundle lie beside it")
      ->type_name("FILE")
      ->envname("REFRACT_FLEET")
      ->default_str("fleet.toml");
  ctl::add_station(app);
  ctl::add_keys(app);
  ctl::add_recover(app);
  ctl::add_nodes(app);
  ctl::add_draining(app);
  ctl::add_decoys(app);
  ctl::add_decoy_candidates(app);
  ctl::add_decoy_check(app);
  ctl::add_decoy_survey(app);
  ctl::add_decoy_record(app);
  ctl::add_decoy_cost(app);
  ctl::add_persona(app);
  ctl::add_profile(app);
  ctl::add_profile_probe(app);
  ctl::add_count(app);
  ctl::add_bundle(app);
  ctl::add_invite(app);
  ctl::add_status(app);
  return io::run_program(app, argc, argv);
}
