#include <fmt/format.h>

#include "apps/refract-tap/census.hpp"
#include "config/section.hpp"
#include "io/station/daemon.hpp"
#include "io/station/unit_check.hpp"
#include "io/system/program.hpp"
#include "io/tap/attachment.hpp"
#include "io/tap/preflight.hpp"
#include "io/tap/service.hpp"

using namespace refract;

int main(int argc, char** argv) {
  CLI::App app("Forwards one link in XDP, finds tagged flows, and hands them to relays.");
  app.footer("The link keeps forwarding when the daemon stops. A new daemon takes over in place.");
  io::Path fleet_file;
  std::string name;
  io::Path pin_folder;
  bool only_check = false;
  bool only_detach = false;
  app.add_option("--fleet", fleet_file, "The fleet file; a census needs none");
  app.add_option("--name", name, "This tap's name in it");
  app.add_option("--pin-dir", pin_folder,
                 "Where the data path is pinned (default: /sys/fs/bpf/refract/NAME)");
  auto* check = app.add_flag("--check", only_check, "Say what this host lacks, and change nothing");
  auto* detach = app.add_flag("--detach", only_detach, "Stop forwarding, and forget every flow");
  CensusOptions census;
  add_census_options(app, census)->excludes(check, detach->excludes(check));

  return io::run_program(app, argc, argv, [&] {
    if (fleet_file.empty() && census.seconds == 0) {
      throw CLI::RequiredError("--fleet");
    }
    if (name.empty() && census.mirrors.empty()) {
      throw CLI::RequiredError("--name");
    }
    if (pin_folder.empty()) {
      pin_folder = "/sys/fs/bpf/refract/" + config::tidy(name);
    }
    if (census.seconds > 0) {
      print_census(census, pin_folder);
      return;
    }
    const io::FleetFiles files(fleet_file);
    const config::Fleet fleet = files.fleet();
    const config::Tap& self = fleet.tap(name);
    if (only_detach) {
      const io::Descriptor lock = io::lock_folder(pin_folder);
      io::detach(pin_folder);
      io::refuse_other_programs(pin_folder, self);
      return;
    }
    io::check_host(self, pin_folder);
    if (only_check) {
      io::check_kernel();
      io::running_maps(pin_folder, self);
      io::refuse_other_programs(pin_folder, self);
      const io::Path record = io::RecordFile::path_of(files, self);
      io::RecordFile(record).record().set_sides(io::sides_of(self, io::devices_of(self)));
      io::check_as_unit(files, fleet, self, {record});
      fmt::print("this host can be {}, with {} station key(s)\n", self.name,
                 files.keys_of(fleet, self).station.size());
      return;
    }
    io::Daemon daemon(files);
    io::TapService service(files, name, pin_folder, daemon);
    daemon.run(
        self, [&] { return service.reload(); }, [&] { service.tend(); },
        service.has_table_of_another_size());
    // Its record may have gone since the last look.
    service.tend();
  });
}
