// Runs the real tap, relay and client cores in virtual time, one world for each seed.

#include <fmt/format.h>

#include <atomic>
#include <mutex>
#include <nlohmann/json.hpp>
#include <regex>
#include <thread>

#include "io/system/clock.hpp"
#include "io/system/program.hpp"
#include "sim/world/sweep.hpp"
#include "wire/error.hpp"

namespace refract::sim {
namespace {

struct Options {
  Scenario scenario;
  std::vector<std::string> faults;
  std::string outage;
  unsigned busy = 10;
  unsigned quiet = 100;
  unsigned fault_gap = 400;
  unsigned router_delay = 0;
  unsigned router_gap = 0;
  uint64_t runs = 1;
  unsigned minutes = 60;
  unsigned jobs = 1;
  std::string sweep;
  std::optional<size_t> step;
  bool singly = false;
  bool has_crowd = false;
  Crowd crowd;
  unsigned gathers = 10;
  unsigned counts_from = 20;
  bool json = false;
};

void describe(CLI::App& app, Options& options) {
  Scenario& scenario = options.scenario;
  std::vector<std::string> names{kFaultNames.begin(), kFaultNames.end()};
  names.emplace_back("none");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", scenario.seed, "The first run's; the same seed gives the same run");
  app.add_option("--runs", options.runs, "How many seeds");
  app.add_option("--minutes", options.minutes, "Start no run after this long");
  app.add_option("--jobs", options.jobs, "Runs at once")->check(CLI::Range(1, 256));
  app.add_option("--taps", scenario.taps)->check(CLI::Range(1, 500));
  app.add_option("--relays", scenario.relays)->check(CLI::Range(1, 3000));
  app.add_option("--users", scenario.users)->check(CLI::Range(0, 1'000'000));
  app.add_option("--decoys", scenario.decoys)->check(CLI::Range(2, 64));
  app.add_option("--groups", scenario.groups, "Route groups")->check(CLI::Range(1U, kMostGroups));
  app.add_flag("--wardens", scenario.wardens, "Each route group has one, which may drain links");
  app.add_option("--handshakes", scenario.handshakes, "Ordinary ones a second, over all links");
  app.add_option("--busy", options.busy, "Virtual seconds of streams and faults");
  app.add_option("--quiet", options.quiet, "Virtual seconds in which all must then end");
  app.add_option("--faults", options.faults, "By default all but slow-tap, stop-relay and stop-tap")
      ->delimiter(',')
      ->check(CLI::IsMember(names));
  app.add_option("--outage", options.outage, "A fault of the first tap, from the fourth second on")
      ->check(CLI::IsMember({"power-tap", "long-cut-tap", "slow-tap"}));
  app.add_option("--drift", scenario.drift, "The most that a node's clock runs fast or slow")
      ->check(CLI::Range(0.0, 0.5));
  app.add_option("--fault-gap", options.fault_gap, "Mean milliseconds between faults")
      ->check(CLI::PositiveNumber);
  app.add_option("--router-delay", options.router_delay,
                 "The most milliseconds that the router takes to close or open a link")
      ->check(CLI::Range(0, 10'000));
  app.add_option("--router-gap", options.router_gap,
                 "Mean milliseconds between its restarts; 0 is none");
  app.add_option("--loss", scenario.loss, "The most that a link loses")
      ->check(CLI::Range(0.0, 0.2));
  app.add_option("--queue-ms", scenario.queue_ms,
                 "What other people's traffic adds to a round trip to a decoy, on average")
      ->check(CLI::Range(0, 100));
  app.add_option("--backplane-ms", scenario.backplane_ms, "Its round trip; 0 draws one under 1 ms")
      ->check(CLI::Range(0, 1000));
  for (const auto& [name, stalls] : {std::pair{"--tap-stalls", &scenario.tap_stalls},
                                     {"--relay-stalls", &scenario.relay_stalls}}) {
    app.add_option_function<std::pair<unsigned, double>>(
           name, [stalls](const auto& wanted) { *stalls = {wanted.first * 1ms, wanted.second}; },
           "Each stands still for so many ms at a time, and this share of the time")
        ->check(CLI::Range(1, 10'000).application_index(0))
        ->check(CLI::Range(0.001, 0.9).application_index(1));
  }
  app.add_option("--trace", scenario.trace,
                 "Print faults, and the packets of the flow with this number");
  CLI::Option* sweep =
      app.add_option("--sweep", options.sweep,
                     "Run the sweeps whose names match this regular expression, for each seed");
  app.add_option("--step", options.step, "Only this step of them")->needs(sweep);
  app.add_flag("--singly", options.singly, "Each run has faults of one kind, chosen by its seed");
  app.add_flag("--lone", scenario.lone, "Faults never overlap");
  app.add_flag("--recover", scenario.recovers,
               "In the end each node must serve a new user, and be as it was at first");
  app.add_flag("--idle", scenario.idle, "Users only open their tunnels");
  app.add_flag("--lingering", scenario.lingering, "Flows stay open, so that many are at once");
  CLI::Option* crowd = app.add_flag("--crowd", options.has_crowd, "Users wait for page after page");
  app.add_flag("--chats", options.crowd.chats, "They also chat")->needs(crowd);
  app.add_option("--gathers", options.gathers, "Virtual seconds over which they come")
      ->needs(crowd)
      ->check(CLI::PositiveNumber);
  app.add_option("--newcomers", options.crowd.newcomers, "So many come later")->needs(crowd);
  app.add_option("--counts-from", options.counts_from, "Virtual seconds before pages are counted")
      ->needs(crowd);
  Capacity& capacity = scenario.capacity;
  app.add_option("--backplane", capacity.backplane_megabits, "Mbit/s for all taps; 0 is no limit");
  app.add_flag("!--no-priority", capacity.has_priority, "It does not put urgent messages first");
  app.add_option("--slowness", capacity.relay_slowness, "Of relays, against a real core; 0 is none")
      ->check(CLI::Range(0.0, 100.0));
  app.add_option("--decoy-handshakes", capacity.decoy_handshakes, "A second; 0 is no limit");
  app.add_flag("--json", options.json, "Print the counts as one line of JSON");
}

Scenario scenario_of(const Options& options) {
  Scenario scenario = options.scenario;
  scenario.busy = std::chrono::seconds(options.busy);
  scenario.quiet = std::chrono::seconds(options.quiet);
  scenario.fault_gap = std::chrono::milliseconds(options.fault_gap);
  scenario.router = {options.router_delay * 1ms, options.router_gap * 1ms};
  for (size_t i = 0; i < kFaultNames.size(); ++i) {
    const auto fault = static_cast<Fault>(i);
    if (options.faults.empty()
            ? fault < Fault::kSlowTap || (scenario.wardens && fault >= Fault::kKillWarden)
            : std::ranges::count(options.faults, kFaultNames[i]) > 0) {
      scenario.faults.push_back(fault);
    }
    scenario.outage = options.outage == kFaultNames[i] ? fault : scenario.outage;
  }
  if (scenario.outage && scenario.busy <= kOutageStart) {
    throw Error("an outage needs over four busy seconds");
  }
  if ((scenario.idle || scenario.lingering) && scenario.busy < 2s) {
    throw Error("idle and lingering users need two busy seconds");
  }
  if (options.has_crowd) {
    scenario.crowd = options.crowd;
    scenario.crowd->gathers = std::chrono::seconds(options.gathers);
    scenario.crowd->counts_from = std::chrono::seconds(options.counts_from);
    if (options.gathers > options.busy) {
      throw Error("a crowd must gather within the busy seconds");
    }
  }
  if (scenario.wardens && scenario.taps < 2 * scenario.groups) {
    throw Error("a warden needs two taps");
  }
  if (scenario.groups > scenario.taps) {
    throw Error("there are more route groups than taps");
  }
  return scenario;
}

// By the names under which they can be replayed.
using Runs = std::vector<std::pair<std::string, Scenario>>;

Runs random_run(const Options& options, Scenario scenario) {
  if (options.singly && !scenario.faults.empty()) {
    scenario.faults = {scenario.faults[scenario.seed % scenario.faults.size()]};
  }
  return {{fmt::format("seed {}", scenario.seed), scenario}};
}

Runs swept_runs(const Options& options, Sweep sweep, uint64_t seed) {
  sweep.scenario.seed = seed;
  sweep.scenario.trace = options.scenario.trace;
  Runs runs;
  for (const auto& [step, scenario] : runs_of(sweep.scenario)) {
    if (const size_t number = scenario.script->step; options.step.value_or(number) == number) {
      runs.emplace_back(fmt::format("seed {}, sweep {}, step {} (flow {}, {})", seed, sweep.name,
                                    number, step.flow, step.name),
                        scenario);
    }
  }
  return runs;
}

std::vector<Sweep> chosen_sweeps(const std::string& names) {
  std::vector<Sweep> chosen = sweeps();
  const std::regex pattern(names);
  std::erase_if(chosen, [&](const Sweep& each) { return !std::regex_match(each.name, pattern); });
  if (chosen.empty() && !names.empty()) {
    throw Error("no sweep's name matches {}", names);
  }
  return chosen;
}

void add_up(const std::string& name, const Scenario& scenario, Report report,
            std::map<std::string, uint64_t>& counts) {
  std::ranges::copy(report.flaws, std::back_inserter(report.violations));
  const bool failed = !report.violations.empty();
  for (const std::string& violation : report.violations) {
    fmt::print(stderr, "{}: {}\n", name, violation);
  }
  for (const auto& [kind, count] : report.counts) {
    counts[kind] += count;
  }
  if (scenario.faults.size() == 1 && failed) {
    ++counts[fmt::format("failed runs: {}", kFaultNames[static_cast<size_t>(scenario.faults[0])])];
  }
  ++counts["runs"];
  counts["runs that failed"] += failed ? 1 : 0;
}

void run(const Options& options) {
  const Scenario first = scenario_of(options);
  const std::vector<Sweep> swept = chosen_sweeps(options.sweep);
  const size_t per_seed = std::max<size_t>(swept.size(), 1);
  const Instant deadline = io::now() + std::chrono::minutes(options.minutes);
  std::atomic<uint64_t> next = 0;
  std::mutex mutex;
  std::map<std::string, uint64_t> counts;
  const auto work = [&] {
    for (uint64_t i = next++; i / per_seed < options.runs && io::now() < deadline; i = next++) {
      Scenario seeded = first;
      seeded.seed += i / per_seed;
      for (const auto& [name, scenario] :
           swept.empty() ? random_run(options, seeded)
                         : swept_runs(options, swept[i % per_seed], seeded.seed)) {
        Report report = simulate(scenario);
        const std::scoped_lock lock(mutex);
        add_up(name, scenario, std::move(report), counts);
      }
    }
  };
  std::vector<std::thread> threads(options.jobs);
  std::ranges::generate(threads, [&] { return std::thread(work); });
  std::ranges::for_each(threads, &std::thread::join);

  if (options.json) {
    fmt::print("{}\n", nlohmann::json(counts).dump());
  }
  for (const auto& [name, count] : counts) {
    if (!options.json && count > 0) {
      fmt::print("{:>14}  {}\n", count, name);
    }
  }
  if (counts["runs that failed"] > 0) {
    throw Error("a promise was broken; replay it with --seed N --trace FLOW");
  }
}

}  // namespace
}  // namespace refract::sim

int main(int argc, char** argv) {
  CLI::App app("Simulates a whole fleet under faults, and checks the promises P1 to P4.");
  refract::sim::Options options;
  refract::sim::describe(app, options);
  return refract::io::run_program(app, argc, argv, [&] { refract::sim::run(options); });
}
