#include "io/relay/relay_daemon.hpp"
#include "io/station/unit_check.hpp"
#include "io/system/program.hpp"
#include "wire/error.hpp"

int main(int argc, char** argv) {
  CLI::App app("Takes over tagged connections and carries users' streams.", "refract-relay");
  std::string fleet;
  std::string name;
  std::vector<std::string> public_addresses;
  std::optional<bool> rounds;
  std::string run_folder;
  bool check = false;
  app.add_option("--fleet", fleet, "The fleet file")->required()->type_name("FILE");
  app.add_option("--name", name, "This relay's name in it")->required()->type_name("NAME");
  app.add_option("--public-addresses", public_addresses,
                 "What a NAT holds for this host, if the fleet file does not say")
      ->envname("REFRACT_PUBLIC_ADDRESSES")
      ->delimiter(',')
      ->type_name("ADDRESS");
  // Lets the classifier compare the two ways, which scored alike. Unset, since rounds only delay a
  // light shard. Set it after a change to them. See journal/decisions/shard-io.md.
  app.add_option("--rounds", rounds,
                 "For measuring: work in rounds always or never, whatever the load")
      ->envname("REFRACT_ROUNDS")
      ->type_name("yes|no");
  app.add_option("--run-dir", run_folder,
                 "A folder under /run, where a warden's last word outlasts a restart")
      ->envname("RUNTIME_DIRECTORY")
      ->type_name("DIR");
  app.add_flag("--check", check, "Say what this host or its files lack, and change nothing");
  return refract::io::run_program(app, argc, argv, [&] {
    const refract::io::FleetFiles files(fleet);
    refract::io::RelayOptions options{.name = name, .rounds = rounds, .run_folder = run_folder};
    for (const std::string& text : public_addresses) {
      const auto prefix = refract::Prefix::parse(text);
      if (!prefix) {
        throw refract::Error("the public address \"{}\" is no address or prefix", text);
      }
      options.public_addresses.push_back(*prefix);
    }
    if (check) {
      refract::io::check_relay(files, options);
      const refract::config::Fleet settings = files.fleet();
      refract::io::check_as_unit(files, settings, settings.relay(name));
      fmt::print("this host can be {}\n", name);
    } else {
      refract::io::run_relay(files, options);
    }
  });
}
