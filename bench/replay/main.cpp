#include <iostream>

#include "io/station/boot_clock.hpp"
#include "io/station/fleet_files.hpp"
#include "io/system/program.hpp"
#include "replay/listener.hpp"
#include "replay/play.hpp"
#include "replay/small_programs.hpp"

using namespace refract;
using namespace refract::replay;

namespace {

void add_play(CLI::App& app, PlayOptions& options) {
  CLI::App& command = *app.add_subcommand("play", "Send a trace into a link and check its far end");
  command.option_defaults()->always_capture_default();
  command.add_option("--cpus", options.cpus, "One for each queue")->required()->expected(1, 32);
  command.add_option("--poll", options.polled, "An open socket whose reads poll the next queue");
  command.add_option("--trace", options.trace,
                     "standard, flights, smallest, unlisted, flood, or a capture file");
  command.add_option("--seed", options.seed);
  command.add_option("--at", options.at, "When to begin, in Unix time");
  command.add_option("--seconds", options.seconds)->check(CLI::Range(0.01, 600.0));
  command.add_option("--rate", options.frames_per_second, "Frames/s")->check(CLI::PositiveNumber);
  command.add_option("--hellos", options.hellos_per_second, "Candidate hellos/s");
  command.add_option("--tagged", options.tagged, "The share with a tag; as many have a token");
  command.add_option("--flows", options.flows, "Concurrent flows");
  command.add_flag("--unpaced", options.unpaced, "As fast as the frames come back");
  command.add_flag("--blind", options.blind, "Overload the link, and check nothing");
  command.add_flag("!--no-relay", options.relay, "Do not stand in for the tap's relay");
  command.callback([&] { std::cout << play(options) << '\n'; });
}

Listener as_relay(const PlayOptions& options) {
  const io::FleetFiles files(options.fleet_file);
  const config::Fleet fleet = files.fleet();
  return {fleet, files.keys_of(fleet, fleet.relays.at(0))};
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("Replays traces through a tap. bench/tap.py sets up its links.");
  app.require_subcommand(1);
  PlayOptions options;
  app.add_option("--fleet", options.fleet_file, "The fleet file")->required();
  app.add_option("--west", options.west, "The interface on the clients' side");
  app.add_option("--east", options.east, "The interface on the decoys' side");
  add_play(app, options);

  uint32_t entries = 0;
  CLI::App& fill = *app.add_subcommand("fill", "Load the tap's table, and print what it took");
  fill.add_option("entries", entries)->required();
  fill.callback([&] { std::cout << as_relay(options).fill(entries) << '\n'; });

  app.add_subcommand("greet", "Be the tap's relay for half a second")->callback([&] {
    as_relay(options).run_until(io::boot_now() + 500ms);
  });

  app.add_subcommand("bare", "Be a bare XDP redirect until standard input closes")->callback([&] {
    const io::Device west(options.west);
    const io::Device east(options.east);
    const std::array both_ways{BareRedirect(west, east), BareRedirect(east, west)};
    std::cout << "started\n" << std::flush;
    std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  });
  return io::run_program(app, argc, argv);
}
