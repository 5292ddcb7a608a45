#include "config/section.hpp"
#include "io/station/daemon.hpp"
#include "io/system/program.hpp"
#include "io/warden/service.hpp"

using namespace refract;

int main(int argc, char** argv) {
  CLI::App app("Has a lost tap's link kept closed, and answers relays in that tap's place.",
               "refract-warden");
  io::Path fleet_file;
  std::string name;
  io::Path hook;
  app.add_option("--fleet", fleet_file, "The fleet file")->required()->type_name("FILE");
  app.add_option("--name", name, "This warden's name in it")->required()->type_name("NAME");
  app.add_option("--hook", hook,
                 "The socket of the carrier's hook (default: /run/refract-hook/NAME/socket)")
      ->type_name("FILE");
  return io::run_program(app, argc, argv, [&] {
    if (hook.empty()) {
      hook = "/run/refract-hook/" + config::tidy(name) + "/socket";
    }
    const io::FleetFiles files(fleet_file);
    const config::Warden self = files.fleet().warden(name);
    io::Daemon daemon(files);
    io::WardenService service(files, name, hook, daemon);
    daemon.run(self, [&] { return service.reload(); });
  });
}
