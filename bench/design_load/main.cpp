// Runs a whole fleet and its users in virtual time, and prints a line of JSON for each second.
// bench/design_load.py chooses the plan and reads the lines.

#include <iostream>
#include <nlohmann/json.hpp>

#include "design_load/world.hpp"
#include "io/relay/heap.hpp"
#include "io/system/program.hpp"
#include "wire/error.hpp"

namespace refract::design_load {
namespace {

void run(const Plan& plan) {
  if (plan.taps < 2 * plan.groups) {
    throw Error("each route group needs two taps, so that routes can avoid one");
  }
  if (plan.outage.first > plan.outage.second || plan.surge.first > plan.surge.second) {
    throw Error("an outage or a surge cannot end before it begins");
  }
  for (const auto& [ms, share] : {plan.tap_stalls, plan.relay_stalls}) {
    if (share != 0 && (ms == 0 || share < 0.001 || share > 0.9)) {
      throw Error("stalls last 1 ms or more, and take a share of the time from 0.001 to 0.9");
    }
  }
  World world(plan);
  while (world.has_loads_left()) {
    std::cout << world.run_a_second() << '\n' << std::flush;
  }
}

}  // namespace
}  // namespace refract::design_load

int main(int argc, char** argv) {
  refract::io::use_huge_pages();
  CLI::App app("Runs a whole fleet and its users in virtual time.");
  app.option_defaults()->always_capture_default();
  refract::design_load::Plan plan;
  app.add_option("profiles", plan.profiles, "One for each decoy")->required();
  app.add_option("--seed", plan.seed);
  app.add_option("--taps", plan.taps)->check(CLI::Range(2, 250));
  app.add_option("--groups", plan.groups)->check(CLI::Range(1U, refract::sim::kMostGroups));
  app.add_option("--relays", plan.relays)->check(CLI::Range(1, 1000));
  app.add_option("--tap-flows", plan.tap_flows)->check(CLI::Range(1000, 10'000'000));
  app.add_option("--users", plan.users)->check(CLI::Range(1, 10'000'000));
  app.add_option("--rate", plan.rate, "Pages a second")->check(CLI::PositiveNumber);
  app.add_option("--seconds", plan.seconds);
  app.add_option("--outage", plan.outage, "Of a tap and a third of the relays: from, until");
  app.add_option("--surge", plan.surge, "From, until");
  app.add_option("--newcomers", plan.newcomers, "A second, in the surge")
      ->check(CLI::NonNegativeNumber);
  app.add_flag("--readers", plan.readers, "Users load page after page, or chat, at no fixed rate");
  app.add_option("--patience", plan.patience, "Seconds after which a user gives a page up");
  app.add_option("--slowness", plan.speed.slowness, "Of the relays")->check(CLI::Range(1.0, 100.0));
  app.add_option("--wake-us", plan.speed.wake_us, "What a relay's wake-up costs it");
  app.add_option("--backplane-ms", plan.backplane_ms, "Its round trip")
      ->check(CLI::Range(plan.backplane_ms, 1000.0));
  app.add_option("--decoy-ms", plan.decoy_ms, "From the taps, one way, for each decoy in turn")
      ->check(CLI::Range(plan.decoy_ms[0], 1000.0));
  app.add_option("--tap-stalls", plan.tap_stalls, "Milliseconds each, and share of the time");
  app.add_option("--relay-stalls", plan.relay_stalls, "Likewise");
  app.add_flag("--waits", plan.notes_waits, "Say what each page has waited for");
  app.add_option("--threads", plan.threads)->check(CLI::Range(1, 1024));
  return refract::io::run_program(app, argc, argv, [&] { refract::design_load::run(plan); });
}
