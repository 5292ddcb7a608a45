#include "io/relay/relay_daemon.hpp"
#include "io/station/unit_check.hpp"
#include "io/system/program.hpp"

int main(int argc, char** argv) {
  CLI::App app("Takes over tagged connections and carries users' streams.", "refract-relay");
  std::string fleet;
  std::string name;
  bool check = false;
  app.add_option("--fleet", fleet, "The fleet file")->required()->type_name("FILE");
  app.add_option("--name", name, "This relay's name in it")->required()->type_name("NAME");
  app.add_flag("--check", check, "Say what this host or its files lack, and change nothing");
  return refract::io::run_program(app, argc, argv, [&] {
    const refract::io::FleetFiles files(fleet);
    if (check) {
      refract::io::check_relay(files, name);
      const refract::config::Fleet settings = files.fleet();
      refract::io::check_as_unit(files, settings, settings.relay(name));
      fmt::print("this host can be {}\n", name);
    } else {
      refract::io::run_relay(files, name);
    }
  });
}
