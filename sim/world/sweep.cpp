#include "sim/world/sweep.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "wire/error.hpp"

namespace refract::sim {
namespace {

using enum Fault;
using Acts = std::vector<Script::Act>;

// Longer than a node takes to count a peer as silent, and shorter than TCP waits to try again.
constexpr Duration kBrief = 150ms;
// Longer than a flow outlives its relay, or waits for its gate.
constexpr Duration kLong = 6s;
// Longer than a client waits for a page.
constexpr Duration kEndless = 35s;

struct Layout {
  std::string name;
  unsigned taps = 0;
  Script script;
};

std::string name_of(Duration lasting) {
  return lasting == kBrief ? "brief" : lasting == kLong ? "long" : "endless";
}

std::string name_of(Ways ways) {
  return ways == Ways::kBoth ? "" : ways == Ways::kInward ? "_inward" : "_outward";
}

std::string name_of(const Strike& strike) {
  std::string kind(kFaultNames[static_cast<size_t>(strike.fault)]);
  std::ranges::replace(kind, '-', '_');
  const bool has_tap =
      strike.fault >= kKillTap && (strike.fault < kReroute || strike.fault > kAlter);
  return fmt::format("{}{}{}{}{}", strike.lasting ? name_of(*strike.lasting) + "_" : "", kind,
                     has_tap ? std::to_string(strike.tap) : "",
                     name_of(strike.ways.value_or(Ways::kBoth)),
                     strike.observes.value_or(false) ? "_observes" : "");
}

class Catalogue {
 public:
  void add(const Layout& layout, const std::string& name, Acts acts) {
    Scenario scenario{.taps = layout.taps,
                      .relays = 2,
                      .users = 1,
                      .decoys = 2,
                      .busy = 1s,
                      .loss = 0,
                      .script = layout.script};
    scenario.script->acts = std::move(acts);
    all_.push_back({layout.name + "_" + name, std::move(scenario)});
  }
  void add(const Layout& layout, const Strike& strike) { add(layout, name_of(strike), {{strike}}); }

  void add_cuts(const Layout& layout, Fault fault, unsigned tap) {
    add(layout, {fault, tap, 0, kBrief, Ways::kBoth});
    for (const Ways ways : {Ways::kBoth, Ways::kInward, Ways::kOutward}) {
      add(layout, {fault, tap, 0, kLong, ways});
    }
  }

  void add_faults_beside_taps(const Layout& layout) {
    add(layout, "loss", {{Script::Loss{}}});
    add(layout, {kFreeze});
    add(layout, {kReset});
    add_cuts(layout, kCutRelay, 0);
    for (const Duration lasting : {kBrief, kLong}) {
      add(layout, {kKillRelay, 0, 0, lasting});
      add(layout, {kPauseRelay, 0, 0, lasting});
    }
  }

  void add_faults_of_tap(const Layout& layout, unsigned tap) {
    add_cuts(layout, kCutTap, tap);
    add(layout, {kWipeTap, tap});
    add(layout, {kUnplugTap, tap, 0, kBrief});
    for (const Fault fault : {kKillTap, kPauseTap, kTapPowerLoss, kUnplugTap}) {
      add(layout, {fault, tap, 0, kLong});
    }
    if (layout.taps > 1) {
      add(layout, {kCutPair, tap, 0, kLong, Ways::kBoth});
      add(layout, {.fault = kChangeFleet, .tap = tap, .lasting = kBrief, .observes = true});
      add(layout, {.fault = kChangeFleet, .tap = tap, .lasting = kBrief, .observes = false});
    }
  }

  // Each direction moves to the other's tap: alone, and with a fault of either tap.
  void add_moves(const Layout& layout) {
    const Route swapped{layout.script.route.down, layout.script.route.up};
    add(layout, "move", {{swapped}});
    add(layout, "kill_relay_and_move", {{Strike{kKillRelay, 0, 0, kLong}}, {swapped}});
    for (unsigned tap = 0; tap < 2; ++tap) {
      for (const Strike& strike :
           {Strike{kWipeTap, tap}, Strike{kCutTap, tap, 0, kLong, Ways::kBoth},
            Strike{kCutTap, tap, 0, kEndless, Ways::kBoth}}) {
        add(layout, name_of(strike) + "_and_move", {{strike}, {swapped}});
      }
      // As in the lab's test of a silent tap.
      const Strike cut{kCutTap, tap, 0, kEndless, Ways::kBoth};
      add(layout, name_of(cut) + "_and_late_move", {{cut}, {swapped, 5s}});
    }
  }

  std::vector<Sweep> take() && { return std::move(all_); }

 private:
  std::vector<Sweep> all_;
};

// The first that gets this far.
size_t flow_with(const std::vector<Step>& steps, std::string_view kind) {
  const auto found =
      std::ranges::find_if(steps, [&](const Step& step) { return step.name.starts_with(kind); });
  if (found == steps.end()) {
    throw Error("no flow of the sweep has a step \"{}\"", kind);
  }
  return found->flow;
}

}  // namespace

std::vector<Sweep> sweeps() {
  const Layout split{"split", 3, {.route = {{0}, {1}}}};
  const Layout pair{"pair", 2, {.route = {{0}, {1}}}};
  const Layout lone{"lone", 1, {.route = {{0}, {0}}}};
  Catalogue catalogue;
  catalogue.add_faults_beside_taps(split);
  catalogue.add_faults_of_tap(split, 0);
  catalogue.add_faults_of_tap(split, 1);
  // No packet crosses the third tap.
  catalogue.add(split, {kCutTap, 2, 0, kLong, Ways::kBoth});
  catalogue.add(split, {kWipeTap, 2});
  catalogue.add_faults_of_tap(lone, 0);
  catalogue.add(lone, {kKillRelay, 0, 0, kLong});
  catalogue.add_moves(pair);
  return std::move(catalogue).take();
}

std::vector<SweptRun> runs_of(const Scenario& swept) {
  Scenario scenario = swept;
  scenario.script->acts.clear();
  scenario.trace.reset();
  const std::vector<Step> steps = simulate(scenario).steps;
  const size_t flow = flow_with(steps, "Emit");
  const auto is_followed = [&](const Step& step) { return step.flow == flow && step.relay; };
  const unsigned relay = *std::ranges::find_if(steps, is_followed)->relay;

  scenario = swept;
  for (Script::Act& act : scenario.script->acts) {
    if (auto* strike = std::get_if<Strike>(&act.what)) {
      strike->relay = relay;
    }
  }
  std::vector<SweptRun> runs;
  // A fault that lasts meets a burst of like packets as one.
  const bool is_loss = std::holds_alternative<Script::Loss>(swept.script->acts.at(0).what);
  const Duration burst = is_loss ? 0ms : 2ms;
  std::map<std::string, Instant> last;
  bool is_over = false;
  for (size_t i = 0; i < steps.size(); ++i) {
    const Step& step = steps[i];
    if (step.flow != flow) {
      continue;
    }
    const Instant before = std::exchange(last[step.name], step.time);
    if (before == Instant{} || (!is_over && step.time >= before + burst)) {
      // With that, the client has answered the relay's first bytes.
      is_over |= step.name.starts_with("Diverted");
      scenario.script->step = i;
      runs.push_back({step, scenario});
    }
  }
  return runs;
}

}  // namespace refract::sim
